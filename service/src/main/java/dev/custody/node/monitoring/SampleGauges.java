package dev.custody.node.monitoring;

import static java.util.Objects.requireNonNullElse;

import dev.custody.api.model.EnsembleHealth;
import dev.custody.api.model.NodeState;
import dev.custody.group.rpc.GroupReply.PeerStatus;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.model.CustodyState;
import dev.custody.model.PeerBranchStatus;
import dev.custody.model.Protection;
import dev.custody.model.RecoveryPointStatus;
import dev.custody.model.ServerCondition;
import dev.custody.model.Stall;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** The gauges over groups and nodes. Every label value is a constant, so the series do not grow with the region. */
record SampleGauges(MeterRegistry registry, Supplier<NodeSample> currentSample) {
    private static final double MILLIS_PER_SECOND = 1000;

    /** Each group is reported by its primary alone, so sum these over a region. */
    void registerGroupGauges() {
        Map<String, Long> blockedBytesByGroup = new ConcurrentHashMap<>();
        for (String state : List.of("active", "standby", "released", "drill", "deleted")) {
            registerGauge(
                    "groups",
                    "Groups that this node leads, by custody state unless they are drills or deleted",
                    sample -> sample.countGroupsByStateLabel(state),
                    "state",
                    state);
        }
        for (Stall.Kind kind : Stall.Kind.values()) {
            registerGauge(
                    "stalled.groups",
                    "Groups that this node leads whose commits or transfer make no progress",
                    sample -> sample.countGroups(
                            group -> group.stall() != null && group.stall().kind() == kind),
                    "kind",
                    formatLabel(kind));
        }
        for (RecoveryPointStatus.Condition condition : RecoveryPointStatus.Condition.values()) {
            registerGauge(
                    "recovery.point.groups",
                    "Groups with scheduled recovery points that this node leads, by the condition of those points",
                    sample -> sample.countGroupsByPointCondition(condition),
                    "condition",
                    formatLabel(condition));
        }
        for (Protection protection : Protection.values()) {
            registerGauge(
                    "sending.groups",
                    "Active or released groups that this node leads, by protection",
                    sample -> sample.countGroups(
                            group -> group.state() != CustodyState.STANDBY && group.protection() == protection),
                    "protection",
                    formatLabel(protection));
        }
        registerGauge(
                "sourceless.standby.groups",
                "Standby groups that this node leads whose peer does not answer, or is a standby too",
                sample -> sample.countGroups(group -> group.state() == CustodyState.STANDBY
                        && (group.peer() == null
                                || !group.peer().reachable()
                                || group.peer().state() == CustodyState.STANDBY)));
        for (ServerCondition.State state : ServerCondition.State.values()) {
            registerGauge(
                    "not.running.servers",
                    "Managed servers of the active groups that this node leads that are not confirmed as running",
                    sample -> sample.sumOverGroups(group -> group.serversNotRunning().stream()
                            .filter(server -> server.state() == state)
                            .count()),
                    "state",
                    formatLabel(state));
        }
        registerGauge(
                "split.brain.risk.groups",
                "Groups that this node leads with split_brain_risk set",
                sample -> sample.countGroups(Status::splitBrainRisk));
        registerGauge(
                "rpo.breached.groups",
                "Groups that this node leads whose oldest unmirrored write is older than their RPO",
                sample -> sample.countGroups(SampleGauges::breachesRpo));
        registerGauge(
                "max.age.seconds",
                "The age of the oldest unmirrored write in the groups that this node leads",
                sample -> sample.findMaxOverGroups(group -> requireNonNullElse(group.ageSeconds(), 0.0)));
        registerGauge(
                "max.lag.seconds",
                "The largest lag among the groups that this node leads",
                sample -> sample.findMaxOverGroups(group -> requireNonNullElse(group.lagSeconds(), 0.0)));
        registerGauge(
                "unmirrored.bytes",
                "An upper bound of the changed data that the peer region lacks",
                sample -> sample.sumOverGroups(Status::divergedDataBytes));
        registerGauge(
                "resyncing.groups",
                "Groups that this node leads whose resync is unfinished, whatever their protection",
                sample -> sample.countGroups(SampleGauges::hasUnfinishedResync));
        registerGauge(
                "resync.remaining.bytes",
                "Data that those groups have yet to send",
                sample -> sample.sumOverGroups(group -> computeResyncRemainingBytes(group, blockedBytesByGroup)));
        registerGauge(
                "peer.branch.remaining.bytes",
                "Data of split groups that the peer region lacks",
                sample -> sample.sumOverGroups(readBranch(PeerBranchStatus::remainingBytes)));
        registerGauge(
                "peer.branch.held.bytes",
                "The peer region's data of split groups that this region holds",
                sample -> sample.sumOverGroups(readBranch(PeerBranchStatus::heldBytes)));
        registerGauge(
                "peer.branch.max.age.seconds",
                "The age of the oldest write to a split group that the peer region lacks",
                sample -> sample.findMaxOverGroups(SampleGauges::computeMaxBranchAgeSeconds));
        registerGauge(
                "backups",
                "Backups of the groups that this node leads",
                sample ->
                        sample.statuses().stream().mapToInt(Status::backupCount).sum());
    }

