package dev.custody.api.model;

import dev.custody.model.WitnessStatus;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/status}.
 *
 * @param node the node that answered
 * @param witness as that node sees it
 * @param featureLevel the level in use, which is the highest that all nodes of both regions support
 * @param nodesByVersion by the release that they last ran, which is "unknown" before 0.4.0
 * @param spaceByNode of the storage nodes that are up
 * @param damagedReplicas by node, the groups whose replicas there are marked as damaged; null from a release before 0.5.0
 * @param awaitedNodes the nodes for which an unavailable group waits: those that are down, do not answer or
 *     have lost their copies; empty without a quorum
 * @param failingDiskNodes the nodes that are up, and whose syncs are far slower than their peers'
 * @param keptCopies by node, the groups whose copies there may hold acknowledged writes that the group lacks
 * @param unlistedCopies by node, the groups that it stores although the catalog has forgotten them; null from 0.4.0
 * @param awaitsNodeList whether the groups wait until a {@code region recover} confirms the list of nodes
 * @param replacedBy see {@link RegionView}
 * @param blockedDrains by draining node, why its remaining replicas cannot move, and the next step
 * @param thinnedDeletedGroups the deleted groups whose recovery points have been thinned recently; null from 0.4.0
 * @param groupCountByState keyed by custody state; like {@code groupCountByProtection}, it omits unavailable groups
 */
public record RegionStatus(
        String region,
        String node,
        @Nullable String peerRegion,
        @Nullable String controller,
        EnsembleHealth ensemble,
        WitnessStatus witness,
        int nodeCount,
        int liveNodeCount,
        int featureLevel,
        Map<String, List<String>> nodesByVersion,
        Map<String, NodeSpace> spaceByNode,
        Map<String, Long> maintenanceEndMillisByNode,
        int groupCount,
        int unavailableGroupCount,
        List<MissingReplica> missingReplicas,
        @Nullable Map<String, List<String>> damagedReplicas,
        List<String> awaitedNodes,
        List<String> failingDiskNodes,
        Map<String, List<String>> keptCopies,
        @Nullable Map<String, List<String>> unlistedCopies,
        boolean awaitsNodeList,
        @Nullable UUID replacedBy,
        Map<String, String> blockedDrains,
        @Nullable List<String> thinnedDeletedGroups,
        int splitGroupCount,
        Map<String, Integer> groupCountByStall,
        @Nullable Seeding seeding,
        Map<String, Integer> groupCountByState,
        Map<String, Integer> groupCountByProtection) {
    /**
     * The sending groups that are {@code seeding} or, as after an import into a paused mirror, {@code catching_up}.
     *
     * @param remainingBytes an upper bound of their data that the standby has not confirmed
     * @param remainingSeconds the time that {@code remainingBytes} take at the whole {@code link_rate}, uncompressed
     */
    public record Seeding(int groupCount, long remainingBytes, double remainingSeconds) {}
}
