package dev.custody.group.backup;

import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.RecoveryPoints;
import dev.custody.group.state.StoredBackup;
import dev.custody.model.RefusalReason;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the newest recovery point at or before a time, among those from which the region's disks descend. */
public record PointSelection(PrimaryContext context, long timeMillis) {
    private static final int MAX_CANDIDATE_COUNT = 4;

    /** Returns null after refusing {@code run}. With {@code isSideAmbiguous}, the peer's side of a split has a candidate too. */
    public @Nullable String selectOrRefuse(AttemptRun run, boolean isSideAmbiguous) {
        RecoveryPoints points = context.getProposed().getPoints();
        RecoveryPoints.Ancestry ancestry = points.traceAncestry();
        List<StoredBackup> ancestors = ancestry.ancestors();
        List<StoredBackup> earlier =
                ancestors.stream().filter(this::isEarlyEnough).toList();
        List<StoredBackup> undecided = ancestry.undecided().stream()
                .filter(point -> isEarlyEnough(point)
                        && (earlier.isEmpty()
                                || point.getPosition()
                                                .compareTo(earlier.getLast().getPosition())
                                        > 0))
                .toList();
        if (!undecided.isEmpty()) {
            refuseRun(
                    run,
                    RefusalReason.AMBIGUOUS_RECOVERY_POINT,
                    "{local} cannot tell whether the disks of {group} descend from its last points before %s, because it lacks the points of many later epochs",
                    Stream.concat(
                                    undecided.stream(),
                                    earlier.reversed().stream().limit(1))
                            .toList());
            return null;
        }
        if (earlier.isEmpty()) {
            refuseRun(
                    run,
                    RefusalReason.NO_RECOVERY_POINT,
                    "the disks of {group} in {local} descend from no stored point at or before %s",
                    points.listPoints());
            return null;
        }
        StoredBackup selected = earlier.getLast();
        List<StoredBackup> rivals = ancestors.subList(0, ancestors.indexOf(selected)).stream()
                .filter(point ->
                        point.label().sealTimeMillis() > selected.label().sealTimeMillis())
                .toList();
        if (!rivals.isEmpty()) {
            // The last point before each passage of the clock through the time.
            Stream<StoredBackup> passages = IntStream.range(0, ancestors.size())
                    .filter(index -> isEarlyEnough(ancestors.get(index))
                            && (index + 1 == ancestors.size() || !isEarlyEnough(ancestors.get(index + 1))))
                    .mapToObj(ancestors::get);
            refuseRun(
                    run,
                    RefusalReason.AMBIGUOUS_RECOVERY_POINT,
                    "the times of the points of {group} around %s are out of order, because a clock was wrong",
                    Stream.concat(
                                    passages,
                                    Stream.of(Collections.min(
                                            rivals, Comparator.comparingLong(this::measureDistanceMillis))))
                            .distinct()
                            .toList());
            return null;
        }
        if (isSideAmbiguous) {
            refuseRun(
                    run,
                    RefusalReason.AMBIGUOUS_RECOVERY_POINT,
                    "{group} is split, so {peer} may have another point for %s; resync the group first",
                    List.of(selected));
            return null;
        }
        return selected.label().id();
    }

    private boolean isEarlyEnough(StoredBackup point) {
        return point.label().sealTimeMillis() <= timeMillis;
    }

    private long measureDistanceMillis(StoredBackup point) {
        return Math.abs(point.label().sealTimeMillis() - timeMillis);
    }

    private void refuseRun(AttemptRun run, RefusalReason reason, String causeFormat, List<StoredBackup> candidates) {
        String nearest = candidates.stream()
                .sorted(Comparator.comparingLong(this::measureDistanceMillis))
                .limit(MAX_CANDIDATE_COUNT)
                .map(point -> point.label().formatSource())
                .collect(Collectors.joining(", "));
        String nextStep = candidates.isEmpty()
                ? ". Next: custody backup list {group} --cause schedule"
                : ". Candidates: " + nearest + ". Next: custody backup restore ID";
        run.refuseIfPresent(
                context.getRules().refuse(reason, causeFormat.formatted(Instant.ofEpochMilli(timeMillis)) + nextStep));
    }
}
