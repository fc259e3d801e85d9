package dev.custody.node.monitoring;

import dev.custody.group.rpc.GroupClient;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.WaitReason;
import dev.custody.runtime.flow.WaitTimes;
import dev.custody.security.ChannelSecurity;
import dev.custody.transport.IsolationDetector;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;

/** The measurements that are taken on the shards' event loops. Thread-safe. */
public final class ShardInstruments {
    private static final Duration MAX_READY_LOOP_DELAY = Duration.ofSeconds(10);

    private final List<LoopProbe> probes = new CopyOnWriteArrayList<>();
    private final List<IsolationDetector> isolationDetectors = new CopyOnWriteArrayList<>();
    private final List<BooleanSupplier> hungDiskDetectors = new CopyOnWriteArrayList<>();
    private final List<WaitTimes> writeWaitTimes = new CopyOnWriteArrayList<>();
    private final List<WaitTimes> chunkWaitTimes = new CopyOnWriteArrayList<>();
    private final List<AtomicReference<Double>> backlogSamples = new CopyOnWriteArrayList<>();
    private final RequestCounters reads = new RequestCounters();
    private final RequestCounters writes = new RequestCounters();
    private final LinkBytes linkBytes = new LinkBytes();

    /** Call it on {@code loop} after the shard's recovery, which blocks the loop for as long as it takes. */
    public void probeLoop(EventLoop loop) {
        probes.add(new LoopProbe(loop));
    }

    /** Requests for a stalled shard's groups get no answer through this node, although they do through the others. */
    boolean hasStalledShard() {
        return findMaxLoopDelay().compareTo(MAX_READY_LOOP_DELAY) >= 0;
    }

    public void addIsolationDetector(IsolationDetector detector) {
        isolationDetectors.add(detector);
    }

    public boolean hasIsolatedShard() {
        return isolationDetectors.stream().anyMatch(IsolationDetector::isIsolated);
    }

    public void addHungDiskDetector(BooleanSupplier detector) {
        hungDiskDetectors.add(detector);
    }

    public boolean hasHungDisk() {
        return hungDiskDetectors.stream().anyMatch(BooleanSupplier::getAsBoolean);
    }

    public void addWaitTimes(WaitTimes writeTimes, WaitTimes chunkTimes) {
        writeWaitTimes.add(writeTimes);
        chunkWaitTimes.add(chunkTimes);
    }

    /** Calls {@code backlogSource} on {@code loop} once a second. */
    public void sampleBacklog(EventLoop loop, DoubleSupplier backlogSource) {
        var sample = new AtomicReference<>(0.0);
        backlogSamples.add(sample);
        loop.scheduleRepeatedly(Duration.ofSeconds(1), () -> sample.set(backlogSource.getAsDouble()));
    }

    public GroupClient meterDiskRequests(GroupClient client) {
        return new MeteredGroupClient(client, reads, writes);
    }

    public ChannelSecurity meterLinkChannels(ChannelSecurity security) {
        return linkBytes.meterChannels(security);
    }

    HistogramSnapshot takeLatencyHistogram(Labels labels) {
        return HistogramSnapshot.builder()
                .name("custody_gateway_latency_seconds")
                .help("Time that disk requests took")
                .dataPoint(reads.takeHistogram(labels.add("operation", "read")))
                .dataPoint(writes.takeHistogram(labels.add("operation", "write")))
                .build();
    }

    Duration findMaxLoopDelay() {
        return probes.stream()
                .map(LoopProbe::getDelay)
                .max(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
    }

    void registerMeters(MeterRegistry registry) {
        reads.registerMeters(registry, "read");
        writes.registerMeters(registry, "write");
        linkBytes.registerMeters(registry);
        WaitReason.WRITE_REASONS.forEach(reason -> registerWaitCounter(registry, "write", reason, writeWaitTimes));
        WaitReason.CHUNK_REASONS.forEach(reason -> registerWaitCounter(registry, "chunk", reason, chunkWaitTimes));
        Gauge.builder(
                        "custody.storage.backlog.ratio",
                        () -> backlogSamples.stream()
                                .mapToDouble(AtomicReference::get)
                                .max()
                                .orElse(0))
                .description(
                        "The highest backlog of a shard's background work; above 0 it slows writers, and at 1 they wait")
                .register(registry);
        Gauge.builder(
                        "custody.event.loop.delay.seconds",
                        () -> findMaxLoopDelay().toMillis() / 1000.0)
                .description("For how long the slowest shard's timers have been overdue")
                .register(registry);
    }

    private static void registerWaitCounter(
            MeterRegistry registry, String subject, WaitReason reason, List<WaitTimes> shardTimes) {
        FunctionCounter.builder(
                        "custody.%s.wait.seconds".formatted(subject), shardTimes, times -> sumSeconds(times, reason))
                .description("Time that %ss have waited".formatted(subject))
                .tag("reason", reason.name().toLowerCase(Locale.ROOT))
                .register(registry);
    }

    private static double sumSeconds(List<WaitTimes> shardTimes, WaitReason reason) {
        return shardTimes.stream().mapToLong(times -> times.getMillis(reason)).sum() / 1000.0;
    }
}
