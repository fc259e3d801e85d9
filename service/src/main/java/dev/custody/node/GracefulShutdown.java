package dev.custody.node;

import dev.custody.replication.ReplicaManager;
import dev.custody.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the exit after SIGTERM until no group waits for this node. It only saves the other nodes a failover: nothing is
 * flushed or closed, and the next start is a recovery like any other.
 */
final class GracefulShutdown {
    private static final Logger LOG = LoggerFactory.getLogger(GracefulShutdown.class);

    /** Without progress. Handovers are paced, so their total time grows with the number of groups. */
    private static final Duration TIMEOUT = Duration.ofSeconds(8);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Two heartbeats, in which nodes whose placements are older than this node's catch up, and all learn of the exit. */
    private static final Duration EXIT_DELAY = Duration.ofMillis(500);

    private record ShardReplicas(EventLoop loop, ReplicaManager manager) {}

    private final List<ShardReplicas> shards = new CopyOnWriteArrayList<>();

    /** When a group was last handed over, by {@link System#nanoTime}. */
    private volatile long lastProgressNanos;

    void addShard(EventLoop loop, ReplicaManager manager) {
        shards.add(new ShardReplicas(loop, manager));
    }

    /** Blocks until the process may exit. */
    void handOverGroups() {
        LOG.info("shutting down; handing over the groups");
        lastProgressNanos = System.nanoTime();
        CompletableFuture<Void> handovers =
                CompletableFuture.allOf(shards.stream().map(this::startHandover).toArray(CompletableFuture[]::new));
        while (!handovers.isDone() && System.nanoTime() - lastProgressNanos < TIMEOUT.toNanos()) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        if (handovers.isDone()) {
            LOG.info("the handover is complete");
        } else {
            LOG.warn(
                    "the handover is incomplete after no progress for timeout={}; the remaining groups will fail over",
                    TIMEOUT);
        }
    }

    private CompletableFuture<Void> startHandover(ShardReplicas shard) {
        var handover = new CompletableFuture<Void>();
        shard.loop().execute(() -> {
            shard.manager().beginShutdown();
            pollHandover(shard, handover, Integer.MAX_VALUE);
        });
        return handover;
    }

    private void pollHandover(ShardReplicas shard, CompletableFuture<Void> handover, int lowestPendingCount) {
        int pendingCount = shard.manager().countPendingHandovers();
        if (pendingCount < lowestPendingCount) {
            lastProgressNanos = System.nanoTime();
        }
        if (pendingCount == 0) {
            shard.loop().schedule(EXIT_DELAY, () -> handover.complete(null));
        } else {
            shard.loop()
                    .schedule(
                            POLL_INTERVAL,
                            () -> pollHandover(shard, handover, Math.min(lowestPendingCount, pendingCount)));
        }
    }
}
