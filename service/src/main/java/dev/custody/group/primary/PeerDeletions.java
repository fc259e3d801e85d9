package dev.custody.group.primary;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The backups that the peer is deleting in both regions. Reports of one log index can be reordered, so only the answer to a
 * later query shows that a deletion has ended.
 */
public final class PeerDeletions {
    private final Map<String, Long> lastReportMillisByBackupId = new HashMap<>();

    public void recordReport(List<String> deletingIds, long nowMillis) {
        deletingIds.forEach(backupId -> lastReportMillisByBackupId.put(backupId, nowMillis));
    }

    /** Call it after {@link #recordReport} of the answer to a query that was first sent at {@code queryMillis}. */
    public void removeEndedDeletions(long queryMillis) {
        lastReportMillisByBackupId.values().removeIf(reportMillis -> reportMillis < queryMillis);
    }

    public boolean hasDeletionOutside(List<String> deletingIds) {
        return !deletingIds.containsAll(lastReportMillisByBackupId.keySet());
    }

    boolean containsBackup(String backupId) {
        return lastReportMillisByBackupId.containsKey(backupId);
    }
}
