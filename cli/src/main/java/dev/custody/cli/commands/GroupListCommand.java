package dev.custody.cli.commands;

import dev.custody.api.model.GroupSelection;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MergedGroup;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "list", description = "List groups with their protection and both regions' custody.")
final class GroupListCommand extends ClusterCommand {
    @Mixin
    private SelectionOptions selectionOptions;

    @Mixin
    private RegionFilter regionFilter;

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
        List<MergedGroup> groups = listing.groups();
        output.printResult(
                Map.of("groups", groups),
                () -> (groups.isEmpty() ? "" : GroupTable.formatRows(regions.listRegionNames(), groups))
                        + GroupTable.formatSummary(groups)
                        + WriteRestrictionReport.formatLines(groups));
        return ExitCode.DONE;
    }
}
