package dev.custody.cli.commands;

import dev.custody.api.model.AttachmentList;
import dev.custody.api.model.GroupSelection;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MergedGroup;
import dev.custody.cli.client.RegionResponses;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "list", description = "List the connected NBD clients, by region, group and disk.")
final class AttachmentListCommand extends ClusterCommand {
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
        GroupSelection selection = selectionOptions.findSelection().orElse(GroupSelection.ALL);
        RegionResponses<AttachmentList> lists =
                reportFailures(regions.queryRegions(region -> region.listAttachments(null)));
        List<MergedGroup> groups = (selection.all()
                        ? regions.restrictToAnsweredRegions(lists).queryGroups(selection)
                        : regions.selectGroups(selection))
                .groups();
        Predicate<String> isSelected = selection.all()
                ? _ -> true
                : groups.stream().map(MergedGroup::name).collect(Collectors.toSet())::contains;
        AttachmentReport report = AttachmentReport.mergeLists(lists, isSelected, groups);
        output.printResult(report, report::formatText);
        return ExitCode.DONE;
    }
}
