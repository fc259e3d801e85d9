package dev.custody.api;

import static java.util.Objects.requireNonNullElse;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.Counts;
import dev.custody.api.model.EnsembleHealth;
import dev.custody.api.model.MissingReplica;
import dev.custody.api.model.NodeList;
import dev.custody.api.model.NodeSpace;
import dev.custody.api.model.NodeState;
import dev.custody.api.model.PairRequest;
import dev.custody.api.model.RegionStatus;
import dev.custody.api.model.RegionView;
import dev.custody.config.ProductVersion;
import dev.custody.control.ChangeScope;
import dev.custody.control.Maintenance;
import dev.custody.control.NodeRegistration;
import dev.custody.control.NodeStatus;
import dev.custody.control.Region;
import dev.custody.control.RegionIdentity;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.Snapshot;
import dev.custody.model.Addresses;
import dev.custody.model.CustodyState;
import dev.custody.model.FeatureLevels;
import dev.custody.model.Names;
import dev.custody.model.Placement;
import dev.custody.model.Protection;
import dev.custody.model.RegionPair;
import dev.custody.model.Stall;
import dev.custody.replication.GroupRecovery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The region's identity, pairing, summary and nodes. */
final class RegionRoutes {
    /** One command pairs the regions and sets their witness, and neither step must count as a later change than the other. */
    static final String PAIRING_SUBJECT = "pairing";

    private static final int MAX_REPLACEMENT_COUNT = 1_000;
    static final int MAX_NODE_COUNT = 1024;

    /** An unavailable group delays the list of nodes by this time. */
    private static final Duration REPAIR_QUERY_TIMEOUT = Duration.ofMillis(500);

    private final String nodeName;
    private final boolean encrypted;
    private final Region region;
    private final Maintenance maintenance;
    private final GroupFinder finder;
    private final GroupCalls calls;
    private final NodeMonitor monitor;

    RegionRoutes(
            String nodeName,
            boolean encrypted,
            Region region,
            Maintenance maintenance,
            GroupFinder finder,
            GroupCalls calls,
            NodeMonitor monitor) {
        this.nodeName = nodeName;
        this.encrypted = encrypted;
        this.region = region;
        this.maintenance = maintenance;
        this.finder = finder;
        this.calls = calls;
        this.monitor = monitor;
    }

    List<Route> listRoutes() {
        return List.of(
                Route.createGet("/v1/region", _ -> describeRegion(region.findRegionPair())),
                Route.createChange(
                        "/v1/region/pair",
                        "pair_region",
                        RepeatPolicy.RERUN_IF_LATEST,
                        call -> pairRegion(call.readBody(PairRequest.class), call)),
                Route.createGet("/v1/status", _ -> summarizeRegion()),
                Route.createGet("/v1/nodes", _ -> listNodes()));
    }

    private RegionView describeRegion(@Nullable RegionPair pair) {
        RegionIdentity identity = region.getIdentity();
        RegionIdentity peer = region.findPeerIdentity();
        return new RegionView(
                identity.name(),
                identity.id(),
                identity.linkAddresses(),
                identity.apiAddresses(),
                pair == null ? null : pair.peerRegion(),
                pair == null ? null : pair.issuesOddEpochs(),
                peer == null ? List.of() : peer.apiAddresses(),
                peer == null ? null : peer.id(),
                peer == null ? List.of() : peer.replacedPeerIds(),
                ProductVersion.readVersion(),
                identity.featureLevel(),
                identity.replacedPeerIds(),
                region.isPeerReachable(),
                region.findReplacementId());
    }

