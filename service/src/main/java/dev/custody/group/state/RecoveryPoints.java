package dev.custody.group.state;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.PeerRecord;
import dev.custody.mirror.Layout;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain;
import dev.custody.model.Backup;
import dev.custody.model.Names;
import dev.custody.model.PointLineage;
import dev.custody.model.PointSchedule;
import dev.custody.storage.Layers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A group's recovery points in one region, in relation to its live history. */
public record RecoveryPoints(BackupTable backups, SnapshotChain chain) {
    /** Leaves room above a spec's limit for held points, those of a side that stood down, and delayed removals. */
    public static final int MAX_SCHEDULED_COUNT = 2 * PointSchedule.MAX_POINT_COUNT;

    public static final int MAX_MANUAL_COUNT = 1_000;

    private static final Comparator<StoredBackup> LOG_ORDER = Comparator.comparing(StoredBackup::getPosition);

    /** Returns no schedule for a deleted group or a drill. */
    public List<PointSchedule> listSchedules() {
        Layout layout = chain.getLayout();
        return layout == null
                        || layout.spec().describesDeletedGroup()
                        || Names.isDrillName(layout.spec().name())
                ? List.of()
                : layout.spec().recoveryPoints();
    }

    /** Returns the schedules of the latest spec that had any, which a standby may never have received. */
    public List<PointSchedule> listLatestSchedules() {
        Layout layout = chain.getLayout();
        return layout == null || Names.isDrillName(layout.spec().name()) ? List.of() : layout.listLatestSchedules();
    }

    /** A reseed leaves no spec until its first delta, which does not end the schedule. */
    public boolean hasScheduleEnded() {
        return chain.getLayout() != null && listSchedules().isEmpty();
    }

    /** Returns the {@code keep} that the latest schedule, or the last one of the point's deleted group, has for {@code point}. */
    long computeOfferedKeepMillis(StoredBackup point) {
        long keepMillis = PointRetention.computeKeepMillis(point.label(), listLatestSchedules());
        Layout layout = chain.getLayout();
        Layout.Deletion deletion = layout == null ? null : layout.lastDeletion();
        return deletion != null
                        && deletion.schedules() != null
                        && deletion.previousEpoch() == point.layout().getDeletionEpoch()
                ? Math.max(
                        keepMillis,
                        PointRetention.computeKeepMillis(
                                point.label(), deletion.schedules().entries()))
                : keepMillis;
    }

    /** Lists the manual and scheduled points of all histories, by epoch and then in log order. */
    public List<StoredBackup> listPoints() {
        return streamPoints().sorted(LOG_ORDER).toList();
    }

    /** Returns whether the region's disks descend from {@code point}. */
    public boolean isAncestor(StoredBackup point) {
        PointLineage lineage = chain.getLineage();
        return lineage != null && lineage.includesPoint(point.getPosition());
    }

    /** The points from which the disks descend, and those for which no lineage tells. Both are ordered like {@link #listPoints}. */
    public record Ancestry(List<StoredBackup> ancestors, List<StoredBackup> undecided) {}

    /** Unlike {@link #isAncestor}, it finds the segments that the disks' lineage omits in those of the stored ancestors. */
    public Ancestry traceAncestry() {
        PointLineage lineage = chain.getLineage();
        if (lineage == null) {
            return new Ancestry(List.of(), List.of());
        }
        List<PointLineage> lineages = new ArrayList<>(List.of(lineage));
        List<StoredBackup> ancestors = new ArrayList<>();
        List<StoredBackup> undecided = new ArrayList<>();
        for (StoredBackup point : listPoints().reversed()) {
            PointLineage.Position position = point.getPosition();
            if (lineages.stream().anyMatch(known -> known.includesPoint(position))) {
                if (ancestors.isEmpty() || !ancestors.getLast().getPosition().sharesSegment(position)) {
                    lineages.add(requireNonNull(point.label().lineage()));
                }
                ancestors.add(point);
            } else if (lineages.stream().allMatch(known -> known.mayOmitPoint(position))) {
                undecided.add(point);
            }
        }
        return new Ancestry(ancestors.reversed(), undecided.reversed());
    }

