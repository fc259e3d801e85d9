package dev.custody.cli.commands;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.ServerList;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MergedGroup;
import dev.custody.cli.client.RegionResponses;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "list", description = "List the servers of active groups, with their hosts and states.")
final class ServerListCommand extends ClusterCommand {
    @Mixin
    private SelectionOptions selectionOptions;

    @Mixin
    private RegionFilter regionFilter;

    @Option(names = "--host", paramLabel = "NODE", description = "Only the managed servers of this node.")
    private @Nullable String hostName;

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
        RegionResponses<ServerList> lists = reportFailures(regions.queryRegions(region -> region.listServers(null)));
        var report = new ServerReport(
                lists.responses().values().stream()
                        .map(list -> filterList(list, isSelected))
                        .toList(),
                List.copyOf(lists.failures().keySet()));
        report.regions()
                .forEach(list -> list.unavailableGroups()
                        .forEach(name ->
                                reportSilence("group %s did not answer in region %s".formatted(name, list.region()))));
        output.printResult(report, report::formatText);
        return ExitCode.DONE;
    }

    private ServerList filterList(ServerList list, Predicate<String> isSelectedGroup) {
        return new ServerList(
                list.region(),
                list.servers().stream()
                        .filter(server -> isSelectedGroup.test(server.group())
                                && (hostName == null || hostName.equals(server.host())))
                        .toList(),
                list.unavailableGroups().stream().filter(isSelectedGroup).toList());
    }
}
