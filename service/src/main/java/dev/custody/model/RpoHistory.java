package dev.custody.model;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a group's standby was behind, as one region's primaries have observed it. Times are their wall clocks. After a
 * backward step of those, periods can overlap.
 *
 * @param recorded the observed periods. The group was within its RPO in those parts that no breach covers
 * @param lag the same ages in buckets of a minute, an hour and a day
 */
public record RpoHistory(
        @Wire(1) @Stored("recorded") List<Period> recorded,
        @Wire(2) @Stored("breaches") List<Breach> breaches,
        @Wire(3) @Stored("lag") List<LagSeries> lag) {
    public static final int MAX_BREACH_COUNT = 500;
    static final int MAX_PERIOD_COUNT = 200;
    static final long RETENTION_MILLIS = Duration.ofDays(40).toMillis();
    private static final long MINUTE_MILLIS = Duration.ofMinutes(1).toMillis();
    private static final int MINUTE_BUCKET_COUNT = 60;

    public static final RpoHistory EMPTY = new RpoHistory(
            List.of(),
            List.of(),
            List.of(
                    new LagSeries(MINUTE_MILLIS, MINUTE_BUCKET_COUNT, 0, List.of()),
                    new LagSeries(Duration.ofHours(1).toMillis(), 48, 0, List.of()),
                    new LagSeries(Duration.ofDays(1).toMillis(), 40, 0, List.of())));

    /** Why the standby could not have taken over within the RPO. */
    public enum Cause {
        @Wire(1)
        @Stored("PEER_UNREACHABLE")
        PEER_UNREACHABLE,
        @Wire(2)
        @Stored("SPLIT")
        SPLIT,
        @Wire(3)
        @Stored("RESYNCING")
        RESYNCING,
        @Wire(4)
        @Stored("SEEDING")
        SEEDING,
        @Wire(5)
        @Stored("PAUSED")
        PAUSED,
        @Wire(6)
        @Stored("STANDBY_FULL")
        STANDBY_FULL,
        @Wire(7)
        @Stored("SOURCE_DAMAGED")
        SOURCE_DAMAGED,
        @Wire(8)
        @Stored("NO_COMMON_SNAPSHOT")
        NO_COMMON_SNAPSHOT,
        /** The group had no primary. */
        @Wire(9)
        @Stored("UNAVAILABLE")
        UNAVAILABLE,
        /** Nothing but the rate of the transfer held the mirror back. */
        @Wire(10)
        @Stored("SLOW_TRANSFER")
        SLOW_TRANSFER
    }

    /**
     * The last two components are null if the period was recorded below {@link FeatureLevels#SECOND}.
     *
     * @param rpoMillis the RPO that applied throughout
     * @param incarnation tells the successive groups of one name apart, in both regions. It rises with each of them
     */
    public record Period(
            @Wire(1) @Stored("start") long startMillis,
            @Wire(2) @Stored("end") long endMillis,
            @Wire(3) @Stored("rpo") @Nullable Long rpoMillis,
            @Wire(4) @Stored("incarnation") @Nullable Long incarnation) {
        public Period(long startMillis, long endMillis) {
            this(startMillis, endMillis, null, null);
        }

        public long measureMillis() {
            return endMillis - startMillis;
        }
    }

    /**
     * A time in which the oldest unmirrored write was older than the RPO, or the standby had nothing to take over from.
     *
     * @param causes in the order of their first occurrence
     * @param mergedCount above 1 if it stands for that many breaches and the times between them
     */
    public record Breach(
            @Wire(1) @Stored("start") long startMillis,
            @Wire(2) @Stored("end") long endMillis,
            @Wire(3) @Stored("maxAge") long maxAgeMillis,
            @Wire(4) @Stored("rpo") long rpoMillis,
            @Wire(5) @Stored("causes") List<Cause> causes,
            @Wire(6) @Stored("count") int mergedCount) {
        /** {@code later} continues this breach unless it starts after its end. */
        public Breach mergeWith(Breach later) {
            // Every breach ends with a transfer, which is a cause only if it is the first.
            List<Cause> mergedCauses = Stream.concat(
                            causes.stream(),
                            later.causes.stream()
                                    .filter(cause -> cause != Cause.SLOW_TRANSFER || later.startMillis > endMillis))
                    .distinct()
                    .toList();
            return new Breach(
                    Math.min(startMillis, later.startMillis),
                    Math.max(endMillis, later.endMillis),
                    Math.max(maxAgeMillis, later.maxAgeMillis),
                    rpoMillis,
                    mergedCauses,
                    mergedCount + later.mergedCount - (later.startMillis > endMillis ? 0 : 1));
        }
    }

    /** The highest age in consecutive buckets, up to the last one that is not 0. Only the newest {@code maxBucketCount} are kept. */
    public record LagSeries(
            @Wire(1) @Stored("bucket") long bucketMillis,
            @Wire(2) @Stored("maxCount") int maxBucketCount,
            @Wire(3) @Stored("start") long startMillis,
            @Wire(4) @Stored("maxAges") List<Long> maxAgesMillis) {
        private LagSeries withAge(long timeMillis, long ageMillis) {
            long bucketStartMillis = timeMillis - Math.floorMod(timeMillis, bucketMillis);
            long index = (bucketStartMillis - startMillis) / bucketMillis;
            if (index < 0 || index >= maxAgesMillis.size() + (long) maxBucketCount) {
                return index < 0 && index > -maxBucketCount
                        ? this
                        : new LagSeries(bucketMillis, maxBucketCount, bucketStartMillis, List.of(ageMillis));
            }
            List<Long> ages = new ArrayList<>(maxAgesMillis);
            while (ages.size() <= index) {
                ages.add(0L);
            }
            ages.set((int) index, Math.max(ages.get((int) index), ageMillis));
            int droppedCount = Math.max(0, ages.size() - maxBucketCount);
            return new LagSeries(
                    bucketMillis,
                    maxBucketCount,
                    startMillis + droppedCount * bucketMillis,
                    List.copyOf(ages.subList(droppedCount, ages.size())));
        }
    }

    /** The highest age within one minute of the clock, and when it occurred. */
    public record Peak(
            @Stored("timeMillis") long timeMillis,
            @Stored("ageMillis") long ageMillis) {}

    /**
     * An observed period with one RPO.
     *
     * @param cause null if the group was within its RPO
     * @param peaks oldest first; null below {@link FeatureLevels#SECOND}, whose segments can also span a change of the RPO
     */
    public record Segment(
            @Stored("startMillis") long startMillis,
            @Stored("endMillis") long endMillis,
            @Stored("maxAgeMillis") long maxAgeMillis,
            @Stored("rpoMillis") long rpoMillis,
            @Stored("cause") @Nullable Cause cause,
            @Stored("peaks") @Nullable List<Peak> peaks) {
        public static Segment createEmpty(long timeMillis, long rpoMillis, @Nullable Cause cause) {
            return new Segment(timeMillis, timeMillis, 0, rpoMillis, cause, List.of());
        }

        /** Extends it to {@code newEndMillis}, until which the age rose steadily to {@code ageMillis}. */
        public Segment extendTo(long newEndMillis, long ageMillis) {
            List<Peak> newPeaks = new ArrayList<>(listPeaks());
            long riseMillis =
                    Math.min(Math.min(ageMillis, newEndMillis - endMillis), MINUTE_BUCKET_COUNT * MINUTE_MILLIS);
            long lastMinute = Math.floorDiv(newEndMillis, MINUTE_MILLIS);
            for (long minute = Math.floorDiv(newEndMillis - riseMillis, MINUTE_MILLIS);
                    minute <= lastMinute;
                    minute++) {
                long timeMillis = Math.min(newEndMillis, (minute + 1) * MINUTE_MILLIS - 1);
                long peakMillis = ageMillis - (newEndMillis - timeMillis);
                boolean hasMinute =
                        !newPeaks.isEmpty() && Math.floorDiv(newPeaks.getLast().timeMillis(), MINUTE_MILLIS) == minute;
                if (peakMillis > (hasMinute ? newPeaks.getLast().ageMillis() : 0)) {
                    if (hasMinute) {
                        newPeaks.removeLast();
                    }
                    newPeaks.add(new Peak(timeMillis, peakMillis));
                }
            }
            return new Segment(
                    startMillis, newEndMillis, Math.max(maxAgeMillis, ageMillis), rpoMillis, cause, newPeaks);
        }

        public Segment withoutPeaks() {
            return new Segment(startMillis, endMillis, maxAgeMillis, rpoMillis, cause, null);
        }

        /** Without peaks, the highest age is known only to be in the last minute, because a busy primary logs that often. */
        private List<Peak> listPeaks() {
            if (peaks != null) {
                return peaks;
            }
            return maxAgeMillis == 0
                    ? List.of()
                    : List.of(
                            new Peak(Math.max(startMillis, endMillis - MINUTE_MILLIS), maxAgeMillis),
                            new Peak(endMillis, maxAgeMillis));
        }
    }

    /** Adds a segment of the latest period's incarnation. */
    public RpoHistory withSegment(Segment segment) {
        return withSegment(segment, Objects.requireNonNullElse(findLatestIncarnation(), 0L));
    }

    public RpoHistory withSegment(Segment segment, long incarnation) {
        List<Period> newRecorded = addPeriod(segment, incarnation);
        List<Breach> newBreaches = new ArrayList<>(breaches);
        if (newRecorded.getFirst().startMillis()
                != (recorded.isEmpty()
                        ? segment.startMillis()
                        : recorded.getFirst().startMillis())) {
            newBreaches.removeIf(
                    breach -> newRecorded.stream().allMatch(period -> breach.endMillis() < period.startMillis()));
        }
        if (segment.cause() != null) {
            addBreach(
                    newBreaches,
                    new Breach(
                            segment.startMillis(),
                            segment.endMillis(),
                            segment.maxAgeMillis(),
                            segment.rpoMillis(),
                            List.of(segment.cause()),
                            1));
        }
        List<LagSeries> newLag = selectLag(incarnation);
        for (Peak peak : segment.listPeaks()) {
            newLag = newLag.stream()
                    .map(series -> series.withAge(peak.timeMillis(), peak.ageMillis()))
                    .toList();
        }
        return new RpoHistory(newRecorded, List.copyOf(newBreaches), newLag);
    }

    public RpoHistory selectSince(long timeMillis) {
        return new RpoHistory(
                recorded.stream()
                        .filter(period -> period.endMillis() >= timeMillis)
                        .toList(),
                breaches.stream()
                        .filter(breach -> breach.endMillis() >= timeMillis)
                        .toList(),
                lag);
    }

    /**
     * Returns the part of each incarnation, and always one for {@code presentIncarnation}. A period without an incarnation counts for the next
     * that is known.
     */
    public NavigableMap<Long, RpoHistory> splitByIncarnation(long presentIncarnation) {
        NavigableMap<Long, RpoHistory> parts = new TreeMap<>();
        NavigableMap<Long, Long> incarnationsByStartMillis = new TreeMap<>();
        LongFunction<RpoHistory> createPart =
                key -> new RpoHistory(new ArrayList<>(), new ArrayList<>(), selectLag(key));
        parts.put(presentIncarnation, createPart.apply(presentIncarnation));
        long incarnation = presentIncarnation;
        for (Period period : recorded.reversed()) {
            incarnation = Objects.requireNonNullElse(period.incarnation(), incarnation);
            parts.computeIfAbsent(incarnation, createPart::apply).recorded().addFirst(period);
            incarnationsByStartMillis.putIfAbsent(period.startMillis(), incarnation);
        }
        incarnationsByStartMillis.put(Long.MIN_VALUE, incarnation);
        for (Breach breach : breaches) {
            long owner =
                    incarnationsByStartMillis.floorEntry(breach.startMillis()).getValue();
            parts.computeIfAbsent(owner, createPart::apply).breaches().add(breach);
        }
        return parts;
    }

    /** Only the latest recorded incarnation has a lag series. */
    private List<LagSeries> selectLag(long incarnation) {
        Long latest = findLatestIncarnation();
        return latest == null || latest == incarnation ? lag : EMPTY.lag;
    }

    public @Nullable Long findLatestIncarnation() {
        return recorded.isEmpty() ? null : recorded.getLast().incarnation();
    }

    /** The retention counts recorded time, so that no step of a clock can erase the history. */
    private List<Period> addPeriod(Segment segment, long segmentIncarnation) {
        List<Period> periods = new ArrayList<>(recorded);
        Long rpoMillis = segment.peaks() == null ? null : segment.rpoMillis();
        Long incarnation = segment.peaks() == null ? null : segmentIncarnation;
        boolean isContiguous = !periods.isEmpty()
                && Objects.equals(periods.getLast().incarnation(), incarnation)
                && periods.getLast().endMillis() == segment.startMillis()
                && Objects.equals(periods.getLast().rpoMillis(), rpoMillis);
        periods.add(new Period(
                isContiguous ? periods.removeLast().startMillis() : segment.startMillis(),
                segment.endMillis(),
                rpoMillis,
                incarnation));
        if (periods.size() > MAX_PERIOD_COUNT) {
            periods.remove(Collections.min(
                    periods.subList(1, MAX_PERIOD_COUNT), Comparator.comparingLong(Period::measureMillis)));
        }
        long excessMillis = periods.stream().mapToLong(Period::measureMillis).sum() - RETENTION_MILLIS;
        while (excessMillis > 0) {
            Period oldest = periods.removeFirst();
            if (oldest.measureMillis() > excessMillis) {
                periods.addFirst(new Period(
                        oldest.startMillis() + excessMillis,
                        oldest.endMillis(),
                        oldest.rpoMillis(),
                        oldest.incarnation()));
            }
            excessMillis -= oldest.measureMillis();
        }
        return List.copyOf(periods);
    }

    /** Above the limit, the two closest breaches become one, so the time in breach is never understated. */
    private static void addBreach(List<Breach> breaches, Breach breach) {
        boolean isContiguous = !breaches.isEmpty() && breaches.getLast().endMillis() == breach.startMillis();
        breaches.add(isContiguous ? breaches.removeLast().mergeWith(breach) : breach);
        if (breaches.size() > MAX_BREACH_COUNT) {
            int index = IntStream.range(1, breaches.size())
                    .boxed()
                    .min(Comparator.comparingLong(
                            later -> Math.abs(breaches.get(later).startMillis()
                                    - breaches.get(later - 1).endMillis())))
                    .orElseThrow();
            Breach later = breaches.remove(index);
            breaches.set(index - 1, breaches.get(index - 1).mergeWith(later));
        }
    }
}
