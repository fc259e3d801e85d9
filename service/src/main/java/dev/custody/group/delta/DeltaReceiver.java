package dev.custody.group.delta;

import dev.custody.custody.RegionCustody;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ScanQueue;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupCommand;
import dev.custody.mirror.Delta;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.mirror.PeerChannel;
import dev.custody.model.Blocks;
import dev.custody.runtime.Failpoint;
import dev.custody.runtime.flow.RateEstimator;

/** Stages a delta's chunks in the standby's log. The disks stay at the previous snapshot until the last one commits. */
public final class DeltaReceiver implements ChunkReceiver.Target {
    private final PrimaryContext context;
    private final ScanQueue scans;
    private final PeerChannel channel;
    private final ChunkReceiver chunks;
    private final RateEstimator resyncLinkBytes = new RateEstimator(GroupRequest.GetResyncProgress.MAX_INTERVAL_MILLIS);

    public DeltaReceiver(PrimaryContext context, PeerChannel channel, TransferScheduler transfers, ScanQueue scans) {
        this.context = context;
        this.scans = scans;
        this.channel = channel;
        this.chunks = new ChunkReceiver(context, this, transfers);
    }

    /** One full member does not count: it refuses chunks only until it has left the in-sync set. */
    public boolean hasSpace() {
        return context.getLog().getAvailableBytes() > 0;
    }

    public long countResyncLinkBytes(long intervalMillis) {
        return resyncLinkBytes.countRecentBytes(context.getLoop().getMonotonicMillis(), intervalMillis);
    }

    public void handleChunk(String peerNode, DeltaChunk chunk) {
        if (context.getProposed().getCustody().atFork()) {
            scans.yieldToResync();
            resyncLinkBytes.addBytes(
                    context.getLoop().getMonotonicMillis(), chunk.payload().getByteCount());
        }
        chunks.handleChunk(peerNode, chunk);
    }

    public void stop() {
        chunks.stop();
    }

    public void advance(long nowMillis) {
        chunks.advance(nowMillis);
    }

    @Override
    public GroupCommand createCommand(DeltaChunk chunk) {
        if (chunk.completed() != null) {
            Failpoint.BEFORE_DELTA_COMMIT.notifyHandler(context.getGroupId());
        }
        long dataBytes = (long) chunk.payload().blocks().getDataBlockCount() * Blocks.BLOCK_BYTES;
        return new GroupCommand.StageChunk(chunk.delta(), chunk.endAddress(), dataBytes, chunk.completed());
    }

    @Override
    public void sendState(String peerNode, Delta delta) {
        channel.sendAnswer(peerNode, 0);
    }

    @Override
    public long getStagedAddress(Delta delta) {
        return context.getProposed().getChain().getStagedAddress(delta);
    }

    /** A region that holds custody never takes a delta, so a split is never silently overwritten. */
    @Override
    public boolean isAcceptable(Delta delta) {
        RegionCustody custody = context.getProposed().getCustody();
        return custody.current().isStandby()
                && custody.demotion() == null
                && delta.epoch() >= custody.current().epoch()
                && context.getProposed().getChain().canStage(delta)
                && context.getLog().requestSpace(1);
    }
}
