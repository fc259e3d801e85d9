package dev.custody.group.state;

import dev.custody.custody.Demotion;
import dev.custody.model.Backup;
import dev.custody.model.Stored;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The part of a group's state that describes its latest resync, on the losing side. The fields are the stored form. */
public final class ResyncState {
    @Stored("requestId")
    private @Nullable String requestId;

    /** The request of an earlier stand-down, if it was still incomplete when the latest one began. */
    @Stored("incompleteRequestId")
    private @Nullable String incompleteRequestId;

    /** The backups of {@link #requestId} and {@link #incompleteRequestId}; null if a release before 0.3.0 stored them. */
    @Stored("backupId")
    private @Nullable String backupId;

    @Stored("incompleteBackupId")
    private @Nullable String incompleteBackupId;

    /** The data of the survivor's delta that has been staged. */
    @Stored("receivedBytes")
    private long receivedBytes;

    /** The survivor's upper bound on that data at the stand-down. */
    @Stored("expectedBytes")
    private long expectedBytes;

    /** It can arrive before its job reaches the group, and applies only to that job's resync. */
    @Stored("priority")
    private GroupCommand.@Nullable SetResyncPriority priority;

    @Stored("adoptedSnapshot")
    private boolean adoptedSnapshot;

    /** Returns whether the latest seal started from a snapshot of the peer's branch, and not from the fork. */
    public boolean hasAdoptedSnapshot() {
        return adoptedSnapshot;
    }

    public @Nullable String findRequestId() {
        return requestId;
    }

    public boolean isLatest(String otherRequestId) {
        return otherRequestId.equals(requestId);
    }

    public long getExpectedBytes() {
        return expectedBytes;
    }

    public long getReceivedBytes() {
        return receivedBytes;
    }

    /** Returns the priority that the operator gave the latest resync, or null if it has the group's own. */
    public @Nullable Integer findPriority() {
        return priority != null && isLatest(priority.requestId()) ? priority.priority() : null;
    }

    public boolean hasPriority(String priorityRequestId, int minVersion) {
        return priority != null && priority.requestId().equals(priorityRequestId) && priority.version() >= minVersion;
    }

    /** Returns the backup of the latest stand-down, unless it has been deleted. */
    @Nullable
    StoredBackup findLatestBackup(BackupTable backups) {
        return backupId == null ? findByRequestId(backups, requestId) : backups.findBackup(backupId);
    }

    /** Like {@link #findLatestBackup}, for the first stand-down since the region last held current data. */
    public @Nullable StoredBackup findFirstBackup(BackupTable backups) {
        String firstBackupId = getFirstBackupId();
        return firstBackupId == null
                ? findByRequestId(backups, getFirstRequestId())
                : backups.findBackup(firstBackupId);
    }

    /** Returns the backup that a takeover recovered from if a release before 0.3.0 logged it. */
    @Nullable
    StoredBackup findByLatestRequestId(BackupTable backups) {
        return findByRequestId(backups, requestId);
    }

    void beginResync(Demotion demotion, boolean isAtFork, long newExpectedBytes) {
        incompleteBackupId = isAtFork ? getFirstBackupId() : null;
        incompleteRequestId = isAtFork ? getFirstRequestId() : null;
        requestId = demotion.requestId();
        backupId = demotion.backupId();
        expectedBytes = newExpectedBytes;
        receivedBytes = 0;
        adoptedSnapshot = false;
    }

    void recordAdoption(PeerBranch branch) {
        adoptedSnapshot = branch.findSnapshot() != null;
        receivedBytes = branch.getStagedBytes();
    }

    void setPriority(GroupCommand.SetResyncPriority newPriority) {
        priority = newPriority;
    }

    void recordChunk(boolean isFirstChunk, long dataBytes) {
        receivedBytes = (isFirstChunk ? 0 : receivedBytes) + dataBytes;
    }

    private @Nullable String getFirstRequestId() {
        return incompleteRequestId == null ? requestId : incompleteRequestId;
    }

    private @Nullable String getFirstBackupId() {
        return incompleteRequestId == null ? backupId : incompleteBackupId;
    }

    /** Only for data of earlier releases, because a copy of the peer's backup may have the same request ID and epoch. */
    private static @Nullable StoredBackup findByRequestId(BackupTable backups, @Nullable String standDownRequestId) {
        return backups.listBackups().stream()
                .filter(backup -> backup.label().cause() == Backup.Cause.STAND_DOWN
                        && backup.label().requestId().equals(standDownRequestId))
                .max(Comparator.comparingLong(backup -> backup.label().epoch()))
                .orElse(null);
    }
}
