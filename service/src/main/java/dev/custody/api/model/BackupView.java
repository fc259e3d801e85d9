package dev.custody.api.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.custody.model.Backup;
import dev.custody.model.GroupSpec;
import dev.custody.model.LostRange;
import dev.custody.model.Names;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/backups/{id}}: the label of a divergence backup.
 *
 * @param differingBytes null until the diverged blocks have been compared with the fork
 * @param storedIn the region that holds this backup or copy; {@code region} is the one whose writes it keeps
 * @param empty see {@link Backup#equalsFork}
 * @param groupLabels the labels that the backup's group has now, or had when it was deleted
 * @param groupLabelsEstimated see {@link Backup#hasEstimatedGroupLabels}
 * @param spec the group at the seal; {@link GroupSpec#listDisks} lists the backup's disks
 * @param forkId the ID under which the disks at the fork are read and restored; null unless this copy retains them
 * @param heldUntilMillis the earliest end of a hold that no request can end; null without one
 * @param groupDeleted whether the backup's group is known to be deleted, so that any group of that name is another
 * @param quiesced whether all servers were frozen for this point; null unless that was requested
 * @param deletionPending whether a request has deleted this copy of a scheduled point, which stays for 24 hours
 */
public record BackupView(
        String id,
        String group,
        String region,
        long epoch,
        List<Long> spannedEpochs,
        UUID forkSnapshot,
        long forkTimeMillis,
        long sealTimeMillis,
        long divergedBytes,
        @Nullable Long differingBytes,
        String requestId,
        String operator,
        GroupSpec spec,
        Backup.Cause cause,
        boolean held,
        String storedIn,
        @Nullable String replacedBy,
        @Nullable Long expiryTimeMillis,
        List<LostRange> lostRanges,
        boolean empty,
        Map<String, String> groupLabels,
        boolean groupLabelsEstimated,
        Backup.ChangeList changeList,
        @Nullable String forkId,
        @Nullable Long heldUntilMillis,
        boolean groupDeleted,
        @Nullable Boolean quiesced,
        boolean deletionPending) {
    /** Orders a backup's copies for reading: by their known losses, and then the original first. */
    public static final Comparator<BackupView> PREFERRED_FIRST = Comparator.comparingLong((BackupView copy) ->
                    copy.lostRanges.stream().mapToLong(LostRange::lengthBytes).sum())
            .thenComparing(copy -> !copy.isOriginal());

    @JsonIgnore
    public boolean isOriginal() {
        return storedIn.equals(region);
    }

    public BackupView withLostRanges(List<LostRange> newLostRanges) {
        return new BackupView(
                id,
                group,
                region,
                epoch,
                spannedEpochs,
                forkSnapshot,
                forkTimeMillis,
                sealTimeMillis,
                divergedBytes,
                differingBytes,
                requestId,
                operator,
                spec,
                cause,
                held,
                storedIn,
                replacedBy,
                expiryTimeMillis,
                newLostRanges,
                empty,
                groupLabels,
                groupLabelsEstimated,
                changeList,
                forkId,
                heldUntilMillis,
                groupDeleted,
                quiesced,
                deletionPending);
    }

    public static BackupView describeBackup(
            Backup backup,
            String regionName,
            Map<String, String> groupLabels,
            boolean groupDeleted,
            boolean deletionPending) {
        return describeBackup(backup, backup.requestId(), regionName, groupLabels, groupDeleted, deletionPending);
    }

    /** {@code requestId} is the ID by which the caller addresses the request that made {@code backup}. */
    public static BackupView describeBackup(
            Backup backup,
            String requestId,
            String regionName,
            Map<String, String> groupLabels,
            boolean groupDeleted,
            boolean deletionPending) {
        return new BackupView(
                backup.id(),
                backup.group(),
                backup.region(),
                backup.epoch(),
                backup.spannedEpochs(),
                backup.forkSnapshot(),
                backup.forkTimeMillis(),
                backup.sealTimeMillis(),
                backup.divergedBytes(),
                backup.differingBytes(),
                requestId,
                backup.operator(),
                backup.spec(),
                backup.cause(),
                backup.isHeldOrLocked(),
                regionName,
                backup.replacedBy(),
                backup.findExpiryTimeMillis(),
                backup.lostRanges(),
                backup.equalsFork(),
                groupLabels,
                backup.hasEstimatedGroupLabels(),
                backup.resolveChangeList(),
                backup.fork() == null ? null : Names.formatForkId(backup.id()),
                backup.holdRecord().isLocked() ? backup.holdRecord().lockEndMillis() : null,
                groupDeleted,
                backup.quiesced(),
                deletionPending);
    }
}