    /** Returns whether the disks descend from a point, and the newest such point is not stored here. */
    public boolean lacksNewestAncestor() {
        PointLineage lineage = chain.getLineage();
        return lineage != null
                && streamPoints().noneMatch(point -> point.getPosition().equals(lineage.getNewest()));
    }

    /** Returns the newest scheduled point from which the disks descend or, without one, of any history. */
    public @Nullable StoredBackup findNewestScheduled() {
        return streamPoints()
                .filter(StoredBackup::isScheduled)
                .max(Comparator.comparing(this::isAncestor).thenComparing(LOG_ORDER))
                .orElse(null);
    }

    /** Like {@link #findNewestScheduled}. */
    public @Nullable StoredBackup findOldestScheduled() {
        return streamPoints()
                .filter(StoredBackup::isScheduled)
                .min(Comparator.comparing(this::isAncestor).reversed().thenComparing(LOG_ORDER))
                .orElse(null);
    }

    /** Returns the point that no retention removes, because the group still has a schedule. */
    public @Nullable String findPermanentId() {
        StoredBackup newest = hasScheduleEnded() ? null : findNewestScheduled();
        return newest == null ? null : newest.label().id();
    }

    /** Returns the point that the delta to {@code snapshot} brings to the standby, if any. */
    public @Nullable Backup findPointOf(SnapshotChain.Retained snapshot) {
        return streamPoints()
                .filter(point -> point.layerId() == snapshot.layerId() && point.awaitsCopy())
                .map(StoredBackup::label)
                .findFirst()
                .orElse(null);
    }

    /** Returns whether a delta of the mirror may still bring {@code point} to the standby. */
    public boolean awaitsDelta(StoredBackup point) {
        return point.awaitsCopy()
                && chain.listSnapshots().stream().skip(1).anyMatch(snapshot -> snapshot.layerId() == point.layerId());
    }

    /** Returns the newest point that only a copy can bring to the peer. {@code deferredIds} come after all others, in their order. */
    public @Nullable StoredBackup findNextUncopied(List<String> deferredIds) {
        return streamPoints()
                .filter(point -> point.awaitsCopy() && !awaitsDelta(point))
                .min(Comparator.<StoredBackup>comparingInt(
                                point -> deferredIds.indexOf(point.label().id()))
                        .thenComparing(LOG_ORDER.reversed()))
                .orElse(null);
    }

    /**
     * Returns the layer of the newest earlier state of the disks that is a point, or {@link Layers#EMPTY}. That is an ancestor of
     * {@code point}, or a point of its own region that a restore has replaced.
     */
    public long findPreviousLayerId(StoredBackup point) {
        return streamPoints()
                .filter(other -> other.layerId() != point.layerId()
                        && (point.descendsFrom(other) || precedesInRegion(other, point)))
                .max(LOG_ORDER)
                .map(StoredBackup::layerId)
                .orElse(Layers.EMPTY);
    }

    private static boolean precedesInRegion(StoredBackup earlier, StoredBackup later) {
        return earlier.label().region().equals(later.label().region()) && LOG_ORDER.compare(earlier, later) < 0;
    }

    public int countPoints(Backup.Cause cause) {
        return (int)
                streamPoints().filter(point -> point.label().cause() == cause).count();
    }

    public static int getMaxCount(Backup.Cause cause) {
        return cause == Backup.Cause.SCHEDULE ? MAX_SCHEDULED_COUNT : MAX_MANUAL_COUNT;
    }

