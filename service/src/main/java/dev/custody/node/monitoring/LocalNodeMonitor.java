package dev.custody.node.monitoring;

import dev.custody.api.NodeMonitor;
import dev.custody.api.model.EnsembleHealth;
import dev.custody.api.model.MissingReplica;
import dev.custody.model.Placement;
import dev.custody.model.WitnessStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers the API's probes and scrapes. */
public final class LocalNodeMonitor implements NodeMonitor {
    /** Far above any pause that overload causes, because a failed health check gets the node killed. */
    private static final Duration MAX_LOOP_DELAY = Duration.ofSeconds(60);

    private final MonitoredNode node;
    private final EnsembleProbe ensembleProbe;
    private volatile boolean started;
    private volatile boolean stopping;
    private volatile @Nullable String quorumWaitReason;

    /** Created by the first scrape, so that it never delays the node's start. */
    private @Nullable NodeMetrics metrics;

    public LocalNodeMonitor(MonitoredNode node) {
        this.node = node;
        ensembleProbe = new EnsembleProbe(node.ensembleAccess());
    }

    public void markStarted() {
        started = true;
    }

    public void markStopping() {
        stopping = true;
    }

    public void setQuorumWaitReason(@Nullable String reason) {
        quorumWaitReason = reason;
    }

    @Override
    public @Nullable String findQuorumWaitReason() {
        return quorumWaitReason;
    }

    @Override
    public boolean hasStarted() {
        return started;
    }

    @Override
    public boolean isHealthy() {
        return node.instruments().findMaxLoopDelay().compareTo(MAX_LOOP_DELAY) < 0;
    }

    @Override
    public boolean isReady() {
        return started
                && !stopping
                && node.region().isConnected()
                && !node.instruments().hasStalledShard()
                && !node.instruments().hasIsolatedShard()
                && !node.instruments().hasHungDisk();
    }

    @Override
    public @Nullable Double findCacheAgeSeconds() {
        return node.region().refreshCaches()
                ? null
                : node.region().getCacheAge().toMillis() / 1000.0;
    }

    @Override
    public EnsembleHealth probeEnsemble() {
        List<EnsembleHealth.Member> members = ensembleProbe.probeMembers();
        return new EnsembleHealth(findCacheAgeSeconds(), members);
    }

    @Override
    public WitnessStatus getWitnessStatus() {
        return node.witness().getStatus();
    }

    @Override
    public List<MissingReplica> listMissingReplicas() {
        var redundancy = Redundancy.fromNodes(node.id(), node.region().listNodes());
        return node.region().listPlacements().stream()
                .filter(redundancy::isMissingReplica)
                .map(redundancy::describeMissingReplica)
                .toList();
    }

    @Override
    public List<MissingReplica> probeMissingReplicas() {
        List<Placement> placements = node.region().listPlacements();
        Redundancy redundancy =
                Redundancy.fromNodes(node.id(), node.region().listNodes()).probeMembers(placements, node.surveyor());
        return placements.stream()
                .filter(redundancy::isMissingReplica)
                .map(redundancy::describeMissingReplica)
                .toList();
    }

    @Override
    public List<String> listRestartBlockers() {
        if (!isReady()) {
            return List.of("node %s is not ready".formatted(node.id().name()));
        }
        List<String> blockers = new ArrayList<>();
        var redundancy = Redundancy.fromNodes(node.id(), node.region().listNodes());
        List<Placement> placements = node.region().listPlacements().stream()
                .filter(redundancy::involvesLocalNode)
                .toList();
        List<Placement> degraded = placements.stream()
                .filter(redundancy.probeMembers(placements, node.surveyor())::isMissingReplica)
                .toList();
        if (!degraded.isEmpty()) {
            blockers.add("%d of this node's groups are missing a replica, such as %s"
                    .formatted(degraded.size(), degraded.getFirst().groupName()));
        }
        if (node.ensembleAccess().localMember() != null) {
            ensembleProbe.probeMembers().stream()
                    .filter(member -> member.state() != EnsembleHealth.MemberState.SERVING)
                    .forEach(member ->
                            blockers.add("ZooKeeper member %s is not in the quorum".formatted(member.name())));
        }
        return blockers;
    }

    /** A node that is cut off from ZooKeeper still reports the groups that it leads, which keep working. */
    @Override
    public synchronized String formatMetrics() {
        if (metrics == null) {
            metrics = new NodeMetrics(node, this::isReady);
        }
        EnsembleHealth ensemble = probeEnsemble();
        return metrics.formatMetrics(
                started
                        ? NodeSample.collectSample(node.id(), ensemble, node.region(), node.groupClient())
                        : NodeSample.createEmpty(node.id(), ensemble));
    }
}