    /** Every ready node reports these for the whole region, so take their maximum. */
    void registerRegionGauges() {
        registerGauge(
                "region.groups",
                "Groups in the region, including drills and deleted groups",
                sample -> sample.placements().size());
        registerGauge(
                "region.missing.replica.groups",
                "Groups in the region with fewer live in-sync copies than replicas",
                NodeSample::countGroupsMissingReplica);
        registerGauge(
                "region.shared.rack.groups",
                "Groups in the region with two replicas in one rack",
                NodeSample::countGroupsSharingRack);
        for (NodeState state : NodeState.values()) {
            registerGauge(
                    "region.nodes",
                    "Nodes in the region",
                    sample -> sample.countNodes(state),
                    "state",
                    formatLabel(state));
        }
        for (EnsembleHealth.MemberState state : EnsembleHealth.MemberState.values()) {
            registerGauge(
                    "region.zookeeper.members",
                    "The region's ZooKeeper members",
                    sample -> sample.ensemble().countMembers(state),
                    "state",
                    formatLabel(state));
        }
        registerGauge(
                "region.cache.age.seconds",
                "The age of this node's copy of the nodes and placements; 0 while it reaches a ZooKeeper quorum",
                sample -> requireNonNullElse(sample.ensemble().cacheAgeSeconds(), 0.0));
    }

    private void registerGauge(String name, String description, ToDoubleFunction<NodeSample> value, String... tags) {
        Gauge.builder("custody." + name, () -> value.applyAsDouble(currentSample.get()))
                .description(description)
                .tags(tags)
                .register(registry);
    }

    private static ToDoubleFunction<Status> readBranch(ToDoubleFunction<PeerBranchStatus> getValue) {
        return group -> group.peerBranch() == null ? 0 : getValue.applyAsDouble(group.peerBranch());
    }

    /** A peer that does not answer may have discarded its branch, and then lacks every write since the fork. */
    private static double computeMaxBranchAgeSeconds(Status group) {
        if (group.peerBranch() != null && group.peerBranch().ageSeconds() != null) {
            return group.peerBranch().ageSeconds();
        }
        return group.protection() == Protection.SPLIT ? requireNonNullElse(group.ageSeconds(), 0.0) : 0;
    }

    /** The survivor reports a resync. The other side does too while the survivor is silent, which may be lost or unaware of it. */
    private static boolean hasUnfinishedResync(Status group) {
        PeerStatus peer = group.peer();
        boolean isSender = group.state() != CustodyState.STANDBY;
        return peer != null && peer.isResyncing() && (isSender || !peer.reachable());
    }

    /**
     * A blocked resync has no delta, and all its changes bound what remains. That estimate falls when overwritten blocks are merged,
     * which is no progress, so {@code blockedBytesByGroup} keeps its maximum.
     */
    private static double computeResyncRemainingBytes(Status group, Map<String, Long> blockedBytesByGroup) {
        boolean isSending = group.state() != CustodyState.STANDBY && hasUnfinishedResync(group);
        if (isSending && group.remainingBytes() == 0 && group.protection() != Protection.RESYNCING) {
            return blockedBytesByGroup.merge(group.name(), group.divergedDataBytes(), Math::max);
        }
        blockedBytesByGroup.remove(group.name());
        return isSending ? group.remainingBytes() : 0;
    }

    /** Unmirrored writes of unknown age count as older than the RPO. */
    private static boolean breachesRpo(Status group) {
        if (group.ageSeconds() == null) {
            return group.protection() == Protection.NO_COMMON_SNAPSHOT
                    || (group.forkSnapshot() != null && group.divergedBytes() > 0);
        }
        return group.rpoMillis() != null && group.ageSeconds() * MILLIS_PER_SECOND > group.rpoMillis();
    }

    static String formatLabel(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
