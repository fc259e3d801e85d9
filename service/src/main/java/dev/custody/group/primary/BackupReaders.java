package dev.custody.group.primary;

import dev.custody.group.rpc.Attachment;
import dev.custody.group.state.BackupTable;
import dev.custody.group.state.ReaderClaims;
import dev.custody.model.Names;
import dev.custody.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The leases that keep backups from expiry and thinning while clients read them. A lease covers the short gaps around the logged
 * {@link ReaderClaims}, and replaces them below feature level 2. None is logged, so a new primary assumes one for every backup.
 */
public final class BackupReaders {
    private static final long LEASE_MILLIS = 5 * Attachment.BACKUP_RENEWAL_INTERVAL.toMillis();

    private final EventLoop loop;
    private final BackupTable backups;
    private final long termStartMillis;
    private final Map<String, Long> requestMillisByBackupId = new HashMap<>();

    BackupReaders(EventLoop loop, BackupTable backups) {
        this.backups = backups;
        this.loop = loop;
        this.termStartMillis = loop.getMonotonicMillis();
    }

    /** {@code backupId} may be that of a fork, and is null for a live disk. */
    public void renewLease(@Nullable String backupId) {
        if (backupId != null
                && requestMillisByBackupId.put(Names.removeForkSuffix(backupId), loop.getMonotonicMillis()) == null) {
            requestMillisByBackupId.values().removeIf(this::hasLeaseEnded);
        }
    }

    public boolean mayHaveReader(String backupId) {
        return !hasLeaseEnded(requestMillisByBackupId.getOrDefault(backupId, termStartMillis))
                || !backups.getReaderClaims().getClaims(backupId).isEmpty();
    }

    private boolean hasLeaseEnded(long startMillis) {
        return loop.getMonotonicMillis() - startMillis >= LEASE_MILLIS;
    }
}
