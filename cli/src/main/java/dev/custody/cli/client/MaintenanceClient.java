package dev.custody.cli.client;

import dev.custody.api.model.AttachmentList;
import dev.custody.api.model.GroupDetail;
import dev.custody.api.model.GroupRecoveryRequest;
import dev.custody.api.model.GroupRecoveryView;
import dev.custody.api.model.NodeChangeView;
import dev.custody.api.model.NodeList;
import dev.custody.api.model.RebuildRequest;
import dev.custody.api.model.RebuildView;
import dev.custody.api.model.RegionRecoveryRequest;
import dev.custody.api.model.RegionRecoveryView;
import dev.custody.api.model.RegionStopView;
import dev.custody.api.model.ServerChangeRequest;
import dev.custody.api.model.ServerChangeView;
import dev.custody.api.model.ServerList;
import dev.custody.model.HandoverStatus;
import dev.custody.model.Names;
import dev.custody.model.ServerSpec;
import dev.custody.model.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Drains, maintains and removes one region's nodes, and recovers its groups and its ZooKeeper quorum. */
public final class MaintenanceClient {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);

    /** Nodes exit 5 s after the order. */
    private static final Duration REPEATED_STOP_TIMEOUT = Duration.ofSeconds(15);

    private final ApiClient region;
    private final Deadline deadline;
    private final OutageRetrier retrier;
    private final Consumer<String> warningListener;

    public MaintenanceClient(ApiClient region, Deadline deadline, Consumer<String> warningListener) {
        this.region = region;
        this.deadline = deadline;
        this.warningListener = warningListener;
        retrier = new OutageRetrier(deadline, warningListener);
    }

    public NodeChangeView setDraining(String nodeName, boolean draining, boolean dryRun) {
        return changeNode(nodeName, draining ? "drain" : "undrain", "dry_run=" + dryRun, dryRun);
    }

    public NodeChangeView startMaintenance(String nodeName, Duration duration, boolean dryRun) {
        return changeNode(
                nodeName, "maintenance", "dry_run=" + dryRun + "&duration_seconds=" + duration.toSeconds(), dryRun);
    }

    public NodeChangeView cancelMaintenance(String nodeName, boolean dryRun) {
        return changeNode(nodeName, "maintenance/cancel", "dry_run=" + dryRun, dryRun);
    }

    public NodeChangeView removeNode(String nodeName, boolean force, boolean dryRun) {
        return changeNode(nodeName, "remove", "dry_run=%s&force=%s".formatted(dryRun, force), dryRun);
    }

    /** Throws {@link IncompleteException} at the deadline, or if the drain is cancelled. */
    public NodeChangeView awaitDrained(String nodeName, Consumer<String> progressListener) {
        while (true) {
            NodeChangeView state = setDraining(nodeName, true, true);
            if (!state.draining()) {
                throw new IncompleteException("the drain of node %s was cancelled".formatted(nodeName));
            } else if (state.replicaCount() == 0) {
                return state;
            } else if (deadline.hasExpired()) {
                throw new IncompleteException("timeout: %s; the drain continues".formatted(state.message()));
            }
            progressListener.accept(state.message());
            deadline.sleepFor(POLL_INTERVAL);
        }
    }

    public NodeList listNodes() {
        return retrier.retryRequest(region::listNodes);
    }

    public ServerList listServers(@Nullable String groupName) {
        return retrier.retryRequest(() -> region.listServers(groupName));
    }

    public int readFeatureLevel() {
        return retrier.retryRequest(region::getStatus).featureLevel();
    }

    /** Returns null unless each of the server's disks has one writable connection, and all are to the same node. */
    public @Nullable String findSoleWritingNode(String groupName, String serverName) {
        ServerSpec server = retrier.retryRequest(() -> region.findGroup(groupName))
                .map(GroupDetail::spec)
                .map(spec -> spec.findServer(serverName))
                .orElse(null);
        if (server == null) {
            return null;
        }
        AttachmentList list = retrier.retryRequest(() -> region.listAttachments(groupName));
        List<AttachmentList.Entry> writers = list.attachments().stream()
                .filter(entry -> entry.writable() && server.listDiskNames().contains(entry.disk()))
                .toList();
        Set<String> nodeNames = writers.stream().map(AttachmentList.Entry::node).collect(Collectors.toSet());
        return list.unreachableNodes().isEmpty()
                        && writers.size() == server.disks().size()
                        && nodeNames.size() == 1
                ? writers.getFirst().node()
                : null;
    }

    public ServerChangeView changeServer(
            String groupName, String serverName, ServerChangeRequest request, boolean dryRun) {
        String path = "/v1/groups/%s/servers/%s?dry_run=%s"
                .formatted(Names.checkName("group", groupName), Names.checkName("server", serverName), dryRun);
        return retrier.retryRequest(() -> region.sendChange(path, request, ServerChangeView.class, dryRun));
    }

    /** Waits until the migration or restart {@code requestId} has ended, and the server is no longer pending. */
    public ServerStatus awaitServer(String groupName, String serverName, String requestId) {
        while (true) {
            ServerList list = listServers(groupName);
            ServerStatus server = list.servers().stream()
                    .filter(entry -> entry.name().equals(serverName))
                    .findFirst()
                    .orElse(null);
            if (list.unavailableGroups().isEmpty()) {
                if (server == null
                        || server.handover() == null
                        || !server.handover().requestId().equals(requestId)) {
                    throw new IncompleteException(
                            "server %s/%s has been changed by another request".formatted(groupName, serverName));
                }
                if (server.handover().phase() != HandoverStatus.Phase.PENDING
                        && (server.condition() == null || !server.condition().mayStillStart())) {
                    return server;
                }
            }
            if (deadline.hasExpired()) {
                throw new IncompleteException(
                        "timeout: the request for server %s/%s continues".formatted(groupName, serverName));
            }
            deadline.sleepFor(POLL_INTERVAL);
        }
    }

    public GroupRecoveryView recoverGroups(GroupRecoveryRequest request, boolean dryRun) {
        return retrier.retryRequest(() ->
                region.sendChange("/v1/groups/recover?dry_run=" + dryRun, request, GroupRecoveryView.class, dryRun));
    }

    public RebuildView rebuildReplicas(String groupName, List<String> nodeNames, boolean dryRun) {
        String path = "/v1/groups/%s/rebuild?dry_run=%s".formatted(Names.checkName("group", groupName), dryRun);
        return retrier.retryRequest(
                () -> region.sendChange(path, new RebuildRequest(nodeNames), RebuildView.class, dryRun));
    }

    public RegionRecoveryView recoverRegion(
            List<String> lostMembers, List<String> statedNodes, @Nullable String confirmedRisk, boolean dryRun) {
        return region.sendRequestToStartingNode(
                "/v1/region/recover?dry_run=" + dryRun,
                new RegionRecoveryRequest(region.getRegionName(), lostMembers, statedNodes, confirmedRisk),
                RegionRecoveryView.class);
    }

    public RegionStopView stopRegion(boolean force, boolean dryRun) {
        String path = "/v1/region/stop?dry_run=%s&force=%s".formatted(dryRun, force);
        return retrier.retryRequest(() -> region.sendChange(path, Map.of(), RegionStopView.class, dryRun));
    }

    /** Waits until none of the configured endpoints responds. Returns false if nodes run although an earlier attempt gave the order. */
    public boolean awaitStop() {
        Deadline stopDeadline = deadline.limitTo(region.hasAnsweredRepeat() ? REPEATED_STOP_TIMEOUT : STOP_TIMEOUT);
        while (region.hasLiveNode()) {
            if (stopDeadline.hasExpired() && region.hasAnsweredRepeat()) {
                return false;
            } else if (stopDeadline.hasExpired()) {
                throw new IncompleteException(
                        "timeout: a node of region %s still responds; it has missed the order or was restarted, so stop it on its machine"
                                .formatted(region.getRegionName()));
            }
            stopDeadline.sleepFor(POLL_INTERVAL);
        }
        return true;
    }

    /** Waits until a node is ready and names a live controller, which takes a quorum. */
    public void awaitQuorum() {
        try {
            awaitController();
        } catch (PairingCheck.MismatchException mismatch) {
            // The recovery has succeeded, and has restored an earlier pairing.
            warningListener.accept(String.valueOf(mismatch.getMessage()));
            region.skipPairingCheck();
            awaitController();
        }
    }

    private void awaitController() {
        while (!retrier.retryRequest(region::listNodes).nodes().stream()
                .anyMatch(node -> node.controller() && node.live())) {
            if (deadline.hasExpired()) {
                throw new IncompleteException("timeout: region %s has no controller".formatted(region.getRegionName()));
            }
            deadline.sleepFor(POLL_INTERVAL);
        }
    }

    private NodeChangeView changeNode(String nodeName, String action, String query, boolean dryRun) {
        String path = "/v1/nodes/%s/%s?%s".formatted(Names.checkName("node", nodeName), action, query);
        return retrier.retryRequest(() -> region.sendChange(path, Map.of(), NodeChangeView.class, dryRun));
    }
}
