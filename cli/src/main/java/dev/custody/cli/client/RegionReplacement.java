package dev.custody.cli.client;

import static java.util.Objects.requireNonNullElse;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.PairRequest;
import dev.custody.api.model.RegionView;
import dev.custody.model.CustodyState;
import dev.custody.model.NameLists;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The adoption of an empty region in place of a lost one.
 *
 * @param inactiveGroups those for which the survivor does not hold custody, or did not answer, unless the replacement may hold it
 */
public record RegionReplacement(RegionView survivor, RegionView replacement, List<String> inactiveGroups) {
    /**
     * Returns null unless exactly one region has a peer other than the configured one. The replacement is unpaired, and so
     * holds no group, or is already paired with the survivor, whose region recovery has restored an earlier pairing.
     */
    public static @Nullable RegionReplacement planReplacement(ClusterClient cluster) {
        List<RegionView> views = cluster.describeRegions();
        boolean firstSurvives = hasOtherPeer(views.getFirst(), views.getLast());
        if (firstSurvives == hasOtherPeer(views.getLast(), views.getFirst())) {
            return null;
        }
        RegionView survivor = firstSurvives ? views.getFirst() : views.getLast();
        RegionView replacement = firstSurvives ? views.getLast() : views.getFirst();
        checkSuccession(survivor, replacement);
        List<GroupView> groups = cluster.getRegion(survivor.name())
                .queryGroups(GroupSelection.ALL)
                .groups();
        if (survivor.peerReachable() || groups.stream().anyMatch(RegionReplacement::reachesPeer)) {
            throw new ApiException(
                    ApiError.Code.REFUSED,
                    "the present peer of region %s still answers; stop its nodes before replacing it"
                            .formatted(survivor.name()));
        }
        Set<String> heldNames = replacement.peerRegion() == null
                ? Set.of()
                : cluster.getRegion(replacement.name()).queryGroups(GroupSelection.ALL).groups().stream()
                        .filter(group ->
                                group.status() == null || group.status().state() != CustodyState.STANDBY)
                        .map(GroupView::name)
                        .collect(Collectors.toSet());
        List<String> inactiveGroups = groups.stream()
                .filter(group -> group.status() == null || group.status().state() == CustodyState.STANDBY)
                .map(GroupView::name)
                .filter(name -> !heldNames.contains(name))
                .toList();
        return new RegionReplacement(survivor, replacement, inactiveGroups);
    }

    /** Says what could be lost. */
    public String describeRisk() {
        String risk =
                "%s will never again accept the previous region %s: whatever exists only there, backups included, is given up."
                        .formatted(survivor.name(), replacement.name());
        if (inactiveGroups.isEmpty()) {
            return risk;
        }
        return risk
                + " %s is standby for %s, and lacks the writes made after their last snapshots. They are mirrored again after: custody takeover GROUPS --region %s"
                        .formatted(survivor.name(), NameLists.abbreviateNames(inactiveGroups), survivor.name());
    }

    /** The survivor goes first, so that a repeat after a failure halfway still finds one unpaired region. */
    public void replacePeer(ClusterClient cluster) {
        cluster.getRegion(survivor.name())
                .pairRegion(new PairRequest(
                        replacement.name(),
                        replacement.regionId(),
                        replacement.linkAddresses(),
                        replacement.apiAddresses(),
                        replacement.featureLevel(),
                        true,
                        null));
    }

    /** A region that has been replaced is still paired with the survivor too, and release 0.2.0 left no record of it there. */
    private static void checkSuccession(RegionView survivor, RegionView replacement) {
        List<UUID> predecessorIds = requireNonNullElse(replacement.predecessorIds(), List.of());
        if (replacement.peerRegion() != null
                && predecessorIds.stream().noneMatch(id -> id.equals(survivor.peerRegionId()))) {
            throw new ApiException(
                    ApiError.Code.REFUSED,
                    "region %s (id=%s) is not empty, and has no record of replacing the present peer of region %s (id=%s), so it may have been replaced itself; list the present peer's nodes, or empty ones, in the client configuration"
                            .formatted(
                                    replacement.name(),
                                    replacement.regionId(),
                                    survivor.name(),
                                    survivor.peerRegionId()));
        }
    }

    /** A repeat after a failure halfway finds the survivor paired with a region that is still unpaired. */
    private static boolean hasOtherPeer(RegionView region, RegionView configuredPeer) {
        return region.peerRegion() != null
                && (configuredPeer.peerRegion() == null
                        || !configuredPeer.regionId().equals(region.peerRegionId()));
    }

    private static boolean reachesPeer(GroupView group) {
        GroupView.Peer peer = group.status() == null ? null : group.status().peer();
        return peer != null && peer.reachable();
    }
}
