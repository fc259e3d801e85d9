package dev.custody.lab.bench.storm.workload;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.api.model.GroupFileValidator;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.local.LocalCluster;
import dev.custody.model.Blocks;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Everything that defines a run's workload and limits. {@link StormOptions} describes the components. */
public record StormParameters(
        int groupCount,
        int splitCount,
        int disksPerGroup,
        int diskCount,
        long diskBytes,
        long mirroredBytes,
        long survivorBytes,
        long loserBytes,
        double skew,
        List<Long> writeSizesBytes,
        @Nullable String traceFile,
        DataKind data,
        Survivor survivor,
        long cutDurationMillis,
        long decisionDelayMillis,
        boolean awaitsCopies,
        boolean splitMirroring,
        long recoveryPointIntervalMillis,
        long writeBytesPerSecond,
        long unsplitWriteBytesPerSecond,
        int writtenDisksPerGroup,
        long loserWriteIntervalMillis,
        long referenceDurationMillis,
        LinkSettings link,
        int nodeCount,
        long seed,
        String groupNamePrefix) {
    public static final Duration RPO = Duration.ofSeconds(60);
    private static final int MAX_SKEW = 10;

    /** Every written block has an entry in the model that the disks are compared with. */
    private static final long MAX_TOTAL_BYTES = 1L << 40;

    public enum Survivor {
        NORTH,
        SOUTH,
        BOTH;

        String selectRegion(int groupIndex) {
            return this == NORTH || (this == BOTH && groupIndex % 2 == 1) ? LocalCluster.NORTH : LocalCluster.SOUTH;
        }
    }

    public StormParameters {
        checkRange("--groups", groupCount, 1, GroupFileValidator.MAX_GROUP_COUNT);
        checkRange("--split", splitCount, 1, groupCount);
        checkRange("--disks-per-group", disksPerGroup, 1, Blocks.MAX_DISK_COUNT);
        checkRange("--disks", diskCount, groupCount, (long) groupCount * Blocks.MAX_DISK_COUNT);
        checkRange("--written-disks", writtenDisksPerGroup, 1, disksPerGroup);
        checkBlockMultiple("--disk-size", diskBytes, Blocks.MAX_DISK_BYTES);
        checkRange("--mirrored-bytes", mirroredBytes, 0, MAX_TOTAL_BYTES);
        checkRange("--survivor-bytes", survivorBytes, BLOCK_BYTES, MAX_TOTAL_BYTES);
        checkRange("--loser-bytes", loserBytes, 0, MAX_TOTAL_BYTES);
        if (!(skew >= 0 && skew <= MAX_SKEW)) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "--skew=%s must be between 0 and %d", skew, MAX_SKEW));
        }
        checkRange("the number of --write-sizes", writeSizesBytes.size(), 1, Short.MAX_VALUE);
        for (long sizeBytes : writeSizesBytes) {
            checkBlockMultiple("--write-sizes", sizeBytes, Math.min(diskBytes, Blocks.MAX_REQUEST_BYTES));
        }
    }

    /** Spreads {@code diskCount} evenly, so that the counts of two groups differ by at most 1. */
    public int countDisks(int groupIndex) {
        return (int) ((groupIndex + 1L) * diskCount / groupCount - (long) groupIndex * diskCount / groupCount);
    }

    /** Counts the groups that are written and verified. They have the lowest indexes, and the others stay empty. */
    public int countWrittenGroups() {
        return unsplitWriteBytesPerSecond > 0 ? groupCount : splitCount;
    }

    public boolean isSplit(int groupIndex) {
        return groupIndex < splitCount;
    }

    /** Returns the region that is active after the resync. A group that never splits stays active in north. */
    String getSurvivorRegion(int groupIndex) {
        return isSplit(groupIndex) ? survivor.selectRegion(groupIndex) : LocalCluster.NORTH;
    }

    long countBlocksPerDisk() {
        return diskBytes / BLOCK_BYTES;
    }

    DataKind getGroupData(int groupIndex) {
        return data.selectGroupKind(groupIndex);
    }

    /** Describes a storm without servers on {@code splitCount} other groups, whose survivors change {@code warmUpBytes}. */
    public StormParameters describeWarmUp(long warmUpBytes) {
        checkRange("--warm-up-bytes", warmUpBytes, BLOCK_BYTES, MAX_TOTAL_BYTES);
        return new StormParameters(
                splitCount,
                splitCount,
                disksPerGroup,
                splitCount * disksPerGroup,
                diskBytes,
                /* mirroredBytes= */ 0,
                warmUpBytes,
                Math.min(loserBytes, warmUpBytes),
                skew,
                writeSizesBytes,
                /* traceFile= */ null,
                data,
                survivor,
                /* cutDurationMillis= */ 0,
                /* decisionDelayMillis= */ 0,
                /* awaitsCopies= */ true,
                splitMirroring,
                /* recoveryPointIntervalMillis= */ 0,
                /* writeBytesPerSecond= */ 0,
                /* unsplitWriteBytesPerSecond= */ 0,
                writtenDisksPerGroup,
                /* loserWriteIntervalMillis= */ 0,
                /* referenceDurationMillis= */ 0,
                link,
                nodeCount,
                ~seed,
                "warm-up");
    }

    public String formatGroupName(int groupIndex) {
        return "%s-%05d".formatted(groupNamePrefix, groupIndex);
    }

    public static String formatDiskName(int diskIndex) {
        return "disk-" + diskIndex;
    }

    private static void checkBlockMultiple(String option, long byteCount, long maximum) {
        checkRange(option, byteCount, BLOCK_BYTES, maximum);
        if (byteCount % BLOCK_BYTES != 0) {
            throw new IllegalArgumentException("%s=%d must be a multiple of 4KiB".formatted(option, byteCount));
        }
    }

    private static void checkRange(String option, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                    "%s=%d must be between %d and %d".formatted(option, value, minimum, maximum));
        }
    }
}
