package dev.custody.model;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The result of a takeover, release, stand-down or spec change for one group. In a dry run, {@code DONE} means that
 * the command would be accepted.
 *
 * @param message what happened or, for a refusal, its cause and the next command to run
 * @param epoch the local epoch after the command
 * @param peerTakeoverId the peer's custody as seen by a stand-down's check, which a retry must present
 * @param downtimeMillis of a failover: from the order to stop the servers until they are ready in the peer
 */
public record CommandResult(
        @Wire(1) @Stored("outcome") Outcome outcome,
        @Wire(2) @Stored("reason") @Nullable RefusalReason reason,
        @Wire(3) @Stored("message") String message,
        @Wire(4) @Stored("epoch") long epoch,
        @Wire(5) @Stored("peerTakeoverId") @Nullable UUID peerTakeoverId,
        @Wire(6) @Stored("backupId") @Nullable String backupId,
        @Wire(7) @Stored("downtimeMillis") @Nullable Long downtimeMillis) {
    public CommandResult(
            Outcome outcome,
            @Nullable RefusalReason reason,
            String message,
            long epoch,
            @Nullable UUID peerTakeoverId,
            @Nullable String backupId) {
        this(outcome, reason, message, epoch, peerTakeoverId, backupId, null);
    }

    public static CommandResult createFailed(@Nullable RefusalReason reason, String message, long epoch) {
        return new CommandResult(Outcome.FAILED, reason, message, epoch, null, null);
    }

    /** Omits the downtime. */
    public CommandResult withOutcome(Outcome newOutcome, @Nullable RefusalReason newReason, String newMessage) {
        return new CommandResult(newOutcome, newReason, newMessage, epoch, peerTakeoverId, backupId);
    }

    public CommandResult withMessage(String newMessage) {
        return new CommandResult(outcome, reason, newMessage, epoch, peerTakeoverId, backupId, downtimeMillis);
    }

    public CommandResult withPeerTakeover(@Nullable UUID takeoverId) {
        return new CommandResult(outcome, reason, message, epoch, takeoverId, backupId, downtimeMillis);
    }

    public CommandResult withDowntime(@Nullable Long newDowntimeMillis) {
        return new CommandResult(outcome, reason, message, epoch, peerTakeoverId, backupId, newDowntimeMillis);
    }
}
