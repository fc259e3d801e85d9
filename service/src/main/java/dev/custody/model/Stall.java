package dev.custody.model;

/** Work of a group that has made no progress for {@code seconds}. */
public record Stall(@Wire(1) Kind kind, @Wire(2) double seconds) {
    /** The work that has stalled. */
    public enum Kind {
        /** Log entries are not becoming durable on the in-sync replicas, so writes wait. */
        @Wire(1)
        COMMIT,
        /** The standby confirms nothing of a delta that is not queued for the link. */
        @Wire(2)
        TRANSFER
    }
}
