package dev.custody.lab.bench;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.Units;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;

/** Derives the writes of every split group from the parameters alone. */
final class WorkloadGenerator {
    private static final int MIRRORED_WRITE_BLOCK_COUNT = 64;

    private final StormParameters parameters;
    private final SplittableRandom random;

    WorkloadGenerator(StormParameters parameters) {
        this.parameters = parameters;
        this.random = new SplittableRandom(parameters.seed());
    }

    /** Throws {@link IllegalArgumentException} if a group's share does not fit its disks. */
    List<GroupWorkload> generateWorkloads() {
        long capacityBlockCount = parameters.disksPerGroup() * parameters.countBlocksPerDisk();
        double[] survivorShares = drawShares();
        long[] mirroredCounts =
                divideBlocks("--mirrored-bytes", parameters.mirroredBytes(), survivorShares, capacityBlockCount);
        // Random writes need ever more attempts to find an unwritten block as the disks fill.
        long[] survivorCounts =
                divideBlocks("--survivor-bytes", parameters.survivorBytes(), survivorShares, capacityBlockCount / 2);
        long[] loserCounts =
                divideBlocks("--loser-bytes", parameters.loserBytes(), drawShares(), capacityBlockCount / 2);
        List<GroupWorkload> workloads = new ArrayList<>();
        for (int groupIndex = 0; groupIndex < parameters.splitCount(); groupIndex++) {
            List<DiskWrite> mirrored = drawMirroredWrites(mirroredCounts[groupIndex], random.split());
            WriteSource survivorSource = new WriteSource(parameters, mirrored, random.split());
            WriteSource loserSource = new WriteSource(parameters, mirrored, random.split());
            workloads.add(new GroupWorkload(
                    groupIndex,
                    parameters.survivor().selectRegion(groupIndex),
                    mirrored,
                    survivorSource.drawWrites(survivorCounts[groupIndex]),
                    loserSource.drawWrites(loserCounts[groupIndex]),
                    survivorSource,
                    survivorShares[groupIndex]));
        }
        return workloads;
    }

    private double[] drawShares() {
        double[] weights = DoubleStream.generate(() -> Math.exp(parameters.skew() * random.nextGaussian()))
                .limit(parameters.splitCount())
                .toArray();
        double totalWeight = Arrays.stream(weights).sum();
        return Arrays.stream(weights).map(weight -> weight / totalWeight).toArray();
    }

    /** Rounds the cumulative shares, so that the counts add up to the total exactly. */
    private static long[] divideBlocks(String option, long totalBytes, double[] shares, long maxBlockCount) {
        long totalBlockCount = totalBytes / BLOCK_BYTES;
        long[] blockCounts = new long[shares.length];
        double cumulativeShare = 0;
        long assignedCount = 0;
        for (int groupIndex = 0; groupIndex < shares.length; groupIndex++) {
            cumulativeShare += shares[groupIndex];
            blockCounts[groupIndex] = Math.round(cumulativeShare * totalBlockCount) - assignedCount;
            assignedCount += blockCounts[groupIndex];
            if (blockCounts[groupIndex] > maxBlockCount) {
                throw new IllegalArgumentException(
                        "%s gives one group %s, but its disks allow %s; raise --disk-size or lower --skew"
                                .formatted(
                                        option,
                                        Units.formatBytes(blockCounts[groupIndex] * BLOCK_BYTES),
                                        Units.formatBytes(maxBlockCount * BLOCK_BYTES)));
            }
        }
        return blockCounts;
    }

    /** Gives each disk one contiguous range of equal size at a random offset. */
    private List<DiskWrite> drawMirroredWrites(long blockCount, SplittableRandom groupRandom) {
        List<DiskWrite> writes = new ArrayList<>();
        int diskCount = parameters.disksPerGroup();
        for (int diskIndex = 0; diskIndex < diskCount; diskIndex++) {
            long diskBlockCount = (blockCount + diskIndex) / diskCount;
            long startBlock = groupRandom.nextLong(parameters.countBlocksPerDisk() - diskBlockCount + 1);
            for (long blockIndex = 0; blockIndex < diskBlockCount; blockIndex += MIRRORED_WRITE_BLOCK_COUNT) {
                writes.add(new DiskWrite(
                        diskIndex,
                        (startBlock + blockIndex) * BLOCK_BYTES,
                        (int) Math.min(MIRRORED_WRITE_BLOCK_COUNT, diskBlockCount - blockIndex),
                        groupRandom.nextLong()));
            }
        }
        return writes;
    }
}
