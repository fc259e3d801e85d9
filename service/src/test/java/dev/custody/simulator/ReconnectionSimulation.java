package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.DiskError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Connections to one disk open, write and close on random gateways, some while their write is unanswered. A write must fail
 * if a newer connection has had one acknowledged before it was sent.
 */
final class ReconnectionSimulation implements SeededRun {
    private static final int STEP_COUNT = 100;

    private record Connection(int attachNumber, DiskSet disks) {}

    private final PairFixture pair;
    private final RandomGenerator random;
    private final List<Connection> connections = new ArrayList<>();
    private final List<String> trace = new ArrayList<>();
    private int attachCount;
    private int newestAcknowledgedAttachNumber;

    ReconnectionSimulation(long seed) {
        pair = new PairFixture(seed, 1 << 20);
        random = pair.scheduler.getRandom();
    }

    @Override
    public List<String> getTrace() {
        return trace;
    }

    @Override
    public void run() {
        for (int step = 0; step < STEP_COUNT; step++) {
            if (connections.isEmpty() || random.nextInt(5) < 2) {
                connections.add(openConnection());
                continue;
            }
            Connection connection = connections.get(random.nextInt(connections.size()));
            CompletableFuture<DiskError> reply = sendWrite(connection);
            if (random.nextInt(3) == 0) {
                pair.scheduler.runFor(pair.scheduler.drawDuration(Duration.ZERO, Duration.ofMillis(2)));
            } else {
                pair.scheduler.runUntil("the write is answered", reply::isDone, Site.RECOVERY_TIMEOUT);
            }
            if (!reply.isDone() || reply.join() != null) {
                trace.add("close " + connection.attachNumber());
                connections.remove(connection);
                connection.disks().close();
            }
        }
        assertThat(newestAcknowledgedAttachNumber)
                .as("newest connection with an acknowledged write")
                .isPositive();
    }

    private Connection openConnection() {
        var attached = new CompletableFuture<Boolean>();
        var disks = new DiskSet(pair.north.region().chooseNode().getProcess(), () -> attached.complete(false));
        disks.attachDisks(PairFixture.GROUP_NAME, null, null, () -> attached.complete(true));
        pair.scheduler.runUntil("the attach is answered", attached::isDone, Site.RECOVERY_TIMEOUT);
        assertThat(attached).isCompletedWithValue(true);
        attachCount++;
        trace.add(
                "attach %d on %s".formatted(attachCount, disks.getProcess().id().name()));
        return new Connection(attachCount, disks);
    }

    private CompletableFuture<DiskError> sendWrite(Connection connection) {
        int attachNumber = connection.attachNumber();
        boolean isLate = attachNumber < newestAcknowledgedAttachNumber;
        var reply = new CompletableFuture<DiskError>();
        connection.disks().sendWrite(0, 0, 1, new byte[] {1}, error -> {
            trace.add("write on %d: error=%s".formatted(attachNumber, error));
            if (error == null) {
                assertThat(isLate)
                        .as("the acknowledged write of connection %d is late", attachNumber)
                        .isFalse();
                newestAcknowledgedAttachNumber = Math.max(newestAcknowledgedAttachNumber, attachNumber);
            }
            reply.complete(error);
        });
        return reply;
    }
}
