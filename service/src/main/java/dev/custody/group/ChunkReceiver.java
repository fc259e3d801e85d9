package dev.custody.group;

import dev.custody.mirror.ChunkSequencer;
import dev.custody.mirror.Delta;
import dev.custody.mirror.MirrorMessage.ChunkAcknowledgement;
import dev.custody.mirror.MirrorMessage.ChunkFeedback;
import dev.custody.mirror.MirrorMessage.ChunkReceipt;
import dev.custody.mirror.MirrorMessage.DeltaChunk;

/** Logs the chunks of one transfer in address order, and acknowledges what has committed. */
final class ChunkReceiver {
    /** What the chunks are staged into. All its answers follow the proposed state. */
    interface Target {
        boolean isAcceptable(Delta delta);

        long getStagedAddress(Delta delta);

        GroupCommand createCommand(DeltaChunk chunk);

        /** Tells the sender the committed state, after a chunk that was refused or that completed the transfer. */
        void sendState(String peerNode, Delta delta);
    }

    private final PrimaryContext context;
    private final Target target;
    private final ChunkSequencer sequencer;

    ChunkReceiver(PrimaryContext context, Target target) {
        this.context = context;
        this.target = target;
        this.sequencer = new ChunkSequencer(context.getLoop());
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
            if (!target.isAcceptable(delta)) {
                context.publish(() -> target.sendState(peerNode, delta));
                return;
            }
            // After admission, so that a store that is behind slows the senders as a slow link would.
            sendFeedback(
                    peerNode, new ChunkReceipt(chunk.groupId(), delta.targetId(), chunk.round(), chunk.endAddress()));
            boolean gap = !sequencer.offerChunk(chunk, target.getStagedAddress(delta));
            if (stageChunks(delta)) {
                context.getLog().runAfterCommit(() -> target.sendState(peerNode, delta));
                return;
            }
            var acknowledgement = new ChunkAcknowledgement(
                    chunk.groupId(), delta.targetId(), chunk.round(), target.getStagedAddress(delta), gap);
            context.getLog().runAfterCommit(() -> sendFeedback(peerNode, acknowledgement));
        });
    }

    private void sendFeedback(String peerNode, ChunkFeedback feedback) {
        context.getShard().context().linkNetwork().send(peerNode, feedback);
    }

    /** Logs the chunks that continue the staged address, and returns whether they complete the delta. */
    private boolean stageChunks(Delta delta) {
        while (true) {
            DeltaChunk chunk = sequencer.pollChunk(target.getStagedAddress(delta));
            if (chunk == null) {
                return false;
            }
            if (chunk.bypassesLog()) {
                context.proposeBulk(target.createCommand(chunk), chunk.payload().blocks());
            } else {
                context.propose(target.createCommand(chunk), chunk.payload().blocks());
            }
            if (chunk.completed() != null) {
                return true;
            }
        }
    }
}
