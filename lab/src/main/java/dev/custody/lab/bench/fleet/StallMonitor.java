package dev.custody.lab.bench.fleet;

import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.local.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.DoubleAccumulator;

/** Measures how long an operation on the cluster delays NBD clients. */
final class StallMonitor {
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(50);

    private StallMonitor() {}

    /** Rewrites each disk's block through {@code gateway} while {@code operation} runs, and returns seconds. */
    static double measureLongestWrite(LocalNode gateway, List<Fleet.Disk> disks, Stopwatch.Operation operation)
            throws IOException {
        var longestSeconds = new DoubleAccumulator(Math::max, 0);
        var stopped = new AtomicBoolean();
        Map<Fleet.Disk, NbdClient> clients = new HashMap<>();
        try {
            for (Fleet.Disk disk : disks) {
                NbdClient client = NbdClient.connect(gateway.nbdUrl(), disk.formatExportName());
                clients.put(disk, client);
                // The first write opens a writer session, so it is not timed.
                writeBlock(client, disk);
            }
            Future<?> writers = ParallelTasks.startTask(() -> ParallelTasks.runForEach(disks, disks.size(), disk -> {
                NbdClient client = Objects.requireNonNull(clients.get(disk));
                do {
                    longestSeconds.accumulate(Stopwatch.measureSeconds(() -> writeBlock(client, disk)));
                    Polling.sleepFor(WRITE_INTERVAL);
                } while (!stopped.get());
            }));
            operation.runOperation();
            stopped.set(true);
            ParallelTasks.awaitTask(writers);
            return longestSeconds.get();
        } finally {
            for (NbdClient client : clients.values()) {
                client.close();
            }
        }
    }

    private static void writeBlock(NbdClient client, Fleet.Disk disk) throws IOException {
        client.write(disk.computeBlockOffset(), disk.generateBlock());
    }
}
