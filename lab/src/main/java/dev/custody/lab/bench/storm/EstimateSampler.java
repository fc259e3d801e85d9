package dev.custody.lab.bench.storm;

import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.bench.storm.workload.StormGroup;
import dev.custody.lab.local.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Records a resync job's estimate of its remaining time, once a fifth of its bytes have arrived. */
final class EstimateSampler implements Closeable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** The keys of the job's progress that the benchmark uses. */
    record Progress(
            long totalBytes,
            long transferredBytes,
            @Nullable Double remainingSeconds,
            @Nullable Double minRemainingSeconds,
            @Nullable Double maxRemainingSeconds) {}

    /** {@code region} holds the job. The times are null if it gave no estimate, and a build before 0.4.0 gives no range. */
    record Estimate(String region, long answerNanos, Progress progress) {}

    private final Queue<Estimate> estimates = new ConcurrentLinkedQueue<>();
    private final Future<?> sampling;

    /** Starts sampling the job {@code requestId} in each region in which one of {@code groups} loses. */
    EstimateSampler(StormCluster cluster, String requestId, List<StormGroup> groups) {
        List<String> regions =
                groups.stream().map(StormGroup::getLoserRegion).distinct().toList();
        sampling = ParallelTasks.startTask(() ->
                ParallelTasks.runForEach(regions, regions.size(), region -> sampleRegion(cluster, requestId, region)));
    }

    /** Throws if sampling has failed. */
    List<Estimate> listEstimates() throws IOException {
        if (sampling.isDone()) {
            ParallelTasks.awaitTask(sampling);
        }
        return List.copyOf(estimates);
    }

    @Override
    public void close() {
        sampling.cancel(true);
    }

    private void sampleRegion(StormCluster cluster, String requestId, String region) throws IOException {
        while (true) {
            Polling.sleepFor(INTERVAL);
            Progress progress = cluster.findProgress(region, requestId);
            if (progress != null
                    && progress.transferredBytes() > 0
                    && 5 * progress.transferredBytes() >= progress.totalBytes()) {
                estimates.add(new Estimate(region, StormClock.readNanos(), progress));
            }
        }
    }
}
