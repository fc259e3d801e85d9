package dev.custody.model;

/**
 * The latest move of a server to the node {@code toNode}.
 *
 * @param reason why it was cancelled; empty in any other phase
 */
public record HandoverStatus(
        @Wire(1) @Stored("requestId") String requestId,
        @Wire(2) @Stored("kind") Kind kind,
        @Wire(3) @Stored("toNode") String toNode,
        @Wire(4) @Stored("phase") Phase phase,
        @Wire(5) @Stored("reason") String reason) {
    /** How the server moves. */
    public enum Kind {
        /** Its own hypervisor migrates it. */
        @Wire(1)
        @Stored("EXTERNAL")
        EXTERNAL,
        /** The drivers of its two hosts migrate it. */
        @Wire(2)
        @Stored("LIVE")
        LIVE,
        /** It stops, and starts on the target node. */
        @Wire(3)
        @Stored("RESTART")
        RESTART
    }

    /** The source may write unless the phase is {@code COMPLETED}, and the target only then. */
    public enum Phase {
        @Wire(1)
        @Stored("PENDING")
        PENDING,
        @Wire(2)
        @Stored("COMPLETED")
        COMPLETED,
        @Wire(3)
        @Stored("CANCELLED")
        CANCELLED
    }

    public HandoverStatus withPhase(Phase newPhase, String newReason) {
        return new HandoverStatus(requestId, kind, toNode, newPhase, newReason);
    }
}
