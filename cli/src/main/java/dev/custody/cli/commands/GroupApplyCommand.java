package dev.custody.cli.commands;

import static dev.custody.api.model.Counts.countByName;
import static dev.custody.cli.commands.Formats.formatCounts;
import static dev.custody.cli.commands.Formats.formatEnum;

import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupFileValidator;
import dev.custody.api.model.InvalidValueException;
import dev.custody.cli.Table;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.GroupApplier;
import dev.custody.config.InvalidFileException;
import dev.custody.config.YamlFiles;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "apply", description = "Create or change the groups in a group file. Safe to repeat.")
final class GroupApplyCommand extends ClusterCommand {
    record Document(String requestId, boolean dryRun, List<GroupApplier.Result> results) {}

    @Option(
            names = {"-f", "--file"},
            required = true,
            paramLabel = "FILE",
            description = "The group file, in YAML or JSON.")
    private Path groupFile;

    @Option(names = "--region", paramLabel = "REGION", description = "Change only this region's side of a split group.")
    private @Nullable String regionName;

    @Mixin
    private ChangeOptions changeOptions;

    @Override
    int runCommand(ClusterClient cluster) {
        String requestId = changeOptions.getRequestId();
        List<GroupApplier.Result> results = new GroupApplier(
                        cluster.restrictToRegion(regionName), changeOptions.startDeadline(), output::printWarning)
                .applyFile(readValidFile(cluster), changeOptions.dryRun);
        OutcomeReport report = new OutcomeReport(results.stream()
                .map(result ->
                        new OutcomeReport.Entry(result.group(), result.outcome(), result.reason(), result.message()))
                .toList());
        output.printResult(
                new Document(requestId, changeOptions.dryRun, results),
                () -> formatChanges(results) + report.formatProblems() + formatSummary(results));
        return report.computeExitCode();
    }

    private GroupFile readValidFile(ClusterClient cluster) {
        GroupFile file = YamlFiles.read(groupFile, GroupFile.class);
        try {
            new GroupFileValidator(cluster.listRegionNames()).validateFile(file);
            return file;
        } catch (InvalidValueException exception) {
            throw YamlFiles.createValueError(groupFile, exception.getPointer(), exception.getProblem());
        } catch (IllegalArgumentException exception) {
            throw new InvalidFileException(groupFile + ": " + exception.getMessage(), exception);
        }
    }

    private static String formatChanges(List<GroupApplier.Result> results) {
        List<GroupApplier.Result> changes = results.stream()
                .filter(result ->
                        result.change() == ApplyResult.Change.CREATED || result.change() == ApplyResult.Change.UPDATED)
                .toList();
        Table table = new Table("GROUP", "REGION", "CHANGE");
        changes.forEach(result -> table.addRow(result.group(), result.region(), formatEnum(result.change())));
        return changes.isEmpty() ? "" : table.formatFirstRows();
    }

    private String formatSummary(List<GroupApplier.Result> results) {
        return formatCounts(countByName(results.stream().map(GroupApplier.Result::change)))
                + (changeOptions.dryRun ? " (dry run, nothing changed)" : "");
    }
}