    private RegionView pairRegion(PairRequest peer, ApiCall call) {
        call.setRequestSubject(() -> PAIRING_SUBJECT);
        checkPairRequest(peer);
        if (peer.replace()) {
            checkPeerIsLost(peer);
        }
        // Both regions derive the parity from the two names, so they cannot choose the same one.
        boolean issuesOddEpochs = region.getName().compareTo(peer.name()) < 0;
        RegionIdentity storedPeer = region.findPeerIdentity();
        // A repeated pairing keeps the IDs that the link has supplied.
        List<UUID> storedIds = storedPeer != null && storedPeer.id().equals(peer.regionId())
                ? storedPeer.replacedPeerIds()
                : List.of();
        RegionIdentity identity = new RegionIdentity(
                peer.name(),
                peer.regionId(),
                peer.linkAddresses(),
                requireNonNullElse(peer.apiAddresses(), List.of()),
                Stream.concat(
                                storedIds.stream(),
                                requireNonNullElse(peer.replacedRegionIds(), List.<UUID>of()).stream())
                        .distinct()
                        .toList(),
                requireNonNullElse(peer.featureLevel(), FeatureLevels.FIRST));
        return describeRegion(
                peer.replace()
                        ? region.replacePeer(identity, issuesOddEpochs, () -> call.beginChange(ChangeScope.PAIRING))
                        : region.pairWith(identity, issuesOddEpochs, () -> call.beginChange(ChangeScope.PAIRING)));
    }

    /** The peer may have returned while the operator was asked for confirmation. */
    private void checkPeerIsLost(PairRequest replacement) {
        RegionIdentity peer = region.findPeerIdentity();
        if (peer != null
                && !peer.id().equals(replacement.regionId())
                && (region.isPeerReachable()
                        || finder.listGroupsWithDeleted().stream().anyMatch(GroupFinder.FoundGroup::reachesPeer))) {
            throw new ApiException(
                    ApiError.Code.REFUSED,
                    "the present peer of region %s still answers; stop its nodes before replacing it"
                            .formatted(region.getName()));
        }
    }

    private static void checkPairRequest(PairRequest peer) {
        ApiException.validateInput(() -> Names.checkName("region", peer.name()));
        ApiCall.checkPresent("region_id", peer.regionId());
        ApiCall.checkPresent("link_addresses", peer.linkAddresses());
        List<UUID> replacedIds = requireNonNullElse(peer.replacedRegionIds(), List.of());
        if (replacedIds.size() > MAX_REPLACEMENT_COUNT || replacedIds.stream().anyMatch(Objects::isNull)) {
            throw ApiException.createInvalidRequest(
                    "replaced_region_ids: expected up to %d IDs".formatted(MAX_REPLACEMENT_COUNT));
        }
        if (peer.linkAddresses().isEmpty() || peer.linkAddresses().size() > MAX_NODE_COUNT) {
            throw ApiException.createInvalidRequest("link_addresses: expected 1 to " + MAX_NODE_COUNT + " nodes");
        }
        peer.linkAddresses().forEach((node, address) -> {
            ApiException.validateInput(() -> Names.checkName("link_addresses: node", node));
            if (!Addresses.isValidAddress(String.valueOf(address))) {
                throw ApiException.createInvalidRequest(
                        "link_addresses: node %s has address \"%s\", expected HOST:PORT".formatted(node, address));
            }
        });
        List<String> apiAddresses = requireNonNullElse(peer.apiAddresses(), List.of());
        if (apiAddresses.size() > MAX_NODE_COUNT
                || !apiAddresses.stream().map(String::valueOf).allMatch(Addresses::isValidAddress)) {
            throw ApiException.createInvalidRequest(
                    "api_addresses: expected at most " + MAX_NODE_COUNT + " entries of the form HOST:PORT");
        }
    }

