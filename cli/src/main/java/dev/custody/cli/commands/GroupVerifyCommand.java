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
                .map(range -> "  %s: %d bytes at offset %d%s%n"
                        .formatted(
                                range.disk(),
                                range.lengthBytes(),
                                range.offsetBytes(),
                                range.unreadableIn().isEmpty()
                                        ? ""
                                        : ", unreadable in " + String.join(" and ", range.unreadableIn())))
                .collect(Collectors.joining());
        return "%s: differs or is unreadable at snapshot %s%n%s%s"
                .formatted(result.group(), result.snapshot(), ranges, formatRemedy(result));
    }

    /** A reseed needs a source that can read every block. */
    private static String formatRemedy(GroupVerifier.Result result) {
        List<String> damagedRegions = result.differingRanges().stream()
                .flatMap(range -> range.unreadableIn().stream())
                .distinct()
                .toList();
        if (damagedRegions.size() > 1) {
            return "Neither region has a complete copy, so a reseed cannot repair this. Overwrite or trim the ranges in the active region, or restore an intact backup: custody backup list "
                    + result.group();
        }
        return "To replace the bad copy, if it is the standby: custody resync %s --stand-down %s --reseed%nIf it is active, overwrite or trim the ranges, or first take over in the other region."
                .formatted(result.group(), damagedRegions.isEmpty() ? "REGION" : damagedRegions.getFirst());
    }
}
