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
 */
public record CommandResult(
        Outcome outcome,
        @Nullable RefusalReason reason,
        String message,
        long epoch,
        @Nullable UUID peerTakeoverId,
        @Nullable String backupId) {}
