package dev.custody.group.backup;

import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.BackupRetention;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.PointSpace;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.AuditedChange;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.OverwriteOnsets;
import dev.custody.group.state.RecoveryPoints;
import dev.custody.group.state.RetentionClock;
import dev.custody.group.state.StoredBackup;
import dev.custody.group.state.ThinningRules;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes scheduled points while space is short, as many as {@link PointSpace} says, among those that {@link ThinningRules} allows.
 * A mass overwrite may have caused the shortage, so a thinning also postpones the expiry of the newest point that is an hour old.
 */
final class PointThinning {
    private static final long CLEAN_POINT_AGE_MILLIS = Duration.ofHours(1).toMillis();

    /** Of shortages that follow each other, the first ones keep this many points, and the latest keeps its own. */
    private static final int MAX_EARLIER_KEPT_COUNT = 2;

    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final BackupExpiry expiry;

    /** The points among which {@link #onsetIds} were found, which is too slow for every tick. */
    private List<String> examinedPointIds = List.of();

    private Set<String> onsetIds = Set.of();

    PointThinning(PrimaryContext context, GroupMirror mirror, BackupExpiry expiry) {
        this.context = context;
        this.mirror = mirror;
        this.expiry = expiry;
    }

    void advance() {
        if (!context.getSpace().isShort()) {
            return;
        }
        List<String> keptIds = selectKeptIds();
        if (selectRemovedIds(keptIds, Set.of()).isEmpty()) {
            return;
        }
        List<String> removedIds = selectRemovedIds(keptIds, findOnsetIds());
        if (removedIds.isEmpty()) {
            return;
        }
        AuditedChange audit = findShortage() != null
                ? null
                : AuditedChange.describeAutomaticChange(
                        "thin_points",
                        context.getLoop().getWallClockMillis(),
                        "space is short, so scheduled recovery points are removed before their expiry");
        removedIds.forEach(mirror.getCopyQueue()::cancelCopies);
        expiry.logClock();
        context.propose(new GroupCommand.ThinPoints(removedIds, keptIds, audit));
    }

    private Set<String> findOnsetIds() {
        RecoveryPoints points = context.getCommitted().getPoints();
        List<String> pointIds =
                points.listPoints().stream().map(point -> point.label().id()).toList();
        if (!pointIds.equals(examinedPointIds)) {
            examinedPointIds = pointIds;
            onsetIds = new OverwriteOnsets(points, context.getLayers()).findPointIds();
        }
        return onsetIds;
    }

    private RetentionClock.@Nullable Shortage findShortage() {
        return context.getProposed().getBackups().getClock().findShortage();
    }

    /** The wall clock can be wrong, and the retention clock counts a copy from its arrival, so each selects a point. */
    private List<String> selectKeptIds() {
        long maxTimeMillis = context.getLoop().getWallClockMillis() - CLEAN_POINT_AGE_MILLIS;
        long maxClockMillis = expiry.readClockMillis() - CLEAN_POINT_AGE_MILLIS;
        RetentionClock.Shortage earlier = findShortage();
        return Stream.of(
                        earlier == null
                                ? Stream.<String>empty()
                                : earlier.keptIds().stream().limit(MAX_EARLIER_KEPT_COUNT),
                        findNewestId(point -> point.label().sealTimeMillis() <= maxTimeMillis).stream(),
                        findNewestId(point ->
                                        point.timers() != null && point.timers().startMillis() <= maxClockMillis)
                                .stream())
                .flatMap(Function.identity())
                .distinct()
                .toList();
    }

    private Optional<String> findNewestId(Predicate<StoredBackup> isOldEnough) {
        RecoveryPoints points = context.getProposed().getPoints();
        return points.listPoints().reversed().stream()
                .filter(point -> point.isScheduled() && points.isAncestor(point) && isOldEnough.test(point))
                .map(point -> point.label().id())
                .findFirst();
    }

    /** Keeps evenly spaced points of the list, so each period of the schedule loses the same share. */
    private List<String> selectRemovedIds(List<String> exemptIds, Set<String> sparedIds) {
        List<String> candidateIds = new ThinningRules(context.getProposed().getPoints())
                .listThinnableSequences(expiry.readClockMillis(), sparedIds).stream()
                        .flatMap(List::stream)
                        .map(point -> point.label().id())
                        .filter(pointId -> !exemptIds.contains(pointId)
                                && !context.getBackupReaders().mayHaveReader(pointId)
                                && !new BackupRetention(context).isAwaitedByRequest(pointId)
                                && new ChangeRules(context).checkBackupUnused(pointId) == null)
                        .toList();
        int count = candidateIds.size();
        int keptCount = count == 0 ? 0 : Math.min(count, new PointSpace(context).computeMaxThinnableCount());
        return IntStream.range(0, count)
                .filter(index -> (index + 1) * keptCount / count == index * keptCount / count)
                .mapToObj(candidateIds::get)
                .toList();
    }
}
