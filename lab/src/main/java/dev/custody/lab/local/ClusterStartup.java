package dev.custody.lab.local;

import dev.custody.api.model.RegionView;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Waits for processes that have just been started. It fails at once, with the end of its log, if one exits. */
final class ClusterStartup {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final LocalCluster cluster;
    private final ClusterClient client;
    private final ProcessTable processes;
    private final List<String> watchedProcessNames;
    private final Deadline deadline = new Deadline(TIMEOUT);
    private String lastFailure = "";

    ClusterStartup(LocalCluster cluster, ProcessTable processes, List<String> watchedProcessNames) {
        this.cluster = cluster;
        client = cluster.createClient();
        this.processes = processes;
        this.watchedProcessNames = watchedProcessNames;
    }

    void waitUntilReady(List<LocalNode> nodes) throws IOException {
        for (LocalNode node : nodes) {
            waitUntil(node.name(), "become ready", () -> isReady(node));
        }
    }

    /** Returns when every process is ready and every node knows the peer region. Pairing again is harmless. */
    void pairRegions() throws IOException {
        List<LocalNode> nodes = cluster.readState().nodes();
        waitUntil(ClusterLayout.LINK_NAME, "answer", () -> cluster.connectLink().getStatus() != null);
        waitUntilReady(nodes);
        int nodesPerRegion = nodes.size() / LocalCluster.REGIONS.size();
        for (LocalNode node : nodes) {
            waitUntil(
                    node.name(),
                    "see all nodes of its region",
                    () -> describeRegion(node).linkAddresses().size() == nodesPerRegion);
        }
        waitUntil(
                nodes.getFirst().name(),
                "pair the regions",
                () -> !cluster.createClient().pairRegions().isEmpty());
        for (LocalNode node : nodes) {
            waitUntil(node.name(), "see the pairing", () -> describeRegion(node).peerRegion() != null);
        }
    }

    private void waitUntil(String processName, String expectation, Polling.Condition condition) throws IOException {
        lastFailure = "";
        while (!evaluateCondition(condition)) {
            for (String watchedName : watchedProcessNames) {
                processes.checkAlive(watchedName);
            }
            if (deadline.hasExpired()) {
                throw processes.createFailure(
                        processName,
                        "did not %s within %ds%s".formatted(expectation, TIMEOUT.toSeconds(), lastFailure));
            }
            Polling.sleepFor(POLL_INTERVAL);
        }
    }

    /** A process that is still starting refuses connections or reports that it is unavailable. */
    private boolean evaluateCondition(Polling.Condition condition) {
        try {
            return condition.isMet();
        } catch (IOException | ApiException exception) {
            if (exception instanceof ApiException apiException && !apiException.isUnavailable()) {
                throw apiException;
            }
            lastFailure = " (" + exception.getMessage() + ")";
            return false;
        }
    }

    private RegionView describeRegion(LocalNode node) {
        return client.getRegion(node.region()).restrictToEndpoint(node.apiUrl()).getRegion();
    }

    private boolean isReady(LocalNode node) {
        return client.getRegion(node.region()).isReady(node.apiUrl());
    }
}
