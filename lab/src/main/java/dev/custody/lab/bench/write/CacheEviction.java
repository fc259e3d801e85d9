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
import java.util.concurrent.Future;
import java.util.function.Predicate;

/** Keeps the active region's selected files out of the page cache, as on a node whose data far exceeds its memory. */
record CacheEviction(LocalCluster cluster, Predicate<Path> isSelected) {
    private static final Duration EVICTION_INTERVAL = Duration.ofMillis(500);

    Throughput runClient(RowRunner.Client client) throws IOException {
        Future<?> eviction = ParallelTasks.startTask(this::evictRepeatedly);
        try {
            Throughput throughput = client.runClient();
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
                PageCache.evictFiles(node.dataDirectory(), isSelected);
            }
            Polling.sleepFor(EVICTION_INTERVAL);
        }
    }
}
