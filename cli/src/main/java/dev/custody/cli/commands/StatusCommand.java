package dev.custody.cli.commands;

import static dev.custody.api.model.Counts.countByName;
import static dev.custody.cli.commands.Formats.formatCounts;

import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.RegionStatus;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MergedGroup;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.Protection;
import dev.custody.model.WitnessStatus;
import dev.custody.model.WriteRestriction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

@Command(name = "status", description = "Summarize both regions and the protection of their groups.")
final class StatusCommand extends ClusterCommand {
    record Document(
            Map<String, @Nullable RegionStatus> regions,
            int groupCount,
            Map<String, Integer> groupCountByProtection,
            List<ServerProblem> serversNotRunning,
            List<String> heldGroups,
            List<String> pacedGroups,
            List<String> isolatedGroups,
            Map<String, List<String>> suspendedGroups,
            Map<String, Double> takeoverLossSeconds,
            List<String> groupsWithStaleClients,
            Map<String, List<String>> groupsLackingPoints,
            List<SplitSummary> splitSides,
            Map<String, @Nullable Long> storedBytes) {}

    @Override
    boolean acceptsPartialAnswers() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        RegionResponses<RegionStatus> statuses = reportFailures(cluster.queryRegions(ApiClient::getStatus));
        ClusterClient.GroupListing listing =
                cluster.restrictToAnsweredRegions(statuses).queryGroups(GroupSelection.ALL);
        GroupTable.reportUnavailableGroups(output, reportFailures(listing.source()));
        List<MergedGroup> groups = listing.groups();
        RegionResponses<GroupList> drills =
                cluster.restrictToAnsweredRegions(listing.source()).queryRegions(ApiClient::listDrills);
        drills.failures().values().forEach(output::printWarning);
        List<String> staleNames =
                ClientEntryReport.listStaleGroupNames(groups, drills.responses().values());
        List<ServerProblem> serverProblems = ServerProblem.listProblems(groups);
        List<SplitSummary> splitSides = SplitSummary.summarizeRegions(cluster.listRegionNames(), groups);
        Map<String, @Nullable Long> storedBytes = sumStoredBytes(cluster.listRegionNames(), listing);
        output.printResult(
                new Document(
                        statuses.mapAllRegions(),
                        groups.size(),
                        countByName(groups.stream().map(MergedGroup::protection)),
                        serverProblems,
                        WriteRestrictionReport.listNames(groups, WriteRestriction.HELD),
                        WriteRestrictionReport.listNames(groups, WriteRestriction.PACED),
                        WriteRestrictionReport.listNames(groups, WriteRestriction.ISOLATED),
                        WriteRestrictionReport.mapSuspendedNames(groups),
                        TakeoverLossReport.mapLossSeconds(groups),
                        staleNames,
                        RecoveryPointReport.mapDegradedNames(groups),
                        splitSides,
                        storedBytes),
                () -> "%s%n%s%n%s"
                        .formatted(
                                formatRegions(statuses, storedBytes),
                                GroupTable.formatSummary(groups)
                                        + splitSides.stream()
                                                .map(SplitSummary::formatLine)
                                                .collect(Collectors.joining())
                                        + WriteRestrictionReport.formatSuspensions(groups)
                                        + WriteRestrictionReport.formatLines(groups)
                                        + TakeoverLossReport.formatLines(groups)
                                        + ClientEntryReport.formatSummary(staleNames)
                                        + RecoveryPointReport.formatLines(groups)
                                        + ServerProblem.formatProblems(serverProblems),
                                suggestNextStep(statuses, groups)));
        return ExitCode.DONE;
    }

    /** Counts one replica of each group, by region. The sum is null unless all the region's groups have answered. */
    private static Map<String, @Nullable Long> sumStoredBytes(
            List<String> regionNames, ClusterClient.GroupListing listing) {
        Map<String, @Nullable Long> storedBytes = new LinkedHashMap<>();
        for (String regionName : regionNames) {
            GroupList list = listing.source().responses().get(regionName);
            boolean isComplete = list != null && list.groups().stream().allMatch(group -> group.status() != null);
            long byteCount = listing.groups().stream()
                    .map(group -> group.regions().get(regionName))
                    .mapToLong(side -> side == null ? 0 : side.storedBytes())
                    .sum();
            storedBytes.put(regionName, isComplete ? byteCount : null);
        }
        return storedBytes;
    }

    private static String formatRegions(
            RegionResponses<RegionStatus> statuses, Map<String, @Nullable Long> storedBytes) {
        Table table = new Table(
                "REGION",
                "NODES UP",
                "ZOOKEEPER",
                "CONTROLLER",
                "PEER",
                "GROUPS",
                "FLAGGED",
                "UNAVAILABLE",
                "STORED",
                "FEATURE LEVEL");
        statuses.mapAllRegions().forEach((regionName, status) -> {
            if (status == null) {
                table.addRow(regionName, "no answer");
            } else {
                Long byteCount = storedBytes.get(regionName);
                table.addRow(
                        regionName,
                        status.liveNodeCount() + "/" + status.nodeCount(),
                        RegionHealthReport.formatServingCount(status.ensemble()),
                        status.controller(),
                        status.peerRegion(),
                        formatCounts(status.groupCountByState()),
                        status.splitGroupCount(),
                        status.unavailableGroupCount(),
                        byteCount == null ? "unknown" : Formats.formatBytes(byteCount),
                        status.featureLevel());
            }
        });
        Map<String, WitnessStatus> witnessStatuses = new LinkedHashMap<>();
        statuses.responses()
                .forEach((regionName, status) -> witnessStatuses.put(
                        regionName, Objects.requireNonNullElse(status.witness(), WitnessStatus.NONE)));
        return table.formatRows()
                + WitnessReport.formatLines(witnessStatuses)
                + statuses.responses().values().stream()
                        .map(RegionHealthReport::formatRegion)
                        .collect(Collectors.joining());
    }

    private static String suggestNextStep(RegionResponses<RegionStatus> statuses, List<MergedGroup> groups) {
        if (statuses.responses().values().stream().anyMatch(status -> status.peerRegion() == null)) {
            return "The regions are not paired. Run: custody region pair";
        }
        return groups.stream().anyMatch(group -> group.protection() == Protection.SPLIT)
                ? "To compare the sides: custody resync plan --split --keep REGION -o plan.csv\n"
                        + "To end the split:     custody resync apply plan.csv"
                : "";
    }
}
