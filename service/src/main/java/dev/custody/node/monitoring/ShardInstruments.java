package dev.custody.node.monitoring;

import dev.custody.group.rpc.GroupClient;
import dev.custody.runtime.EventLoop;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The measurements that are taken on the shards' event loops. Thread-safe. */
public final class ShardInstruments {
    private final List<LoopProbe> probes = new CopyOnWriteArrayList<>();
    private final RequestCounters reads = new RequestCounters();
    private final RequestCounters writes = new RequestCounters();

    /** Call it on {@code loop} after the shard's recovery, which blocks the loop for as long as it takes. */
    public void probeLoop(EventLoop loop) {
        probes.add(new LoopProbe(loop));
    }

    public GroupClient meterDiskRequests(GroupClient client) {
        return new MeteredGroupClient(client, reads, writes);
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
        Gauge.builder(
                        "custody.event.loop.delay.seconds",
                        () -> findMaxLoopDelay().toMillis() / 1000.0)
                .description("For how long the slowest shard's timers have been overdue")
                .register(registry);
    }
}