    private RegionStatus summarizeRegion() {
        List<GroupFinder.FoundGroup> groupsWithDeleted = finder.listGroupsWithDeleted();
        List<GroupFinder.FoundGroup> groups =
                groupsWithDeleted.stream().filter(group -> !group.isAbsent()).toList();
        List<GroupReply.Status> statuses = groups.stream()
                .map(GroupFinder.FoundGroup::status)
                .filter(Objects::nonNull)
                .toList();
        NodeList nodeList = listNodes();
        RegionPair pair = region.findRegionPair();
        Map<String, NodeSpace> spaceByNode = new TreeMap<>();
        Map<String, Long> maintenanceEndMillisByNode = new TreeMap<>();
        for (NodeList.NodeView node : nodeList.nodes()) {
            if (node.storage() && node.space() != null) {
                spaceByNode.put(node.name(), node.space());
            }
            if (node.maintenanceEndMillis() != null) {
                maintenanceEndMillisByNode.put(node.name(), node.maintenanceEndMillis());
            }
        }
        Maintenance.RecoveryStatus recovery = maintenance.getRecoveryStatus();
        return new RegionStatus(
                region.getName(),
                nodeName,
                pair == null ? null : pair.peerRegion(),
                findControllerName(nodeList.ensemble()),
                nodeList.ensemble(),
                nodeList.witness(),
                nodeList.nodes().size(),
                (int) nodeList.nodes().stream().filter(NodeList.NodeView::live).count(),
                pair == null ? region.getIdentity().featureLevel() : pair.featureLevel(),
                groupNodesByVersion(),
                spaceByNode,
                maintenanceEndMillisByNode,
                groups.size(),
                groups.size() - statuses.size(),
                nodeList.missingReplicas(),
                groupDamagedReplicas(statuses),
                listAwaitedNodes(groups, nodeList),
                nodeList.nodes().stream()
                        .filter(NodeList.NodeView::failingDisk)
                        .map(NodeList.NodeView::name)
                        .toList(),
                listKeptCopies(),
                CallerScope.getGroups().allowsAllGroups() ? recovery.unlistedCopies() : Map.of(),
                recovery.awaitsNodeList(),
                region.findReplacementId(),
                nodeList.ensemble().hasQuorum() && CallerScope.getGroups().allowsAllGroups()
                        ? maintenance.describeBlockedDrains()
                        : Map.of(),
                GroupFinder.listThinnedDeletedNames(groupsWithDeleted),
                (int) statuses.stream()
                        .filter(GroupReply.Status::splitBrainRisk)
                        .count(),
                Counts.countByName(statuses.stream()
                        .map(GroupReply.Status::stall)
                        .filter(Objects::nonNull)
                        .map(Stall::kind)),
                estimateSeeding(statuses),
                Counts.countByName(statuses.stream().map(GroupReply.Status::state)),
                Counts.countByName(statuses.stream().map(GroupReply.Status::protection)));
    }

    private static Map<String, List<String>> groupDamagedReplicas(Collection<GroupReply.Status> statuses) {
        Map<String, List<String>> groupNamesByNode = new TreeMap<>();
        statuses.forEach(status -> status.damagedReplicas()
                .forEach(node -> groupNamesByNode
                        .computeIfAbsent(node, _ -> new ArrayList<>())
                        .add(status.name())));
        return groupNamesByNode;
    }

    private Map<String, List<String>> groupNodesByVersion() {
        return region.listRegistrations().stream()
                .collect(Collectors.groupingBy(
                        node -> requireNonNullElse(node.version(), "unknown"),
                        TreeMap::new,
                        Collectors.mapping(NodeRegistration::name, Collectors.toList())));
    }

