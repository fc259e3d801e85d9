package dev.custody.cli.commands;

import dev.custody.api.model.GroupSelection;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MergedGroup;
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
        Predicate<String> isSelected = selection.all()
                ? _ -> true
                : regions.selectGroups(selection).groups().stream()
                        .map(MergedGroup::name)
                        .collect(Collectors.toSet())::contains;
        AttachmentReport report = AttachmentReport.mergeLists(
                reportFailures(regions.queryRegions(region -> region.listAttachments(null))), isSelected);
        output.printResult(report, report::formatText);
        return ExitCode.DONE;
    }
}
