package dev.custody.lab.bench.storm;

import dev.custody.lab.bench.NodeUsage;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.link.LinkControl;
import dev.custody.lab.link.LinkStatus;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.local.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the link and the processes of a local cluster from the heal on, and kills a node if asked to. It cuts the
 * link the moment the last group is protected, so that what is verified afterwards is what {@code protected} claimed.
 */
final class MachineMeter implements TimedResync.Listener, Closeable {
    /** Counted from the heal until the audit's cut. */
    record Readings(
            long linkBytes,
            long northToSouthBytes,
            long southToNorthBytes,
            Map<String, NodeUsage> usageByRegion,
            Map<String, ThreadMeter.PoolUsage> usageByThreadPool,
            @Nullable NodeKill nodeKill) {}

    private final LocalCluster localCluster;
    private final LinkControl link;
    private final @Nullable Duration killDelay;
    private final Supplier<@Nullable NodeKill> victimSelector;
    private final Map<String, NodeUsage> initialUsageByNode = new HashMap<>();
    private final Map<String, NodeUsage> finalUsageByNode = new ConcurrentHashMap<>();
    private Future<?> killTask = CompletableFuture.completedFuture(null);
    private volatile @Nullable NodeKill nodeKill;
    private @Nullable LinkStatus initialLink;
    private @Nullable ThreadMeter threadMeter;
    private @Nullable Readings readings;

    /** With a null {@code killDelay}, it kills no node. */
    MachineMeter(LocalCluster localCluster, @Nullable Duration killDelay, Supplier<@Nullable NodeKill> victimSelector)
            throws IOException {
        this.localCluster = localCluster;
        this.link = localCluster.connectLink();
        this.killDelay = killDelay;
        this.victimSelector = victimSelector;
    }

    @Override
    public void startMeasurement() throws IOException {
        readUsage(initialUsageByNode);
        initialLink = link.getStatus();
        threadMeter = new ThreadMeter(localCluster.readState().nodes());
    }

    @Override
    public void handleCommand() {
        if (killDelay != null) {
            killTask = ParallelTasks.startTask(() -> killNode(killDelay));
        }
    }

    @Override
    public void finishMeasurement() throws IOException {
        LinkStatus finalLink = link.cutLink();
        if (killDelay != null && nodeKill == null) {
            throw new IOException("every group was protected before a node was killed; lower --kill-after");
        }
        ParallelTasks.awaitTask(killTask);
        readUsage(finalUsageByNode);
        Map<String, NodeUsage> usageByRegion = new TreeMap<>();
        for (LocalNode node : localCluster.readState().nodes()) {
            NodeUsage usage = Objects.requireNonNull(finalUsageByNode.get(node.name()))
                    .subtractUsage(Objects.requireNonNull(initialUsageByNode.get(node.name())));
            usageByRegion.merge(node.region(), usage, NodeUsage::addUsage);
        }
        long northToSouthBytes = finalLink.northToSouthBytes()
                - Objects.requireNonNull(initialLink).northToSouthBytes();
        long southToNorthBytes = finalLink.southToNorthBytes() - initialLink.southToNorthBytes();
        readings = new Readings(
                northToSouthBytes + southToNorthBytes,
                northToSouthBytes,
                southToNorthBytes,
                usageByRegion,
                Objects.requireNonNull(threadMeter)
                        .measurePools(localCluster.readState().nodes()),
                nodeKill);
    }

    Readings getReadings() {
        return Objects.requireNonNull(readings, "the measurement has not finished");
    }

    @Override
    public void close() {
        killTask.cancel(true);
    }

    private void killNode(Duration delay) throws IOException {
        Polling.sleepFor(delay);
        NodeKill victim = victimSelector.get();
        if (victim != null) {
            // The victim's counters vanish with its process.
            readUsage(finalUsageByNode);
            nodeKill = victim;
            localCluster.killNodes(List.of(victim.node()));
        }
    }

    private void readUsage(Map<String, NodeUsage> usageByNode) throws IOException {
        for (LocalNode node : localCluster.readState().nodes()) {
            if (node.pid() != null) {
                usageByNode.put(node.name(), NodeUsage.readUsage(node.pid()));
            }
        }
    }
}
