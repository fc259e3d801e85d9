package dev.custody.group;

import dev.custody.custody.RegionCustody;
import dev.custody.mirror.ChunkSequencer;
import dev.custody.mirror.Delta;
import dev.custody.mirror.MirrorMessage.ChunkAcknowledgement;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.mirror.PeerChannel;

/** Stages a delta's chunks in the standby's log. The disks stay at the previous snapshot until the last one commits. */
final class DeltaReceiver {
    private final PrimaryContext context;
    private final PeerChannel channel;
    private final ChunkSequencer sequencer;

    DeltaReceiver(PrimaryContext context, PeerChannel channel) {
        this.context = context;
        this.channel = channel;
        this.sequencer = new ChunkSequencer(context.getLoop());
    }

    boolean hasSpace() {
        return context.getLog().getAvailableBytes() > 0;
    }

    void handleChunk(String peerNode, DeltaChunk chunk) {
        sequencer.decompressChunk(chunk, decompressed -> receiveChunk(peerNode, decompressed));
    }

    void advance(long nowMillis) {
        sequencer.advanceTime(nowMillis);
    }

    private void receiveChunk(String peerNode, DeltaChunk chunk) {
        context.runWhenAdmitted(() -> {
            Delta delta = chunk.delta();
            if (!isAcceptable(delta)) {
                context.publish(() -> channel.sendAnswer(peerNode, 0));
                return;
            }
            boolean gap = !sequencer.offerChunk(chunk, getStagedAddress(delta));
            if (stageChunks(delta)) {
                context.getLog().runAfterCommit(() -> channel.sendAnswer(peerNode, 0));
                return;
            }
            var acknowledgement = new ChunkAcknowledgement(
                    chunk.groupId(), delta.targetId(), chunk.round(), getStagedAddress(delta), gap);
            context.getLog()
                    .runAfterCommit(
                            () -> context.getShard().context().linkNetwork().send(peerNode, acknowledgement));
        });
    }

    /** Logs the chunks that continue the staged address, and returns whether they complete the delta. */
    private boolean stageChunks(Delta delta) {
        while (true) {
            DeltaChunk chunk = sequencer.pollChunk(getStagedAddress(delta));
            if (chunk == null) {
                return false;
            }
            context.propose(
                    new GroupCommand.StageChunk(delta, chunk.endAddress(), chunk.completed()),
                    chunk.payload().blocks());
            if (chunk.completed() != null) {
                return true;
            }
        }
    }

    private long getStagedAddress(Delta delta) {
        return context.getProposed().getChain().getStagedAddress(delta);
    }

    /** A region that holds custody never takes a delta, so a split is never silently overwritten. */
    private boolean isAcceptable(Delta delta) {
        RegionCustody custody = context.getProposed().getCustody();
        return custody.current().isStandby()
                && custody.demotion() == null
                && delta.epoch() >= custody.current().epoch()
                && context.getProposed().getChain().canStage(delta)
                && hasSpace();
    }
}
