package dev.custody.lab.bench.write;

import dev.custody.lab.bench.NodeUsage;
import org.jspecify.annotations.Nullable;

/**
 * One verified run of a row.
 *
 * @param variant tells apart the runs of a row that has several, such as the failed node; otherwise empty
 * @param cpuSecondsPerThousand of all the active region's nodes, per 1,000 requests; null unless one client ran alone
 * @param amplification the bytes that the region wrote to disk during the run, per byte that the client wrote
 * @param deviceAmplification the same for all writes to the block device, those of the standby region included
 * @param deviceReadBytes what the region read from the block device, past the page cache
 * @param failoverCount the terms that the groups started during the run
 */
record RunResult(
        Condition condition,
        Row row,
        String variant,
        Throughput client,
        @Nullable Double slowestSecondToMedian,
        @Nullable Double cpuSecondsPerThousand,
        @Nullable Double amplification,
        @Nullable Double deviceAmplification,
        @Nullable Long deviceReadBytes,
        long failoverCount) {
    static RunResult create(
            Condition condition,
            Row row,
            String variant,
            Throughput client,
            @Nullable NodeUsage usage,
            long deviceBytes,
            long failoverCount) {
        return new RunResult(
                condition,
                row,
                variant,
                client,
                client.computeSlowestSecondRatio(),
                usage == null
                        ? null
                        : Throughput.computeRatio(usage.cpuSeconds() * 1000, (double) client.requestCount()),
                usage == null ? null : computeAmplification(usage.deviceWriteBytes(), client),
                usage == null ? null : computeAmplification(deviceBytes, client),
                usage == null ? null : usage.deviceReadBytes(),
                failoverCount);
    }

    private static @Nullable Double computeAmplification(long byteCount, Throughput client) {
        return client.writtenBytes() == 0
                ? null
                : Throughput.computeRatio((double) byteCount, (double) client.writtenBytes());
    }
}
