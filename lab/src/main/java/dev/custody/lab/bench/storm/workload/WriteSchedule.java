package dev.custody.lab.bench.storm.workload;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The paced writes of a group's servers. Every traversal yields the same writes, so a count identifies those that were
 * sent, and only their times need recording.
 */
@FunctionalInterface
public interface WriteSchedule {
    WriteSchedule EMPTY = Stream::empty;

    /** {@code dueNanos} counts from the start of the servers. A write that is due at 0 precedes that start. */
    record Entry(DiskWrite write, long dueNanos) {}

    /** The stream may be infinite. */
    Stream<Entry> streamEntries();

    /** Writes one block to each of {@code diskCount} disks, and then a mean of {@code bytesPerSecond}. */
    static WriteSchedule createPoisson(
            StormParameters parameters,
            DataKind data,
            int diskCount,
            List<DiskWrite> mirroredWrites,
            double bytesPerSecond,
            long seed) {
        if (bytesPerSecond == 0) {
            return EMPTY;
        }
        return () -> {
            var source = new WriteSource(parameters, data, diskCount, mirroredWrites, new SplittableRandom(seed));
            List<Entry> initialEntries = IntStream.range(0, diskCount)
                    .mapToObj(diskIndex -> new Entry(source.drawBlockWrite(diskIndex), 0))
                    .toList();
            Stream<Entry> pacedEntries = Stream.iterate(initialEntries.getLast(), previous -> {
                DiskWrite write = source.drawWrite();
                // The bound keeps the sum from overflowing when a group's share of the rate is almost 0.
                double pauseSeconds = Math.min(source.drawPauseSeconds(write, bytesPerSecond), 1e6);
                return new Entry(write, previous.dueNanos() + 1 + Math.round(pauseSeconds * 1e9));
            });
            return Stream.concat(initialEntries.stream(), pacedEntries.skip(1));
        };
    }

    /** Writes one block to the first disk, and then one in every {@code interval}, at a random phase. */
    static WriteSchedule createPeriodic(StormParameters parameters, DataKind data, Duration interval, long seed) {
        if (interval.isZero()) {
            return EMPTY;
        }
        return () -> {
            SplittableRandom random = new SplittableRandom(seed);
            long phaseNanos = random.nextLong(interval.toNanos());
            var source = new WriteSource(parameters, data, 1, List.of(), random);
            return Stream.iterate(
                    new Entry(source.drawBlockWrite(0), 0),
                    previous -> new Entry(
                            source.drawBlockWrite(0),
                            previous.dueNanos() + interval.toNanos() - (previous.dueNanos() == 0 ? phaseNanos : 0)));
        };
    }

    default WriteSchedule limitDuration(Duration duration) {
        return () -> streamEntries().takeWhile(entry -> entry.dueNanos() < duration.toNanos());
    }

    default List<DiskWrite> listWrites(int maxCount) {
        return streamEntries().limit(maxCount).map(Entry::write).toList();
    }
}