    /**
     * Returns the scheduled points whose retention begins at {@code elapsedMillis}. A point is the latest state until the next one
     * is taken, so its retention begins then, or when the schedule ends. Otherwise the first write after an idle period would expire
     * the last point that precedes it. Only a descendant is a successor, so the last point of an abandoned history has none, and gets
     * the longest retention.
     */
    List<StoredBackup> supersedePoints(long elapsedMillis) {
        List<StoredBackup> points =
                listPoints().stream().filter(StoredBackup::isScheduled).toList();
        List<StoredBackup> superseded = new ArrayList<>();
        for (int index = 0; index < points.size(); index++) {
            StoredBackup point = points.get(index);
            Backup label = point.label();
            BackupTimers timers = requireNonNull(point.timers());
            List<StoredBackup> laterPoints = points.subList(index + 1, points.size());
            StoredBackup successor = label.supersededTimeMillis() != null
                    ? null
                    : laterPoints.stream()
                            .filter(later -> later.descendsFrom(point))
                            .findFirst()
                            .orElse(null);
            if (successor != null) {
                long successorTimeMillis = successor.label().sealTimeMillis();
                superseded.add(point.withLabel(label.withRetention(label.retentionMillis(), successorTimeMillis))
                        .withTimers(timers.withSupersession(elapsedMillis)));
            } else if (timers.supersededMillis() == null
                    && (label.supersededTimeMillis() != null
                            || !laterPoints.isEmpty()
                            || (backups.getClock().hasSecondLevel()
                                    ? hasScheduleEnded()
                                    : listSchedules().isEmpty()))) {
                superseded.add(point.withTimers(timers.withSupersession(elapsedMillis)));
            }
        }
        return superseded;
    }

    void extendLineage(long epoch, long logIndex, GroupCommand.CreateRecoveryPoint point) {
        PointLineage lineage = chain.getLineage();
        PointLineage.Resumption resumption =
                lineage != null && lineage.getNewest().epoch() == epoch
                        ? lineage.getNewest().resumption()
                        : null;
        long term = Objects.requireNonNullElse(point.resumedTerm(), 0L);
        if (term != 0 && (resumption == null || resumption.term() != term)) {
            resumption = new PointLineage.Resumption(
                    resumption == null ? 1 : resumption.number() + 1, term, point.timeMillis());
        }
        var position = new PointLineage.Position(epoch, logIndex, resumption);
        List<PointLineage.Position> positions = new ArrayList<>(lineage == null ? List.of() : lineage.positions());
        positions.removeIf(position::sharesSegment);
        positions.add(position);
        positions
                .subList(0, Math.max(0, positions.size() - PointLineage.COMPLETE_SEGMENT_COUNT))
                .removeIf(earlier ->
                        streamPoints().noneMatch(stored -> stored.getPosition().sharesSegment(earlier)));
        chain.setLineage(new PointLineage(positions));
    }

    /** A deleted group that is restored under its own name descends from that backup's points. */
    void continueLineage(CloneOrigin origin) {
        StoredBackup backup = backups.findBackupOrFork(origin.backupId());
        if (backup != null && backups.getClock().hasSecondLevel()) {
            chain.setLineage(backup.label().lineage());
        }
    }

    /** Labels the standby's newest snapshot, which has arrived as {@code completed}, if that is a point. */
    void addMirroredPoint(Snapshot completed) {
        Backup label = completed.point();
        if (label != null
                && backups.findBackup(label.id()) == null
                && countPoints(label.cause()) < getMaxCount(label.cause())) {
            backups.addBackup(new StoredBackup(
                    label.withLostRanges(List.of()),
                    requireNonNull(completed.layout()),
                    chain.getNewest().layerId(),
                    Layers.EMPTY,
                    null));
            if (label.held()) {
                backups.inheritHoldFromPeer(label.id());
            }
        }
    }

    /** A standby at its fork has adopted its snapshot from a branch, which retains no points. */
    void confirmMirroredPoint(PeerRecord standby) {
        SnapshotChain.Retained acknowledged =
                chain.findSnapshot(standby.snapshotIds().getLast());
        Backup point = acknowledged == null || standby.atFork() ? null : findPointOf(acknowledged);
        if (point != null) {
            backups.endAwaitedCopy(point.id());
        }
    }

    private Stream<StoredBackup> streamPoints() {
        return backups.getEntries().stream()
                .filter(backup -> backup.label().cause().isRecoveryPoint());
    }
}
