package dev.custody.group.rpc;

import dev.custody.model.Wire;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's handle on a disk.
 *
 * @param activeSinceEpoch for a live disk, the handle is valid while the region stays active from this epoch on
 * @param backupId the backup that holds the disk, which is then read-only; null for a live disk
 * @param server null for a tool, whose export name has no epoch
 * @param logIndex the last committed entry at the attach; a later write through another gateway ends the right to write
 * @param recoveryTerm the placement's at the attach; {@code logIndex} is comparable only while it is unchanged
 * @param handoverConnectionId null unless a handover has admitted the connection as its target
 * @param client null for a reader or a managed server
 */
public record Attachment(
        @Wire(1) int diskNumber,
        @Wire(2) long sizeBytes,
        @Wire(3) long activeSinceEpoch,
        @Wire(4) @Nullable String backupId,
        @Wire(5) @Nullable ServerIdentity server,
        @Wire(6) long logIndex,
        @Wire(7) long recoveryTerm,
        @Wire(8) @Nullable Long handoverConnectionId,
        @Wire(9) @Nullable ExternalClient client) {
    /** A client keeps a backup from expiry with one empty {@link GroupRequest.ListAllocation} in each such interval. */
    public static final Duration BACKUP_RENEWAL_INTERVAL = Duration.ofSeconds(2);

    /** The export name has {@code instanceId} for a managed server, {@code instanceNumber} for an external one, or neither. */
    public record ServerIdentity(
            @Wire(1) @Nullable UUID instanceId,
            @Wire(2) @Nullable Long instanceNumber) {}

    public Attachment(int diskNumber, long sizeBytes, long activeSinceEpoch, @Nullable String backupId) {
        this(diskNumber, sizeBytes, activeSinceEpoch, backupId, null, 0, 0, null, null);
    }

    /** A clone reads its origin without an attach, and so without a log index. */
    public boolean isCloneOrigin() {
        return backupId != null && logIndex == 0;
    }

    public Attachment markHandoverTarget(long connectionId) {
        return new Attachment(
                diskNumber,
                sizeBytes,
                activeSinceEpoch,
                backupId,
                server,
                logIndex,
                recoveryTerm,
                connectionId,
                client);
    }

    public Attachment withClient(@Nullable ExternalClient newClient) {
        return new Attachment(
                diskNumber,
                sizeBytes,
                activeSinceEpoch,
                backupId,
                server,
                logIndex,
                recoveryTerm,
                handoverConnectionId,
                newClient);
    }
}
