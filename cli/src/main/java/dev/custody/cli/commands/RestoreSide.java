package dev.custody.cli.commands;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import dev.custody.cli.client.MergedGroup;
import dev.custody.model.CustodyState;
import dev.custody.model.NameLists;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The custody that a restore in place acts on. It can move during the prompt, the backup's copy and the job.
 *
 * @param regionName null if no region is active; one that stores the backup then gets the job, and says why it refuses
 */
record RestoreSide(String groupName, @Nullable String regionName, long epoch) {
    /** Throws if the active side may have been superseded. */
    static RestoreSide chooseSide(ClusterClient cluster, String groupName) {
        Map<String, GroupView.Status> statuses = readStatuses(cluster, groupName);
        Optional<Map.Entry<String, GroupView.Status>> active = statuses.entrySet().stream()
                .filter(side -> side.getValue().state() == CustodyState.ACTIVE)
                .min(Comparator.comparingLong(side -> side.getValue().epoch()));
        if (active.isEmpty()) {
            return new RestoreSide(groupName, null, 0);
        }
        String regionName = active.get().getKey();
        if (cluster.listRegions().size() > 1) {
            String peerName = cluster.getPeerOf(regionName).getRegionName();
            checkNotSuperseded(groupName, regionName, active.get().getValue(), peerName, statuses.get(peerName));
        }
        return new RestoreSide(groupName, regionName, active.get().getValue().epoch());
    }

    /** {@code --region} chooses a side without its peer. It does not override a takeover that the peer does report. */
    static void checkChosenSides(ClusterClient cluster, String regionName, List<String> groupNames) {
        String peerName = cluster.getPeerOf(regionName).getRegionName();
        List<MergedGroup> groups;
        try {
            groups = cluster.queryGroups(GroupSelection.selectNames(groupNames)).groups();
        } catch (ApiException _) {
            // A peer that rejects the request reports no takeover. An error of the chosen region recurs in the restore.
            return;
        }
        List<String> supersededNames = groups.stream()
                .filter(group -> {
                    MergedGroup.Side side = group.regions().get(regionName);
                    MergedGroup.Side peer = group.regions().get(peerName);
                    return side != null
                            && peer != null
                            && peer.state() != CustodyState.STANDBY
                            && peer.epoch() > side.epoch();
                })
                .map(MergedGroup::name)
                .toList();
        if (!supersededNames.isEmpty()) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "nothing was changed: %1$s has taken over %2$s, and a restore in %3$s would pass that takeover. Next: restore with --region %1$s or, to keep the side of %3$s, first run custody takeover GROUPS --region %3$s --force"
                            .formatted(peerName, NameLists.abbreviateNames(supersededNames), regionName));
        }
    }

    /** Returns whether the peer may hold newer custody. A side that has taken over from a silent peer is the one that the operator has chosen. */
    static boolean mayBeSuperseded(GroupView.Status status) {
        GroupView.Peer lastKnownPeer = status.peer();
        if (status.state() == CustodyState.STANDBY || lastKnownPeer == null) {
            return status.state() != CustodyState.STANDBY;
        }
        boolean hasNewestKnownCustody = lastKnownPeer.epoch() < status.epoch()
                && (status.splitBrainRisk() || lastKnownPeer.state() != CustodyState.STANDBY);
        return !hasNewestKnownCustody && (!lastKnownPeer.reachable() || status.splitBrainRisk());
    }

    void checkUnchanged(ClusterClient cluster) {
        if (!equals(chooseSide(cluster, groupName))) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "nothing was restored: the custody of %1$s changed after it was checked. Next: custody group show %1$s, and repeat this command"
                            .formatted(groupName));
        }
    }

    /** Returns {@code order}, which the region refuses at any other epoch. */
    JobRunner.Order restrictOrder(JobRunner.Order order) {
        return regionName == null ? order : order.withConfirmedGroups(Map.of(regionName, Map.of(groupName, epoch)));
    }

    boolean hasPeerTakenOver(ClusterClient cluster) {
        return regionName != null
                && readStatuses(cluster, groupName).entrySet().stream()
                        .anyMatch(side -> !side.getKey().equals(regionName)
                                && side.getValue().state() != CustodyState.STANDBY
                                && side.getValue().epoch() > epoch);
    }

    /** Omits a region that does not answer, or in which the group is absent or deleted. */
    static Map<String, GroupView.Status> readStatuses(ClusterClient cluster, String groupName) {
        Map<String, GroupView.Status> statuses = new LinkedHashMap<>();
        cluster.queryGroups(GroupSelection.selectNames(List.of(groupName)))
                .source()
                .responses()
                .forEach((regionName, list) -> list.groups().stream()
                        .map(GroupView::status)
                        .filter(Objects::nonNull)
                        .forEach(status -> statuses.put(regionName, status)));
        return statuses;
    }

    /** A restore raises the epoch, which would make a superseded side the survivor of the next resync. */
    private static void checkNotSuperseded(
            String groupName,
            String regionName,
            GroupView.Status status,
            String peerName,
            GroupView.@Nullable Status peerStatus) {
        if (peerStatus != null && peerStatus.epoch() > status.epoch()) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "nothing was changed: %s is active in %s at epoch %d, and %s has taken it over at epoch %d. Next: resync it, or restore the newer side with --region"
                            .formatted(groupName, regionName, status.epoch(), peerName, peerStatus.epoch()));
        }
        boolean isPeerHeard = status.peer() != null && status.peer().reachable();
        if (peerStatus == null && !isPeerHeard && mayBeSuperseded(status)) {
            throw new CommandException(
                    ExitCode.INCOMPLETE,
                    "nothing was changed: %s did not answer, and may have taken %s over. Next: repeat this command once it answers, or with --region %s"
                            .formatted(peerName, groupName, regionName));
        }
    }
}
