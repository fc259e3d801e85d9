package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatEnum;

import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.GroupCondition;
import dev.custody.cli.client.GroupWaiter;
import dev.custody.cli.client.MergedGroup;
import dev.custody.model.NameLists;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "wait", description = "Wait until each group has been protected, mirrored or split.")
final class GroupWaitCommand extends ClusterCommand {
    @Mixin
    private SelectionOptions selectionOptions;

    @Option(
            names = "--for",
            required = true,
            paramLabel = "STATE",
            description = "protected, mirrored (protected with no lag) or split.")
    private GroupCondition condition;

    @Option(names = "--timeout", paramLabel = "DURATION", defaultValue = "10m", description = "Default: 10m.")
    private Duration timeout;

    @Override
    Duration findTimeout() {
        return timeout;
    }

    /** A named group's sending side knows its state. */
    @Override
    boolean checksSilentRegions() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        ProgressPrinter progress = new ProgressPrinter(output);
        GroupWaiter waiter = new GroupWaiter(cluster, getDeadline(), output::printWarning);
        List<MergedGroup> groups = waiter.awaitGroups(
                selectionOptions.requireSelection(),
                condition::isMetBy,
                current -> progress.printProgress(GroupTable.formatSummary(current)));
        output.printResult(Map.of("groups", groups), () -> GroupTable.formatSummary(groups));
        waiter.listUnaskedRegionNames()
                .forEach(regionName ->
                        reportSilence("the selection leaves out the groups that match only in region " + regionName));
        List<String> deletedNames = groups.stream()
                .filter(MergedGroup::hasBeenDeleted)
                .map(MergedGroup::name)
                .toList();
        if (!deletedNames.isEmpty()) {
            throw new CommandException("deleted during the wait: " + NameLists.abbreviateNames(deletedNames));
        }
        List<String> pendingNames = groups.stream()
                .filter(group -> !condition.isMetBy(group))
                .map(MergedGroup::name)
                .toList();
        if (!pendingNames.isEmpty()) {
            throw new CommandException(
                    ExitCode.INCOMPLETE,
                    "timeout; not %s: %s".formatted(formatEnum(condition), NameLists.abbreviateNames(pendingNames)));
        }
        return ExitCode.DONE;
    }
}
