package dev.custody.lab.bench.fleet;

import dev.custody.api.model.GroupSelection;
import dev.custody.lab.bench.NodeProcess;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;

/** Samples the nodes' descriptors and the latency of a small status query while a workload runs. */
final class LoadMonitor {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

    /** The largest values of any sample and node. {@code peakResidentBytes} covers the nodes' whole lives. */
    record Peaks(double statusSeconds, long descriptorCount, long peakResidentBytes) {}

    private final List<NodeProcess> nodes;
    private final Stopwatch.Operation statusQuery;
    private volatile boolean stopped;

    private LoadMonitor(List<NodeProcess> nodes, Stopwatch.Operation statusQuery) {
        this.nodes = nodes;
        this.statusQuery = statusQuery;
    }

    static Peaks monitorWorkload(LocalCluster cluster, GroupSelection probedGroups, Stopwatch.Operation workload)
            throws IOException {
        var client = cluster.createClient();
        var monitor = new LoadMonitor(NodeProcess.listProcesses(cluster), () -> client.queryGroups(probedGroups));
        var sampling = new FutureTask<>(monitor::sampleUntilStopped);
        Thread.ofPlatform().daemon().start(sampling);
        try {
            workload.runOperation();
        } finally {
            monitor.stopped = true;
        }
        return ParallelTasks.awaitTask(sampling);
    }

    private Peaks sampleUntilStopped() throws IOException {
        double statusSeconds = 0;
        long descriptorCount = 0;
        long residentBytes = 0;
        do {
            Polling.sleepFor(SAMPLE_INTERVAL);
            statusSeconds = Math.max(statusSeconds, Stopwatch.measureSeconds(statusQuery));
            for (NodeProcess node : nodes) {
                descriptorCount = Math.max(descriptorCount, node.countDescriptors());
                residentBytes = Math.max(residentBytes, node.readPeakResidentBytes());
            }
        } while (!stopped);
        return new Peaks(statusSeconds, descriptorCount, residentBytes);
    }
}
