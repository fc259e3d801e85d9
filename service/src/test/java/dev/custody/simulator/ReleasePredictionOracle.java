package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.HistoryEvent;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.model.CommandResult;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Checks that the cause for which a dry run predicts the failure of a release was present. It sends nothing during the faults. */
final class ReleasePredictionOracle {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** A connection, a report or a commit can trail the fault or the change that it follows by this long. */
    private static final long MAX_DELAY_MILLIS = 10_000;

    private static final Set<String> DEACTIVATING_ACTIONS =
            Set.of("release", "failover", "stand_down", "delete_group", "stop_drill");

    private record PredictedSplit(Site peer, Status status, long startMillis, long endMillis) {}

    private final Deployment deployment;
    private final List<PredictedSplit> predictedSplits = new ArrayList<>();
    private long lastFaultMillis;

    ReleasePredictionOracle(Deployment deployment) {
        this.deployment = deployment;
        pollFaults();
    }

    long getWallClockMillis() {
        return deployment
                .north
                .region()
                .listNodes()
                .getFirst()
                .getProcess()
                .loop()
                .getWallClockMillis();
    }

    /** The dry run was sent to {@code region} at {@code startMillis}, after {@code status} had been read there. */
    void checkFailure(SimulatedRegion region, Status status, long startMillis, CommandResult result) {
        assertThat(result.reason()).isEqualTo(RefusalReason.FINAL_SNAPSHOT_MISSING);
        Site peer = region == deployment.north.region() ? deployment.south : deployment.north;
        String message = result.message();
        if (message.endsWith("(split)")) {
            predictedSplits.add(new PredictedSplit(peer, status, startMillis, getWallClockMillis()));
        } else if (message.endsWith("(peer_unreachable)")) {
            assertThat(lastFaultMillis)
                    .as("time of the last fault before: %s", message)
                    .isGreaterThan(startMillis - MAX_DELAY_MILLIS);
        } else if (message.endsWith("(standby_full)")) {
            long sinceMillis =
                    deployment.scheduler.getTimeMillis() - (getWallClockMillis() - startMillis) - MAX_DELAY_MILLIS;
            assertThat(peer.region().listNodes())
                    .as("full nodes before: %s", message)
                    .anyMatch(node -> node.wasFullSince(sinceMillis));
        } else {
            assertThat(message).endsWith("(no_common_snapshot)");
            assertThat(status.protection())
                    .as("protection before: %s", message)
                    .isEqualTo(Protection.NO_COMMON_SNAPSHOT);
        }
    }

    /** Call it after the faults. The peer's history must show that it was active, or had released a split group. */
    void checkPredictedSplits() {
        for (PredictedSplit split : predictedSplits) {
            List<HistoryEvent> events = split.peer().awaitDetail(split.status().name()).history().stream()
                    .filter(event -> event.timeMillis() <= split.endMillis())
                    .toList();
            assertThat(events)
                    .as("the peer's history before %s", split.endMillis())
                    .isNotEmpty()
                    .last()
                    .matches(
                            event -> !DEACTIVATING_ACTIONS.contains(event.action())
                                    || (split.status().splitBrainRisk()
                                            && !event.action().equals("stand_down"))
                                    || event.timeMillis() > split.startMillis() - MAX_DELAY_MILLIS,
                            "leaves custody with the peer");
        }
    }

    private void pollFaults() {
        if (deployment.link.mayLoseMessages()
                || deployment.sites.stream().map(Site::region).anyMatch(ReleasePredictionOracle::hasFault)) {
            lastFaultMillis = getWallClockMillis();
        }
        deployment.scheduler.schedule(POLL_INTERVAL, this::pollFaults);
    }

    private static boolean hasFault(SimulatedRegion region) {
        return region.getNetwork().mayLoseMessages()
                || region.getCatalog().hasDisconnectedNode()
                || !region.listNodes().stream()
                        .allMatch(node -> node.getProcess().loop().isRunning())
                || !region.isFullyReplicated();
    }
}
