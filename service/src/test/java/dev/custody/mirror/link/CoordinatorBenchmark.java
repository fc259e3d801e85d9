package dev.custody.mirror.link;

import dev.custody.mirror.link.LinkMessage.CreditRequest;
import dev.custody.mirror.link.LinkMessage.Demand;
import dev.custody.mirror.link.LinkMessage.DemandReport;
import dev.custody.mirror.link.LinkMessage.ResourceLoad;
import dev.custody.model.NodeId;
import dev.custody.model.Shards;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Prints the cores that {@link CreditAllocator} needs while 4,000 groups have a backlog and every shard reports every
 * 10 ms. Time is simulated, and no message is encoded.
 */
final class CoordinatorBenchmark {
    private static final int GROUP_COUNT = 4000;
    private static final int REPORT_INTERVAL_MILLIS = 10;
    private static final int RESOURCES_PER_SHARD = 20;
    private static final int DURATION_SECONDS = 2;

    private CoordinatorBenchmark() {}

    static void main() {
        // The first pass warms the JVM.
        for (int pass = 0; pass < 4; pass++) {
            for (int requestBytes : List.of(8 << 20, 128 << 10)) {
                measureLoad(64, 10, requestBytes);
                measureLoad(64, 40, requestBytes);
                measureLoad(128, 100, requestBytes);
            }
        }
    }

    private static void measureLoad(int nodeCount, int gigabitsPerSecond, int requestBytes) {
        var scheduler = new Scheduler(1);
        var allocator = new CreditAllocator(new SimulatedEventLoop(scheduler));
        long[][] limitsByShard = new long[Shards.COUNT * nodeCount][TrafficClass.ALL.size()];
        long cpuNanos = 0;
        for (int millis = 0; millis < DURATION_SECONDS * 1000; millis++) {
            List<Runnable> deliveries = new ArrayList<>();
            for (int index = millis % REPORT_INTERVAL_MILLIS;
                    index < limitsByShard.length;
                    index += REPORT_INTERVAL_MILLIS) {
                long[] limits = limitsByShard[index];
                var request = new CreditRequest(5, index, requestBytes);
                var report = new DemandReport(
                        millis,
                        0,
                        Arrays.stream(limits).sum(),
                        listDemands(limits, GROUP_COUNT / limitsByShard.length, request),
                        80L,
                        List.of(),
                        listLoads(index, nodeCount),
                        80L,
                        0,
                        0);
                var shardId =
                        new CreditAllocator.ShardId(new NodeId("node" + index / Shards.COUNT, 1), index % Shards.COUNT);
                deliveries.add(() -> allocator.handleReport(
                        shardId,
                        report,
                        gigabitsPerSecond * 125_000_000L,
                        nodeCount,
                        grant -> Arrays.setAll(limits, grant.limitBytes()::get)));
            }
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            deliveries.forEach(Runnable::run);
            scheduler.runFor(Duration.ofMillis(1));
            cpuNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
        }
        long grantedBytes =
                Arrays.stream(limitsByShard).flatMapToLong(Arrays::stream).sum();
        System.out.printf(
                "node_count=%d request_bytes=%d granted_gbit_per_second=%.0f cores=%.3f%n",
                nodeCount, requestBytes, grantedBytes * 8e-9 / DURATION_SECONDS, cpuNanos / 1e9 / DURATION_SECONDS);
    }

    /** The shard has spent all its credit. */
    private static List<Demand> listDemands(long[] limits, int unprotectedCount, CreditRequest request) {
        return TrafficClass.ALL.stream()
                .map(trafficClass -> {
                    int flowCount = trafficClass.includes(Precedence.createUnprotected(5, true)) ? unprotectedCount : 0;
                    return new Demand(
                            limits[trafficClass.getIndex()],
                            (long) flowCount << 30,
                            flowCount,
                            Collections.nCopies(flowCount, request));
                })
                .toList();
    }

    private static List<ResourceLoad> listLoads(int shardIndex, int nodeCount) {
        return IntStream.range(shardIndex, shardIndex + RESOURCES_PER_SHARD)
                .mapToObj(index -> new ResourceLoad("peer/" + index % nodeCount, 1 << 30, 1 << 30, 1 << 20, false))
                .toList();
    }
}
