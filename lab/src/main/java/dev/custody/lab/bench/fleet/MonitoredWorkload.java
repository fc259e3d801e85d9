package dev.custody.lab.bench.fleet;

import dev.custody.api.model.GroupSelection;
import dev.custody.lab.local.LocalCluster;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/** How long a workload took, without the monitor's own start and stop, and the nodes' peaks meanwhile. */
record MonitoredWorkload(double seconds, LoadMonitor.Peaks peaks) {
    static MonitoredWorkload measureWorkload(LocalCluster cluster, Stopwatch.Operation workload) throws IOException {
        var seconds = new AtomicReference<>(0.0);
        LoadMonitor.Peaks peaks = LoadMonitor.monitorWorkload(
                cluster, GroupSelection.ALL, () -> seconds.set(Stopwatch.measureSeconds(workload)));
        return new MonitoredWorkload(Objects.requireNonNull(seconds.get()), peaks);
    }
}
