package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatBytes;

import dev.custody.api.model.GroupDiff;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RegionResponses;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "diff", description = "Show what each region wrote since the fork, and how much of it differs.")
final class GroupDiffCommand extends ClusterCommand {
    record Document(String group, Map<String, @Nullable GroupDiff> regions) {}

    @Mixin
    private GroupReference groupReference;

    @Override
    boolean acceptsPartialAnswers() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        RegionResponses<GroupDiff> diffs;
        try {
            diffs = reportFailures(groupReference.findInRegions(cluster, ApiClient::findDiff));
        } catch (ApiException exception) {
            throw CommandException.convertRefusal(exception);
        }
        diffs.responses().values().stream()
                .filter(diff -> diff.forkSnapshot() == null)
                .forEach(diff -> output.printWarning(
                        "region %s retains no common snapshot, so nothing was compared".formatted(diff.region())));
        output.printResult(
                new Document(groupReference.name, diffs.mapAllRegions()),
                () -> formatRows(diffs.responses().values()));
        return ExitCode.DONE;
    }

    private static String formatRows(Collection<GroupDiff> diffs) {
        Table table = new Table("REGION", "DISK", "DIVERGED", "DIFFERING", "FORK");
        for (GroupDiff diff : diffs) {
            diff.disks()
                    .forEach(disk -> table.addRow(
                            diff.region(),
                            disk.name(),
                            formatBytes(disk.divergedBytes()),
                            formatBytes(disk.differingBytes())));
            boolean compared = diff.forkSnapshot() != null;
            table.addRow(
                    diff.region(),
                    "(total)",
                    compared ? formatBytes(diff.divergedBytes()) : null,
                    compared ? formatBytes(diff.differingBytes()) : null,
                    diff.forkSnapshot());
        }
        return table.formatRows();
    }
}
