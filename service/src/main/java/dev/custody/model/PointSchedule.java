package dev.custody.model;

import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/** One entry of a group's {@code recovery_points}: the last point of each period of {@code everyMillis} is retained. With {@code quiesce}, the first is taken with frozen servers, and is retained instead. */
public record PointSchedule(
        @Wire(1) @Stored("everyMillis") long everyMillis,
        @Wire(2) @Stored("keepMillis") long keepMillis,
        @Wire(3) @Stored("quiesce") boolean quiesce) {
    /** The limit on the sum of a group's {@link #countPoints}. */
    public static final int MAX_POINT_COUNT = 1_000;

    /** A stolen token needs this long to remove a scheduled point, by a deletion or by a shorter retention. */
    public static final Duration REMOVAL_DELAY = Duration.ofHours(24);

    /** The groups' periods begin at different times within this range, so that their points are not all taken at once. */
    private static final long MAX_PHASE_MILLIS = 60_000;

    public PointSchedule(long everyMillis, long keepMillis) {
        this(everyMillis, keepMillis, false);
    }

    public long countPoints() {
        return Math.ceilDiv(keepMillis, everyMillis);
    }

    /** Returns whether two wall-clock times lie in different periods of the group {@code groupName}. */
    public boolean separatesTimes(String groupName, long firstMillis, long secondMillis) {
        // Consecutive names have consecutive hash codes, which a prime factor spreads.
        long phaseMillis = Math.floorMod(groupName.hashCode() * 7_919L, MAX_PHASE_MILLIS);
        return Math.floorDiv(firstMillis - phaseMillis, everyMillis)
                != Math.floorDiv(secondMillis - phaseMillis, everyMillis);
    }

    public static String formatSchedules(List<PointSchedule> schedules) {
        return schedules.stream()
                .map(schedule -> "every %s for %s%s"
                        .formatted(
                                Units.formatExactDuration(schedule.everyMillis),
                                Units.formatExactDuration(schedule.keepMillis),
                                schedule.quiesce ? " (quiesced)" : ""))
                .collect(Collectors.joining(", "));
    }
}
