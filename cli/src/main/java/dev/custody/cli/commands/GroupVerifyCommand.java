package dev.custody.cli.commands;

import static dev.custody.model.Units.formatBytes;

import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.GroupVerifier;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "verify", description = "Compare both regions' data at one snapshot, while servers keep writing.")
final class GroupVerifyCommand extends ClusterCommand {
    @Mixin
    private SelectionOptions selectionOptions;

    @Override
    int runCommand(ClusterClient cluster) {
        List<GroupVerifier.Result> results = cluster.selectGroups(selectionOptions.requireSelection()).groups().stream()
                .map(group -> GroupVerifier.verifyGroup(cluster, group.name()))
                .toList();
        output.printResult(
                Map.of("groups", results),
                () -> results.stream().map(GroupVerifyCommand::formatResult).collect(Collectors.joining("\n")));
        return results.stream().allMatch(result -> result.differingRanges().isEmpty()) ? ExitCode.DONE : ExitCode.ERROR;
    }

    private static String formatResult(GroupVerifier.Result result) {
        if (result.differingRanges().isEmpty()) {
            return "%s: identical at snapshot %s (%s of data)"
                    .formatted(result.group(), result.snapshot(), formatBytes(result.equalDataBytes()));
        }
        String ranges = result.differingRanges().stream()
                .map(range -> "  %s: %d bytes at offset %d%n"
                        .formatted(range.disk(), range.lengthBytes(), range.offsetBytes()))
                .collect(Collectors.joining());
        return "%s: differs or is unreadable at snapshot %s%n%sTo replace the bad copy: custody resync %s --stand-down REGION --reseed"
                .formatted(result.group(), result.snapshot(), ranges, result.group());
    }
}
