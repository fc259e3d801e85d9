package dev.custody.lab.check.recording;

import dev.custody.api.model.GroupView;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.check.history.AbandonedWrite;
import dev.custody.lab.check.history.Event.Reconnection;
import dev.custody.lab.local.Polling;
import dev.custody.model.CustodyState;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/**
 * A client that reconnects, and leaves one write on each of its old connections. A gateway that does not answer gets
 * that write before the reconnection, and holds it. The others get it afterwards, as if the network had delayed it.
 */
final class AbandoningWriter {
    private static final int MAX_IDLE_MILLIS = 2000;
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(300);
    private static final int MAX_ATTEMPT_COUNT = 4;

    @FunctionalInterface
    private interface ConnectionStep<T> {
        T runStep(Gateway gateway, NbdClient connection) throws IOException;
    }

    private final RecordingContext context;
    private final String group;
    private final String region;
    private final Random random;
    private int lastValue;

    AbandoningWriter(RecordingContext context, String group, String region, Random random) {
        this.context = context;
        this.group = group;
        this.region = region;
        this.random = random;
    }

    void writeUntilStopped() throws IOException {
        while (!context.isWorkloadStopped()) {
            GroupView.Status status = context.findLatestStatus(group, region);
            if (status != null && status.state() == CustodyState.ACTIVE) {
                String export = "%s/%s@%d".formatted(group, GroupDefinitions.RECONNECTED_DISK, status.epoch());
                Map<Gateway, NbdClient> oldConnections = connectGateways(export);
                try {
                    Polling.sleepFor(Duration.ofMillis(random.nextInt(MAX_IDLE_MILLIS)));
                    abandonConnections(export, oldConnections);
                } finally {
                    for (NbdClient connection : oldConnections.values()) {
                        connection.close();
                    }
                }
            }
            Polling.sleepFor(RecordingContext.RETRY_INTERVAL);
        }
    }

    /** Half of the connections write at once, so an abandoned write may or may not be its connection's first. */
    private Map<Gateway, NbdClient> connectGateways(String export) {
        List<Gateway> gateways = new ArrayList<>(context.listGateways(region));
        Collections.shuffle(gateways, random);
        Map<Gateway, NbdClient> connections = new LinkedHashMap<>();
        for (Gateway gateway : gateways) {
            try {
                NbdClient connection = connectExport(gateway, export);
                connections.put(gateway, connection);
                if (random.nextBoolean()) {
                    DiskConnections.awaitReply(writeValue(connection, ++lastValue), PROBE_TIMEOUT);
                }
            } catch (IOException _) {
                // The node is down or paused, the write is held, or the status is out of date.
            }
        }
        return connections;
    }

    /** Records nothing if no gateway serves {@code export} any more. */
    private void abandonConnections(String export, Map<Gateway, NbdClient> oldConnections) throws IOException {
        long startMicros = context.history.getNowMicros();
        Map<AbandonedWrite, CompletableFuture<?>> replies = new LinkedHashMap<>();
        Map<Gateway, NbdClient> responsiveConnections = new LinkedHashMap<>();
        oldConnections.forEach((gateway, connection) -> {
            if (isUnresponsive(connection)) {
                sendAbandonedWrite(gateway, connection, true, replies);
            } else {
                responsiveConnections.put(gateway, connection);
            }
        });
        Optional<Gateway> writer = writeNextValue(export);
        if (writer.isEmpty()) {
            return;
        }
        if (random.nextBoolean()) {
            // The gateway of an old connection may now become the writer again.
            writer = writeNextValue(export);
            if (writer.isEmpty()) {
                return;
            }
        } else if (!responsiveConnections.isEmpty() && random.nextBoolean()) {
            interruptFirstWrite(responsiveConnections.keySet().iterator().next(), export);
        }
        String writerName = writer.get().name();
        int acknowledgedValue = lastValue;
        responsiveConnections.forEach((gateway, connection) -> sendAbandonedWrite(gateway, connection, false, replies));
        for (CompletableFuture<?> reply : replies.values()) {
            DiskConnections.awaitReply(reply, RecordingContext.STALL_TIMEOUT);
        }
        runOnNewConnection(
                        export,
                        (_, connection) -> ByteBuffer.wrap(connection.read(0, Integer.BYTES))
                                .getInt())
                .ifPresent(readValue -> context.history.appendEvent(new Reconnection(
                        group,
                        writerName,
                        context.history.getIntervalSince(startMicros),
                        List.copyOf(replies.keySet()),
                        acknowledgedValue,
                        readValue)));
    }

    /** The gateway may become the writer without acknowledging a write. The write lies behind the checked value. */
    private static void interruptFirstWrite(Gateway gateway, String export) {
        try (NbdClient connection = connectExport(gateway, export)) {
            var _ = connection.writeAsync(Integer.BYTES, new byte[] {1});
        } catch (IOException _) {
            // The node is down or paused, or the region is no longer active.
        }
    }

    /** Adds to {@code replies} a future that completes once the write is answered or its connection has ended. */
    private void sendAbandonedWrite(
            Gateway gateway, NbdClient connection, boolean held, Map<AbandonedWrite, CompletableFuture<?>> replies) {
        var write = new AbandonedWrite(gateway.name(), ++lastValue, held);
        replies.put(write, writeValue(connection, write.value()).handle((_, _) -> true));
    }

    private static boolean isUnresponsive(NbdClient connection) {
        try {
            DiskConnections.awaitReply(connection.readAsync(0, Integer.BYTES), PROBE_TIMEOUT);
            return false;
        } catch (IOException failure) {
            return failure instanceof SocketTimeoutException;
        }
    }

    /** Returns the gateway that acknowledged the write. */
    private Optional<Gateway> writeNextValue(String export) {
        int value = ++lastValue;
        return runOnNewConnection(export, (gateway, connection) -> {
            connection.awaitReply(writeValue(connection, value));
            return gateway;
        });
    }

    private <T> Optional<T> runOnNewConnection(String export, ConnectionStep<T> step) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            Gateway gateway = context.chooseGateway(region, random);
            try (NbdClient connection = connectExport(gateway, export)) {
                return Optional.of(step.runStep(gateway, connection));
            } catch (IOException _) {
                // The node is down or paused, a held write fenced this connection, or the region is no longer active.
            }
        }
        return Optional.empty();
    }

    private static NbdClient connectExport(Gateway gateway, String export) throws IOException {
        return NbdClient.connect(gateway.nbdUrl(), export, DiskConnections.HANDSHAKE_TIMEOUT);
    }

    private static CompletableFuture<Void> writeValue(NbdClient connection, int value) {
        return connection.writeAsync(
                0, ByteBuffer.allocate(Integer.BYTES).putInt(value).array());
    }
}
