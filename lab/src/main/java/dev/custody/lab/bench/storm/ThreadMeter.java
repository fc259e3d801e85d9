package dev.custody.lab.bench.storm;

import dev.custody.lab.local.LocalNode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Attributes the CPU time of local nodes to their thread pools, from the scheduler's statistics in /proc. */
final class ThreadMeter {
    /** {@code runQueueSeconds} is the time for which the pool's threads were runnable, but had no core. */
    record PoolUsage(double cpuSeconds, double busiestThreadCpuSeconds, double runQueueSeconds) {
        PoolUsage addUsage(PoolUsage other) {
            return new PoolUsage(
                    cpuSeconds + other.cpuSeconds,
                    Math.max(busiestThreadCpuSeconds, other.busiestThreadCpuSeconds),
                    runQueueSeconds + other.runQueueSeconds);
        }
    }

    private record ThreadTimes(String pool, long cpuNanos, long runQueueNanos) {}

    private final Map<Path, ThreadTimes> initialTimes;

    ThreadMeter(List<LocalNode> nodes) throws IOException {
        initialTimes = readTimes(nodes);
    }

    /** Returns the usage since construction of the threads that still run, by region and thread name without numbers. */
    Map<String, PoolUsage> measurePools(List<LocalNode> nodes) throws IOException {
        Map<String, PoolUsage> usageByPool = new TreeMap<>();
        readTimes(nodes).forEach((directory, times) -> {
            ThreadTimes initial = initialTimes.getOrDefault(directory, new ThreadTimes(times.pool(), 0, 0));
            double cpuSeconds = StormClock.toSeconds(times.cpuNanos() - initial.cpuNanos());
            double runQueueSeconds = StormClock.toSeconds(times.runQueueNanos() - initial.runQueueNanos());
            usageByPool.merge(
                    times.pool(), new PoolUsage(cpuSeconds, cpuSeconds, runQueueSeconds), PoolUsage::addUsage);
        });
        return usageByPool;
    }

    private static Map<Path, ThreadTimes> readTimes(List<LocalNode> nodes) throws IOException {
        Map<Path, ThreadTimes> timesByDirectory = new HashMap<>();
        for (LocalNode node : nodes.stream().filter(node -> node.pid() != null).toList()) {
            try (DirectoryStream<Path> directories = Files.newDirectoryStream(Path.of("/proc/" + node.pid(), "task"))) {
                for (Path directory : directories) {
                    try {
                        timesByDirectory.put(directory, readThreadTimes(node.region(), directory));
                    } catch (IOException _) {
                        // The thread has exited since the listing.
                    }
                }
            }
        }
        return timesByDirectory;
    }

    private static ThreadTimes readThreadTimes(String region, Path directory) throws IOException {
        String name = Files.readString(directory.resolve("comm")).strip().replaceAll("[-#:\\d]+$", "");
        String[] fields = Files.readString(directory.resolve("schedstat")).split(" ", -1);
        return new ThreadTimes(region + "/" + name, Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    }
}
