package dev.custody.group;

import dev.custody.custody.RegionCustody;
import dev.custody.mirror.Delta;
import dev.custody.mirror.MirrorMessage.ChunkAcknowledgement;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.mirror.PeerChannel;

/** Stages a delta's chunks in the standby's log. The disks stay at the previous snapshot until the last one commits. */
final class DeltaReceiver {
    private final PrimaryContext context;
    private final PeerChannel channel;

    DeltaReceiver(PrimaryContext context, PeerChannel channel) {
        this.context = context;
        this.channel = channel;
    }

    boolean hasSpace() {
        return context.getLog().getAvailableBytes() > 0;
    }

    void receiveChunk(String peerNode, DeltaChunk chunk) {
        context.runWhenAdmitted(() -> {
            if (!isAcceptable(chunk.delta())) {
                context.publish(() -> channel.sendAnswer(peerNode, 0));
                return;
            }
            long stagedAddress = context.getProposed().getChain().getStagedAddress(chunk.delta());
            if (chunk.startAddress() == stagedAddress && chunk.endAddress() > stagedAddress) {
                context.propose(
                        new GroupCommand.StageChunk(chunk.delta(), chunk.endAddress(), chunk.completed()),
                        chunk.blocks());
                if (chunk.completed() != null) {
                    context.getLog().runAfterCommit(() -> channel.sendAnswer(peerNode, 0));
                    return;
                }
                stagedAddress = chunk.endAddress();
            }
            ChunkAcknowledgement acknowledgement = new ChunkAcknowledgement(
                    chunk.groupId(),
                    chunk.delta().targetId(),
                    chunk.round(),
                    stagedAddress,
                    chunk.startAddress() > stagedAddress);
            context.getLog()
                    .runAfterCommit(
                            () -> context.getShard().context().linkNetwork().send(peerNode, acknowledgement));
        });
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
