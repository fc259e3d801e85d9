package dev.custody.lab.bench.fleet;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobView;
import dev.custody.api.model.Json;
import dev.custody.lab.bench.GroupOperations;
import dev.custody.lab.local.LocalCluster;
import dev.custody.model.JobAction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Times the runbook's commands on a fleet, each as a process of its own, from its start to its exit. */
final class OperatorRun {
    private static final int INCIDENT_PERCENT = 15;

    /** Both sides write one block to each group. Every second group keeps north, which needs a takeover. The others then fail back. */
    record Incident(
            int groupCount,
            double planSeconds,
            double applySeconds,
            BackupCommandsRun.Result backups,
            Failover failback) {}

    /** {@code seconds} lasts until every group is protected again. */
    record Failover(int groupCount, double seconds, double medianDowntimeSeconds, double maxDowntimeSeconds) {}

    record Result(Incident smallIncident, Incident fullIncident, Failover failover) {
        String formatText() {
            return String.join("\n", smallIncident.toString(), fullIncident.toString(), failover.toString());
        }
    }

    private final LocalCluster cluster;
    private final GroupOperations operations;
    private final Fleet fleet;
    private final FleetRun steps;
    private final Consumer<String> progressListener;

    OperatorRun(LocalCluster cluster, GroupOperations operations, Fleet fleet, Consumer<String> progressListener) {
        this.cluster = cluster;
        this.operations = operations;
        this.fleet = fleet;
        this.steps = new FleetRun(cluster, operations, fleet, progressListener);
        this.progressListener = progressListener;
    }

    /** Throws if a command fails for any group, or a written block reads back wrong at the end. */
    Result measureCommands() throws IOException {

        progressListener.accept("creating %d groups".formatted(fleet.groupCount()));
        steps.createGroups();

        Incident smallIncident = measureIncident(Math.ceilDiv(fleet.groupCount() * INCIDENT_PERCENT, 100));
        Incident fullIncident = measureIncident(fleet.groupCount());
        Failover failover = measureFailover(SOUTH);
        steps.verifyDisks(fleet.listDisks().subList(0, fleet.groupCount()), fleet.groupCount());
        return new Result(smallIncident, fullIncident, failover);
    }

    private Incident measureIncident(int groupCount) throws IOException {
        progressListener.accept("splitting %d groups".formatted(groupCount));
        GroupSelection groups = fleet.selectFirstGroups(groupCount);
        cluster.connectLink().cutLink();
        operations.runJob(JobAction.TAKEOVER, SOUTH, groups, true);
        for (String region : LocalCluster.REGIONS) {
            steps.writeBlocks(region, fleet.listDisks().subList(0, groupCount));
        }
        cluster.connectLink().healLink();
        steps.awaitContact(groupCount);
        Path file = cluster.getLayout().directory().resolve("plan-" + groupCount + ".csv");
        double planSeconds = Stopwatch.measureSeconds(
                () -> steps.runCli("resync", "plan", "--split", "--keep", SOUTH, "-o", file.toString()));
        Files.writeString(file, Files.readString(file).replaceAll("(?m)^([^,]*[02468])," + SOUTH, "$1," + NORTH));
        String requestId = "incident-" + groupCount;
        double applySeconds = Stopwatch.measureSeconds(
                () -> steps.runCli("resync", "apply", file.toString(), "--yes", "--request-id", requestId));
        return new Incident(
                groupCount,
                planSeconds,
                applySeconds,
                new BackupCommandsRun(steps, requestId, groupCount).measureCommands(),
                measureFailover(NORTH));
    }

    private Failover measureFailover(String targetRegion) throws IOException {
        StringBuilder document = new StringBuilder();
        double seconds = Stopwatch.measureSeconds(
                () -> document.append(steps.runCli("failover", "--all", "--to", targetRegion, "--yes", "--json")));
        List<Double> downtimes = Json.MAPPER.readValue(document.toString(), JobView.class).results().stream()
                .map(JobView.Result::downtimeSeconds)
                .filter(Objects::nonNull)
                .sorted()
                .toList();
        return new Failover(downtimes.size(), seconds, downtimes.get(downtimes.size() / 2), downtimes.getLast());
    }
}