    private List<String> listAwaitedNodes(List<GroupFinder.FoundGroup> groups, NodeList nodeList) {
        if (!nodeList.ensemble().hasQuorum()) {
            return List.of();
        }
        List<Placement> placements = groups.stream()
                .filter(group -> group.status() == null)
                .map(GroupFinder.FoundGroup::placement)
                .toList();
        return Stream.concat(
                        listStoppedNodes(placements, region.listNodes()).stream(),
                        maintenance.listStallingNodes(placements).stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** Lists the nodes without a ZooKeeper session for which the unavailable groups of {@code placements} wait. */
    static List<String> listStoppedNodes(List<Placement> placements, List<NodeStatus> nodes) {
        Set<String> liveNames =
                nodes.stream().filter(NodeStatus::live).map(NodeStatus::name).collect(Collectors.toSet());
        List<String> storageNames =
                nodes.stream().filter(NodeStatus::storage).map(NodeStatus::name).toList();
        return placements.stream()
                .flatMap(placement -> GroupRecovery.listAwaitedNodes(placement, storageNames).stream())
                .filter(name -> !liveNames.contains(name))
                .distinct()
                .sorted()
                .toList();
    }

    private Map<String, List<String>> listKeptCopies() {
        Map<String, List<String>> groupNamesByNode = new TreeMap<>();
        for (Placement placement : CallerScope.listPlacements(region)) {
            for (String holderName : placement.recovery().keptTerms().keySet()) {
                groupNamesByNode
                        .computeIfAbsent(holderName, _ -> new ArrayList<>())
                        .add(placement.groupName());
            }
        }
        return groupNamesByNode;
    }

    private static RegionStatus.@Nullable Seeding estimateSeeding(List<GroupReply.Status> statuses) {
        List<GroupReply.Status> seeding = statuses.stream()
                .filter(status -> status.state() != CustodyState.STANDBY)
                .filter(RegionRoutes::isSeedingOrCatchingUp)
                .toList();
        if (seeding.isEmpty()) {
            return null;
        }
        // remainingBytes is 0 until a group's transfer has started.
        long remainingBytes = seeding.stream()
                .mapToLong(status -> status.remainingBytes() > 0
                        ? status.remainingBytes() + status.nextDeltaBytes()
                        : status.divergedDataBytes())
                .sum();
        return new RegionStatus.Seeding(
                seeding.size(),
                remainingBytes,
                (double) remainingBytes / seeding.getFirst().linkBytesPerSecond());
    }

    /** {@code standby_full} hides both states. A restored group has an age even before its first snapshot has crossed. */
    private static boolean isSeedingOrCatchingUp(GroupReply.Status status) {
        if (status.protection() != Protection.STANDBY_FULL) {
            return status.protection() == Protection.SEEDING || status.protection() == Protection.CATCHING_UP;
        }
        return !status.splitBrainRisk()
                && (status.ageSeconds() == null
                        || Snapshot.INITIAL.id().equals(status.forkSnapshot())
                        || (status.rpoMillis() != null && status.ageSeconds() * 1000 > status.rpoMillis()));
    }

    private NodeList listNodes() {
        EnsembleHealth ensemble = monitor.probeEnsemble();
        return new NodeList(
                region.getName(),
                ensemble,
                monitor.getWitnessStatus(),
                region.listNodes().stream()
                        .map(node -> describeNode(node, ensemble))
                        .toList(),
                addRepairs(monitor.listMissingReplicas().stream()
                        .filter(entry -> CallerScope.allowsGroup(entry.group()))
                        .toList()));
    }

    /** Only a running node can be under repair. */
    private List<MissingReplica> addRepairs(List<MissingReplica> entries) {
        Set<String> liveNames = region.listNodes().stream()
                .filter(NodeStatus::live)
                .map(NodeStatus::name)
                .collect(Collectors.toSet());
        Map<String, GroupReply.Repairs> replies = calls.callGroups(
                entries.stream()
                        .filter(entry -> !Collections.disjoint(liveNames, entry.outOfSyncNodes()))
                        .map(MissingReplica::group)
                        .toList(),
                _ -> new GroupRequest.ListRepairs(),
                REPAIR_QUERY_TIMEOUT);
        var noRepairs = new GroupReply.Repairs(List.of());
        return entries.stream()
                .map(entry -> entry.withRepairs(
                        replies.getOrDefault(entry.group(), noRepairs).repairs()))
                .toList();
    }

    private NodeList.NodeView describeNode(NodeStatus node, EnsembleHealth ensemble) {
        NodeState state = ensemble.resolveNodeState(node.name(), node.live(), nodeName);
        return new NodeList.NodeView(
                node.name(),
                node.rack(),
                state,
                state == NodeState.UP,
                node.storage(),
                node.draining(),
                state == NodeState.UP && node.failingDisk(),
                node.maintenanceEndMillis(),
                state == NodeState.UP && node.live()
                        ? new NodeSpace(
                                Math.max(0, node.capacityBytes() - node.availableBytes()), node.availableBytes())
                        : null,
                node.name().equals(findControllerName(ensemble)),
                (encrypted ? "https://" : "http://") + node.apiAddress(),
                (encrypted ? "nbds://" : "nbd://") + node.nbdAddress(),
                node.replicaCount(),
                node.primaryCount());
    }

    private @Nullable String findControllerName(EnsembleHealth ensemble) {
        return ensemble.hasQuorum() ? region.findControllerName() : null;
    }
}
