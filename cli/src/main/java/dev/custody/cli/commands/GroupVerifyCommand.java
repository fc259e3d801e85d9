package dev.custody.cli.commands;

import static dev.custody.model.Units.formatBytes;

import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.GroupVerifier.Range;
import dev.custody.cli.client.GroupVerifier.Replica;
import dev.custody.cli.client.GroupVerifier.Result;
import dev.custody.cli.client.MergedGroup;
import dev.custody.cli.client.VerificationCheckpoint;
import dev.custody.cli.client.VerificationRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description = "Compare all replicas in both regions at one snapshot, while servers keep writing.")
final class GroupVerifyCommand extends ClusterCommand {
    @Mixin
    private SelectionOptions selectionOptions;

    @Option(
            names = "--checkpoint",
            paramLabel = "FILE",
            description =
                    "Record the progress in this file, and continue from it if it exists. A finished run deletes it.")
    private @Nullable Path checkpointFile;

    @Override
    int runCommand(ClusterClient cluster) throws IOException {
        List<MergedGroup> groups =
                cluster.selectGroups(selectionOptions.requireSelection()).groups();
        var checkpoint = new VerificationCheckpoint(checkpointFile);
        var printer = new ProgressPrinter(output);
        VerificationRun.Report report = new VerificationRun(cluster, checkpoint)
                .verifyGroups(
                        groups,
                        progress -> printer.printProgress("%d of %s finished, %s found equal"
                                .formatted(
                                        progress.finishedGroupCount(),
                                        Formats.formatCount(groups.size(), "group"),
                                        formatBytes(progress.equalDataBytes()))));
        List<Result> results = report.results();
        Map<String, String> failures = new TreeMap<>();
        report.failures().forEach((name, failure) -> failures.put(name, String.valueOf(failure.getMessage())));
        output.printResult(
                new TreeMap<>(Map.of("groups", results, "uncompared_groups", failures)),
                () -> Stream.concat(
                                results.stream().map(GroupVerifyCommand::formatResult),
                                failures.entrySet().stream()
                                        .map(failure ->
                                                "%s: not compared: %s".formatted(failure.getKey(), failure.getValue())))
                        .collect(Collectors.joining("\n")));
        boolean hasAllReplicas =
                results.stream().allMatch(result -> result.uncomparedReplicas().isEmpty());
        if (hasAllReplicas && report.failures().values().stream().noneMatch(ApiException::isUnavailable)) {
            checkpoint.deleteFile();
        }
        if (!failures.isEmpty()
                || results.stream().anyMatch(result -> !result.differingRanges().isEmpty())) {
            return ExitCode.ERROR;
        }
        return hasAllReplicas ? ExitCode.DONE : ExitCode.INCOMPLETE;
    }

    private static String formatResult(Result result) {
        List<String> lines = new ArrayList<>(List.of(formatSummary(result)));
        if (result.resumedDataBytes() > 0) {
            lines.add("  an earlier run compared the first %s, possibly at an older snapshot"
                    .formatted(formatBytes(result.resumedDataBytes())));
        }
        result.uncomparedReplicas()
                .forEach(replica -> lines.add("  %s in %s was not compared: %s"
                        .formatted(replica.node(), replica.region(), replica.reason())));
        for (Range range : result.differingRanges()) {
            lines.add("  %s: %d bytes at offset %d".formatted(range.disk(), range.lengthBytes(), range.offsetBytes()));
            range.versions()
                    .forEach(version -> lines.add("    %s on %s"
                            .formatted(
                                    Formats.formatEnum(version.content()),
                                    version.replicas().stream()
                                            .map(replica -> replica.region() + "/" + replica.node())
                                            .collect(Collectors.joining(", ")))));
        }
        if (!result.differingRanges().isEmpty()) {
            lines.add(formatRemedy(result));
        }
        return String.join("\n", lines);
    }

    private static String formatSummary(Result result) {
        if (!result.differingRanges().isEmpty()) {
            return "%s: differs or is unreadable at snapshot %s".formatted(result.group(), result.snapshot());
        }
        return "%s: %s at snapshot %s (%s of data) on %d replicas"
                .formatted(
                        result.group(),
                        result.uncomparedReplicas().isEmpty() ? "identical" : "incomplete; no difference",
                        result.snapshot(),
                        formatBytes(result.equalDataBytes()),
                        result.replicas().size());
    }

    /** A region's replicas must agree before it can be the source of a reseed, which also needs every block to be readable. */
    private static String formatRemedy(Result result) {
        List<String> inconsistentRegions = result.differingRanges().stream()
                .flatMap(GroupVerifyCommand::listInconsistentRegions)
                .distinct()
                .toList();
        if (!inconsistentRegions.isEmpty()) {
            return inconsistentRegions.stream()
                    .map(region ->
                            "To replace the wrong replicas in %s: custody group rebuild %s --region %s --node NODE[,NODE]"
                                    .formatted(region, result.group(), region))
                    .collect(Collectors.joining("\n"));
        }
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

    /** Lists the regions that have more than one version of the range. */
    private static Stream<String> listInconsistentRegions(Range range) {
        List<String> regions = range.versions().stream()
                .flatMap(version ->
                        version.replicas().stream().map(Replica::region).distinct())
                .toList();
        return regions.stream().filter(region -> Collections.frequency(regions, region) > 1);
    }
}
