package dev.custody.model;

import org.jspecify.annotations.Nullable;

/**
 * The repair of a running replica that is not in sync.
 *
 * @param remainingBytes an estimate, without the writes that are yet to come
 * @param remainingSeconds null while nothing arrives
 * @param mayHoldLostBlock whether the replica refuses its image, which has lost a block that the replica may have intact
 */
public record RepairProgress(
        @Wire(1) String node,
        @Wire(2) Phase phase,
        @Wire(3) long copiedBytes,
        @Wire(4) long remainingBytes,
        @Wire(5) long bytesPerSecond,
        @Wire(6) @Nullable Double remainingSeconds,
        @Wire(7) boolean mayHoldLostBlock) {
    public enum Phase {
        @Wire(1)
        WAITING_FOR_SPACE,
        /** Either node is busy with other copies, or the replica has not answered yet. */
        @Wire(2)
        QUEUED,
        @Wire(3)
        COPYING,
        /** The replica receives the log entries that it lacks. */
        @Wire(4)
        CATCHING_UP
    }
}
