package dev.custody.lab.bench.write;

import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Runs a {@link FleetWorkload}. A real node's data far exceeds its memory, so only the log stays in the page cache. */
record FleetRow(LocalCluster cluster, NbdLoad load, List<Target> targets, long requestsPerSecond) {
    /** {@code onStart} runs once all clients have connected. */
    Throughput runWorkload(Duration runtime, ParallelTasks.Action onStart) throws IOException {
        return new CacheEviction(cluster, FleetRow::isOutsideLog)
                .runClient(() -> load.runJobs(FleetWorkload.createJobs(targets, requestsPerSecond), runtime, onStart));
    }

    private static boolean isOutsideLog(Path file) {
        return !file.toString().endsWith(".log");
    }
}
