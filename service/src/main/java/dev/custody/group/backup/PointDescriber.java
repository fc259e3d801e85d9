package dev.custody.group.backup;

import dev.custody.group.primary.PointSpace;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.BackupCopies;
import dev.custody.group.state.BackupTable;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.RecoveryPoints;
import dev.custody.group.state.RetentionClock;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.ChangeSize;
import dev.custody.model.Backup;
import dev.custody.model.RecoveryPointStatus;
import dev.custody.storage.Layers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes the recovery points in a primary's committed state. */
public final class PointDescriber {
    private final PrimaryContext context;
    private final BackupExpiry expiry;
    private final PointCreation creation;

    PointDescriber(PrimaryContext context, BackupExpiry expiry, PointCreation creation) {
        this.context = context;
        this.expiry = expiry;
        this.creation = creation;
    }

    /** Returns null for a group that has neither a schedule nor a scheduled point. */
    public @Nullable RecoveryPointStatus buildStatus() {
        GroupState state = context.getCommitted();
        RecoveryPoints points = state.getPoints();
        List<StoredBackup> scheduled =
                points.listPoints().stream().filter(StoredBackup::isScheduled).toList();
        if (scheduled.isEmpty() && points.listSchedules().isEmpty()) {
            return null;
        }
        List<StoredBackup> ancestors =
                scheduled.stream().filter(points::isAncestor).toList();
        List<String> queuedIds = state.getCopies().listOutgoing().stream()
                .map(BackupCopies.Outgoing::backupId)
                .toList();
        return new RecoveryPointStatus(
                scheduled.size(),
                ancestors.isEmpty() ? null : ancestors.getFirst().label().sealTimeMillis(),
                ancestors.isEmpty() ? null : ancestors.getLast().label().sealTimeMillis(),
                (int) scheduled.stream()
                        .filter(point -> point.awaitsCopy()
                                || queuedIds.contains(point.label().id()))
                        .count(),
                computeCondition());
    }

    /**
     * Returns the label with an upper bound on the changes since the previous point, because a group can have too many points to
     * read their indexes. A scheduled point also gets its retention, which a reader's claim extends.
     */
    public Backup describePoint(StoredBackup point) {
        long previousLayerId = context.getCommitted().getPoints().findPreviousLayerId(point);
        // The estimate of a whole layer includes later writes that share its files, and only the oldest point needs
        // one.
        ChangeSize size = previousLayerId == Layers.EMPTY
                ? context.getChangeSizes().countChanges(previousLayerId, point.layerId(), point.layout())
                : ChangeSize.estimateChanges(context.getLayers(), previousLayerId, point.layerId());
        Backup label = point.withSizes(size.limitToDisks(point.layout()).changedBytes(), null)
                .label();
        return point.isScheduled()
                ? label.withRetention(findRetentionMillis(point), label.supersededTimeMillis())
                : label;
    }

    private @Nullable Long findRetentionMillis(StoredBackup point) {
        BackupTable backups = context.getCommitted().getBackups();
        long expiryMillis = backups.getReaderClaims().getClaims(point.label().id()).values().stream()
                .reduce(backups.getClock().computeExpiryMillis(point), Math::max);
        long ageMillis = context.getLoop().getWallClockMillis() - point.label().sealTimeMillis();
        return expiryMillis == RetentionClock.NEVER ? null : ageMillis + expiryMillis - expiry.readClockMillis();
    }

    private RecoveryPointStatus.Condition computeCondition() {
        if (!context.getCommitted().isDeleted() && new PointSpace(context).refusesGrowth()) {
            return RecoveryPointStatus.Condition.REFUSING_WRITES;
        }
        if (creation.isRefusedByLimit()) {
            return RecoveryPointStatus.Condition.LIMIT_EXCEEDED;
        }
        return context.getCommitted().getBackups().getClock().findShortage() == null
                ? RecoveryPointStatus.Condition.OK
                : RecoveryPointStatus.Condition.THINNED;
    }
}
