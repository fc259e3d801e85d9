package dev.custody.cli.commands;

import dev.custody.api.model.GroupSelection;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MergedGroup;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "list", description = "List groups with their protection and both regions' custody.")
final class GroupListCommand extends ClusterCommand {
    enum SortKey {
        NAME,
        IOPS,
        BANDWIDTH,
        LATENCY,
        SPACE
    }

    @Mixin
    private SelectionOptions selectionOptions;

    @Mixin
    private RegionFilter regionFilter;

    @Option(
            names = "--sort",
            paramLabel = "KEY",
            description = "Order by name (default), or by iops, bandwidth, latency or space with the highest first.")
    private SortKey sortKey = SortKey.NAME;

    @Override
    boolean acceptsPartialAnswers() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        ClusterClient regions = regionFilter.restrictClient(cluster);
        ClusterClient.GroupListing listing = selectionOptions
                .findSelection()
                .map(regions::selectGroups)
                .orElseGet(() -> regions.queryGroups(GroupSelection.ALL));
        GroupTable.reportUnavailableGroups(output, reportFailures(listing.source()));
        List<MergedGroup> groups =
                listing.groups().stream().sorted(createComparator()).toList();
        output.printResult(
                Map.of("groups", groups),
                () -> (groups.isEmpty() ? "" : GroupTable.formatRows(regions.listRegionNames(), groups))
                        + GroupTable.formatSummary(groups)
                        + WriteRestrictionReport.formatLines(groups));
        return ExitCode.DONE;
    }

    private Comparator<MergedGroup> createComparator() {
        return switch (sortKey) {
            case NAME -> Comparator.comparing(MergedGroup::name);
            case IOPS -> Comparator.comparingDouble(group -> -group.sumRates().requestsPerSecond());
            case LATENCY ->
                Comparator.comparingDouble(group -> -group.sumRates().latencySeconds());
            case SPACE -> Comparator.comparingLong(group -> -group.findMaxStoredBytes());
            case BANDWIDTH ->
                Comparator.comparingLong(group -> -group.sumRates().bytesPerSecond());
        };
    }
}
