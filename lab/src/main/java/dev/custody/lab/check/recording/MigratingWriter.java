package dev.custody.lab.check.recording;

import dev.custody.api.model.GroupView;
import dev.custody.api.model.ServerChangeRequest;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.IncompleteException;
import dev.custody.cli.client.MaintenanceClient;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.check.history.Event.Handover;
import dev.custody.lab.check.history.Event.Handover.Ending;
import dev.custody.lab.local.Polling;
import dev.custody.model.CustodyState;
import dev.custody.model.ServerAction;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An external server that is handed over between gateways, and then writes through the side that has been fenced. */
final class MigratingWriter {
    private static final int MAX_MIGRATION_MILLIS = 3000;

    private final RecordingContext context;
    private final String group;
    private final String region;
    private final Random random;
    private final List<NbdClient> openConnections = new ArrayList<>();

    MigratingWriter(RecordingContext context, String group, String region, Random random) {
        this.context = context;
        this.group = group;
        this.region = region;
        this.random = random;
    }

    void writeUntilStopped() throws IOException {
        while (!context.isWorkloadStopped()) {
            GroupView.Status status = context.findLatestStatus(group, region);
            try {
                if (status != null && status.state() == CustodyState.ACTIVE) {
                    runHandover(status.epoch());
                }
            } catch (IOException | ApiException | IncompleteException _) {
                // A node is down or paused, or the status is out of date.
            } finally {
                while (!openConnections.isEmpty()) {
                    openConnections.removeLast().close();
                }
            }
            Polling.sleepFor(RecordingContext.RETRY_INTERVAL);
        }
    }

    private void runHandover(long epoch) throws IOException {
        long startMicros = context.history.getNowMicros();
        Gateway sourceGateway = context.chooseGateway(region, random);
        Gateway targetGateway = context.chooseGateway(region, random);
        List<NbdClient> source = connectDisks(sourceGateway, epoch);
        try {
            changeServer(ServerAction.DECLARE_HANDOVER, targetGateway.name());
        } catch (ApiException refusal) {
            // A fault has left the previous one pending.
            changeServer(ServerAction.CANCEL_HANDOVER, null);
            throw refusal;
        }
        List<NbdClient> target = connectDisks(targetGateway, epoch);
        writeDisks(source);
        Polling.sleepFor(Duration.ofMillis(random.nextInt(MAX_MIGRATION_MILLIS)));
        Ending ending = List.of(Ending.values()).get(random.nextInt(Ending.values().length));
        switch (ending) {
            case FIRST_WRITE -> writeDisks(target.subList(0, 1));
            case COMPLETION -> changeServer(ServerAction.COMPLETE_HANDOVER, null);
            case CANCELLATION -> changeServer(ServerAction.CANCEL_HANDOVER, null);
            case RECONNECTION -> writeDisks(connectDisks(context.chooseGateway(region, random), epoch));
        }
        List<NbdClient> fenced = ending == Ending.FIRST_WRITE || ending == Ending.COMPLETION ? source : target;
        boolean isAcknowledged = fenced.stream().anyMatch(MigratingWriter::tryWrite);
        context.history.appendEvent(new Handover(
                group,
                sourceGateway.name(),
                targetGateway.name(),
                context.history.getIntervalSince(startMicros),
                ending,
                isAcknowledged));
    }

    private void changeServer(ServerAction action, @Nullable String nodeName) {
        new MaintenanceClient(context.client.getRegion(region), new Deadline(Duration.ZERO), _ -> {})
                .changeServer(
                        group,
                        GroupDefinitions.MIGRATING_SERVER,
                        new ServerChangeRequest(UUID.randomUUID().toString(), action, nodeName),
                        false);
    }

    private List<NbdClient> connectDisks(Gateway gateway, long epoch) throws IOException {
        List<NbdClient> connections = new ArrayList<>();
        for (String disk : GroupDefinitions.MIGRATING_DISKS) {
            connections.add(NbdClient.connect(
                    gateway.nbdUrl(), "%s/%s@%d".formatted(group, disk, epoch), DiskConnections.HANDSHAKE_TIMEOUT));
            openConnections.add(connections.getLast());
        }
        return connections;
    }

    private static void writeDisks(List<NbdClient> connections) throws IOException {
        for (NbdClient connection : connections) {
            connection.write(0, new byte[] {1});
        }
    }

    private static boolean tryWrite(NbdClient connection) {
        try {
            writeDisks(List.of(connection));
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
