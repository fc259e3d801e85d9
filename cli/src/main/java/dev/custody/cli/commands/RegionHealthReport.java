package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatBytes;
import static dev.custody.cli.commands.Formats.formatCount;
import static dev.custody.cli.commands.Formats.formatDuration;
import static dev.custody.cli.commands.Formats.formatEnum;
import static dev.custody.cli.commands.Formats.formatList;
import static java.util.Objects.requireNonNullElse;

import dev.custody.api.model.EnsembleHealth;
import dev.custody.api.model.EnsembleHealth.MemberState;
import dev.custody.api.model.MissingReplica;
import dev.custody.api.model.RegionStatus;
import dev.custody.model.NameLists;
import dev.custody.model.RepairProgress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The lines on a region's space, ZooKeeper ensemble, missing replicas, stalled groups and seeding. Each is empty if there is nothing to report. */
final class RegionHealthReport {
    private static final int MAX_NAMED_GROUP_COUNT = 20;

    private RegionHealthReport() {}

    static String formatServingCount(EnsembleHealth ensemble) {
        return "%d/%d%s"
                .formatted(
                        ensemble.countMembers(MemberState.SERVING),
                        ensemble.members().size(),
                        ensemble.hasQuorum() ? "" : ", no quorum");
    }

    static String formatEnsemble(String regionName, EnsembleHealth ensemble) {
        List<String> problems = ensemble.members().stream()
                .filter(member -> member.state() != MemberState.SERVING)
                .map(member -> member.name() + " is " + formatEnum(member.state()))
                .toList();
        if (problems.isEmpty()) {
            return "";
        }
        int spareCount =
                ensemble.countMembers(MemberState.SERVING) - (ensemble.members().size() / 2 + 1);
        String consequence = spareCount < 0
                ? "without a quorum, no job runs and no group replaces a failed node"
                : spareCount == 0 ? "one more failure ends the quorum" : "the quorum survives one more failure";
        return "ZooKeeper in %s: %s; %s.%n".formatted(regionName, formatList(problems), consequence);
    }

    /** Returns one line for each number of remaining copies, the lowest first. */
    static String formatMissingReplicas(String regionName, List<MissingReplica> missingReplicas) {
        var text = new StringBuilder();
        missingReplicas.stream()
                .collect(Collectors.groupingBy(MissingReplica::inSyncCount, TreeMap::new, Collectors.toList()))
                .forEach((inSyncCount, groups) ->
                        text.append("Missing replicas in %s: %s with %d of 3 copies in sync (%s). Not in sync: %s.%n"
                                .formatted(
                                        regionName,
                                        formatCount(groups.size(), "group"),
                                        inSyncCount,
                                        NameLists.abbreviateNames(
                                                groups.stream()
                                                        .map(MissingReplica::group)
                                                        .toList(),
                                                MAX_NAMED_GROUP_COUNT),
                                        NameLists.abbreviateNames(groups.stream()
                                                .flatMap(group -> group.outOfSyncNodes().stream())
                                                .distinct()
                                                .sorted()
                                                .toList()))));
        return text
                + formatGroupsWithoutSpace(regionName, missingReplicas)
                + formatHoldersOfLostBlocks(regionName, missingReplicas)
                + RepairTable.formatRegion(regionName, missingReplicas);
    }

    private static String formatGroupsWithoutSpace(String regionName, List<MissingReplica> missingReplicas) {
        List<MissingReplica> groups = missingReplicas.stream()
                .filter(group -> group.inSyncCount() < 2 && !group.repairs().isEmpty())
                .filter(group -> group.repairs().stream()
                        .allMatch(repair -> repair.phase() == RepairProgress.Phase.WAITING_FOR_SPACE))
                .toList();
        if (groups.isEmpty()) {
            return "";
        }
        return "These groups of %s accept no write until a second copy fits: %s. If this lasts, free space on %s, or add a storage node.%n"
                .formatted(
                        regionName,
                        NameLists.abbreviateNames(
                                groups.stream().map(MissingReplica::group).toList(), MAX_NAMED_GROUP_COUNT),
                        NameLists.abbreviateNames(groups.stream()
                                .flatMap(group -> group.repairs().stream())
                                .map(RepairProgress::node)
                                .distinct()
                                .sorted()
                                .toList()));
    }

    private static String formatHoldersOfLostBlocks(String regionName, List<MissingReplica> missingReplicas) {
        Map<String, List<String>> groupNamesByNode = new TreeMap<>();
        missingReplicas.forEach(group -> group.repairs().stream()
                .filter(RepairProgress::mayHoldLostBlock)
                .forEach(repair -> groupNamesByNode
                        .computeIfAbsent(repair.node(), _ -> new ArrayList<>())
                        .add(group.group())));
        var text = new StringBuilder();
        groupNamesByNode.forEach((nodeName, groupNames) -> text.append(
                ("Node %2$s may have the only intact copy of a block, so it does not rebuild: %3$s. Check its disk.%n"
                                + "  To give that block up, replace the disk or run: custody node drain %2$s --region %1$s%n")
                        .formatted(
                                regionName, nodeName, NameLists.abbreviateNames(groupNames, MAX_NAMED_GROUP_COUNT))));
        return text.toString();
    }

