package dev.custody.lab.bench.write;

import static dev.custody.lab.bench.write.BlockRequest.SECTOR_BYTES;
import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.lab.bench.write.NbdLoad.Job;
import dev.custody.lab.bench.write.NbdLoad.TimedRequest;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Many mostly idle disks at depth 1, with the skew and sizes of published cloud traces (journal/write-benchmark.md). */
final class FleetWorkload {
    /** Of the logarithm of a disk's rate. About 80% of the disks are then below the mean, and 1.5% above ten times it. */
    private static final double RATE_DEVIATION = 1.7;

    /** A client at depth 1 could not sustain much more. */
    private static final double MAX_RATE_TO_MEDIAN = 100;

    /** Each size in KiB, followed by its percentage of the requests. The means are 16 and 44 KiB. */
    private static final int[] WRITE_SIZES = {4, 55, 8, 12, 16, 15, 32, 8, 64, 9, 256, 1};

    private static final int[] READ_SIZES = {4, 35, 8, 10, 16, 15, 32, 10, 64, 18, 128, 9, 512, 3};

    private FleetWorkload() {}

    /** The disks' rates are the same in every run, and add up to {@code requestsPerSecond}. */
    static List<Job> createJobs(List<Target> targets, long requestsPerSecond) {
        var random = new SplittableRandom(1);
        double[] weights = targets.stream()
                .mapToDouble(_ -> Math.min(MAX_RATE_TO_MEDIAN, Math.exp(random.nextGaussian(0, RATE_DEVIATION))))
                .toArray();
        double nanosPerWeight = 1e9 * Arrays.stream(weights).sum() / (double) requestsPerSecond;
        return IntStream.range(0, targets.size())
                .mapToObj(index -> new Job(
                        targets.get(index),
                        1,
                        diskBytes -> generateRequests(diskBytes, nanosPerWeight / weights[index])))
                .toList();
    }

    /** A Poisson process. */
    private static Stream<TimedRequest> generateRequests(long diskBytes, double meanIntervalNanos) {
        var random = new SplittableRandom();
        return Stream.iterate(0L, nanos -> nanos + (long) (random.nextExponential() * meanIntervalNanos))
                .skip(1)
                .map(dueNanos -> new TimedRequest(drawRequest(random, diskBytes), dueNanos));
    }

    /** Half are writes. The first tenth of a disk gets a third of its requests. */
    private static BlockRequest drawRequest(RandomGenerator random, long diskBytes) {
        boolean isWrite = random.nextBoolean();
        int byteCount = drawSize(random, isWrite ? WRITE_SIZES : READ_SIZES);
        long blockIndex = (long) (Math.pow(random.nextDouble(), 2) * (double) (diskBytes - byteCount) / BLOCK_BYTES);
        return new BlockRequest(isWrite, blockIndex * (BLOCK_BYTES / SECTOR_BYTES), byteCount / SECTOR_BYTES);
    }

    private static int drawSize(RandomGenerator random, int[] sizes) {
        int index = 0;
        for (int percentile = random.nextInt(100); percentile >= sizes[index + 1]; index += 2) {
            percentile -= sizes[index + 1];
        }
        return sizes[index] << 10;
    }
}
