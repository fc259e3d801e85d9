package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Connections that a client has given up, and that their gateway has not seen close. Each holds one write in its socket,
 * which the gateway reads at any time after the client has written through another gateway. That write must fail.
 */
final class AbandonedConnections {
    private static final int MAX_CONNECTION_COUNT = 3;
    private static final Duration MAX_WRITE_DELAY = Duration.ofSeconds(20);

    private final Scheduler scheduler;
    private final Deque<DiskSet> connections = new ArrayDeque<>();

    AbandonedConnections(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Abandons {@code disks} with {@code probability}, and closes it otherwise. */
    void abandonOrClose(DiskSet disks, double probability) {
        if (!disks.isAttached() || scheduler.getRandom().nextDouble() >= probability) {
            disks.close();
            return;
        }
        disks.ignoreReplies();
        connections.add(disks);
        if (connections.size() > MAX_CONNECTION_COUNT) {
            connections.remove().close();
        }
    }

    /** Call it before a write through {@code writer} is sent, and run the result when that is acknowledged. */
    Runnable prepareLateWrites(DiskSet writer, int diskIndex) {
        List<DiskSet> superseded = connections.stream()
                .filter(disks ->
                        !disks.getProcess().id().equals(writer.getProcess().id()))
                .toList();
        return () -> {
            for (DiskSet disks : superseded) {
                if (connections.remove(disks)) {
                    scheduler.schedule(
                            scheduler.drawDuration(Duration.ZERO, MAX_WRITE_DELAY),
                            () -> sendLateWrite(disks, diskIndex));
                }
            }
        };
    }

    private static void sendLateWrite(DiskSet disks, int diskIndex) {
        disks.sendWrite(diskIndex, 0, 1, new byte[] {1}, error -> {
            assertThat(error)
                    .as(
                            "error of a late write through %s, after another gateway's write",
                            disks.getProcess().id())
                    .isNotNull();
            disks.close();
        });
    }
}
