package dev.custody.lab.bench.write;

import java.time.Duration;
import java.util.Set;

/** The options of {@code custody bench write} that shape its figures. Each disk is in a group of its own. */
record WriteParameters(
        Set<Row> rows,
        Set<Condition> conditions,
        int diskCount,
        long diskBytes,
        long runtimeSeconds,
        long warmUpSeconds,
        int repeatCount,
        int backupCount,
        int nodeCount,
        boolean tls,
        long sustainedDiskBytes,
        int fleetDisksPerNode,
        long fleetDiskBytes,
        int fleetRequestsPerNode) {
    static final int MIB = 1 << 20;

    WriteParameters {
        checkRange("--disks", diskCount, 2, 256);
        checkRange("--runtime in seconds", runtimeSeconds, 1, 86_400);
        checkRange("--repeat", repeatCount, 1, 100);
        checkRange("--backups", backupCount, 1, 1000);
        checkRange("--fleet-disks", fleetDisksPerNode, 1, 2000);
        checkRange("--fleet-rate", fleetRequestsPerNode, 10, 100_000);
        checkDiskSize("--disk-size", diskBytes, 4);
        checkDiskSize("--sustained-disk-size", sustainedDiskBytes, 4);
        checkDiskSize("--fleet-disk-size", fleetDiskBytes, 1);
    }

    int countFleetDisks() {
        return fleetDisksPerNode * nodeCount;
    }

    Duration getRuntime() {
        return Duration.ofSeconds(runtimeSeconds);
    }

    private static void checkDiskSize(String option, long byteCount, int minMebibytes) {
        if (byteCount < (long) minMebibytes * MIB || byteCount % MIB != 0) {
            throw new IllegalArgumentException(
                    "%s=%d must be a multiple of 1MiB, and at least %dMiB".formatted(option, byteCount, minMebibytes));
        }
    }

    private static void checkRange(String option, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                    "%s=%d must be between %d and %d".formatted(option, value, minimum, maximum));
        }
    }
}
