package dev.custody.lab.bench.write;

import static dev.custody.lab.local.LocalCluster.NORTH;

import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.bench.storm.PageCache;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.local.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;

/** Runs a {@link FleetWorkload}. A real node's data far exceeds its memory, so only the log stays in the page cache. */
record FleetRow(LocalCluster cluster, NbdLoad load, List<Target> targets, long requestsPerSecond) {
    private static final Duration EVICTION_INTERVAL = Duration.ofMillis(500);

    /** {@code onStart} runs once all clients have connected. */
    Throughput runWorkload(Duration runtime, ParallelTasks.Action onStart) throws IOException {
        Future<?> eviction = ParallelTasks.startTask(this::evictRepeatedly);
        try {
            Throughput throughput =
                    load.runJobs(FleetWorkload.createJobs(targets, requestsPerSecond), runtime, onStart);
            if (eviction.isDone()) {
                ParallelTasks.awaitTask(eviction);
            }
            return throughput;
        } finally {
            eviction.cancel(true);
        }
    }

    private void evictRepeatedly() throws IOException {
        while (!Thread.currentThread().isInterrupted()) {
            for (LocalNode node : cluster.listNodes(NORTH)) {
                PageCache.evictFiles(node.dataDirectory(), FleetRow::isOutsideLog);
            }
            Polling.sleepFor(EVICTION_INTERVAL);
        }
    }

    private static boolean isOutsideLog(Path file) {
        return !file.toString().endsWith(".log");
    }
}