    private static String formatSpace(RegionStatus status) {
        List<String> nodes = status.spaceByNode().entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> entry.getValue().freeBytes()))
                .map(entry -> "%s %s / %s"
                        .formatted(
                                entry.getKey(),
                                formatBytes(entry.getValue().usedBytes()),
                                formatBytes(entry.getValue().freeBytes())))
                .toList();
        return nodes.isEmpty()
                ? ""
                : "Used / free in %s, fullest first: %s.%n"
                        .formatted(status.region(), NameLists.abbreviateNames(nodes));
    }

    static String formatRegion(RegionStatus status) {
        var text = new StringBuilder(formatSpace(status));
        text.append(formatEnsemble(status.region(), status.ensemble()));
        status.maintenanceEndMillisByNode()
                .forEach((nodeName, endMillis) -> text.append(
                        "Node %s is in maintenance until %s.%n".formatted(nodeName, Formats.formatTime(endMillis))));
        text.append(formatMissingReplicas(status.region(), status.missingReplicas()));
        Objects.requireNonNullElse(status.damagedReplicas(), Map.<String, List<String>>of())
                .forEach((nodeName, groupNames) -> text.append(
                        "Node %s has damaged replicas of: %s. Each range is repaired once another replica can read it. If this lasts, check the node's disk and log. A node that may have the intact data is awaited until it returns. To give that data up, start the node with an empty disk, or stop it and run `custody node remove`.%n"
                                .formatted(nodeName, NameLists.abbreviateNames(groupNames, MAX_NAMED_GROUP_COUNT))));
        if (!status.awaitedNodes().isEmpty()) {
            text.append(
                    ("Unavailable groups in %s wait for %s. Start those nodes or, if they or their disks are lost, run:%n"
                                    + "  custody group recover --all --region %1$s --lost %2$s%n"
                                    + "Add any node that has lost its disk to --lost. If a named node is up, check its disk, its network and its log.%n")
                            .formatted(status.region(), String.join(",", status.awaitedNodes())));
        }
        if (status.nodesByVersion().size() > 1) {
            text.append("The nodes of %s run different releases. New features wait until all are upgraded or removed:%n"
                    .formatted(status.region()));
            status.nodesByVersion()
                    .forEach((version, nodeNames) ->
                            text.append("  %s: %s%n".formatted(version, formatList(nodeNames))));
        }
        status.keptCopies()
                .forEach((nodeName, groupNames) -> text.append(
                        ("Node %2$s keeps copies that may hold acknowledged writes which these groups lack: %3$s%n"
                                        + "  To give a copy up: custody group recover GROUP --region %1$s --lost %2$s --accept-data-loss%n"
                                        + "  To continue from it instead, name the group's other replicas in --lost.%n")
                                .formatted(status.region(), nodeName, String.join(", ", groupNames))));
        text.append(formatRollback(status));
        status.failingDiskNodes()
                .forEach(nodeName -> text.append(
                        "Node %2$s has a failing disk. To move its replicas: custody node drain %2$s --region %1$s%n"
                                .formatted(status.region(), nodeName)));
        status.blockedDrains()
                .forEach((nodeName, blockage) ->
                        text.append("The drain of node %s waits: %s.%n".formatted(nodeName, blockage)));
        List<String> thinnedNames = requireNonNullElse(status.thinnedDeletedGroups(), List.of());
        if (!thinnedNames.isEmpty()) {
            text.append(
                    "Recovery points of deleted groups are missing in %s (thinned); custody backup list has those that remain: %s%n"
                            .formatted(status.region(), NameLists.abbreviateNames(thinnedNames)));
        }
        status.groupCountByStall()
                .forEach((kind, groupCount) -> text.append("Stalled in %s: the %s of %s. See: custody group list%n"
                        .formatted(status.region(), kind + "s", formatCount(groupCount, "group"))));
        RegionStatus.Seeding seeding = status.seeding();
        if (seeding != null && seeding.remainingBytes() > 0) {
            text.append("Seeding or catching up from %s: %s, %s left, about %s at the full link_rate.%n"
                    .formatted(
                            status.region(),
                            formatCount(seeding.groupCount(), "group"),
                            formatBytes(seeding.remainingBytes()),
                            formatDuration(seeding.remainingSeconds())));
        }
        return text.toString();
    }

    private static String formatRollback(RegionStatus status) {
        var text = new StringBuilder();
        requireNonNullElse(status.unlistedCopies(), Map.<String, List<String>>of())
                .forEach((nodeName, groupNames) ->
                        text.append(("Node %2$s stores groups that the catalog of %1$s has forgotten: %3$s%n"
                                        + "  To use them: custody group recover GROUP --region %1$s --accept-data-loss%n")
                                .formatted(status.region(), nodeName, String.join(", ", groupNames))));
        if (status.awaitsNodeList()) {
            text.append("The groups of %s wait until you confirm its nodes: custody region recover --region %1$s%n"
                    .formatted(status.region()));
        }
        if (status.replacedBy() != null) {
            text.append(
                    "These nodes are the former region %s, which its peer has replaced with region_id=%s. They refuse custody commands.%n"
                            .formatted(status.region(), status.replacedBy()));
        }
        return text.toString();
    }
}
