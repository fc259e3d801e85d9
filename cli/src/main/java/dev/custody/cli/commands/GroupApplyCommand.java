package dev.custody.cli.commands;

import static dev.custody.api.model.Counts.countByName;
import static dev.custody.cli.commands.Formats.formatCounts;
import static dev.custody.cli.commands.Formats.formatEnum;

import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupFileValidator;
import dev.custody.api.model.InvalidValueException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.GroupApplier;
import dev.custody.cli.client.GroupWaiter;
import dev.custody.cli.client.MergedGroup;
import dev.custody.config.InvalidFileException;
import dev.custody.config.YamlFiles;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.ServerCondition;
import dev.custody.model.SpecEffect;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "apply", description = "Create or change the groups in a group file. Safe to repeat.")
final class GroupApplyCommand extends ClusterCommand {
    record Document(
            String requestId,
            boolean dryRun,
            List<GroupApplier.Result> results,
            List<ServerProblem> serversNotRunning) {}

    @Option(
            names = {"-f", "--file"},
            required = true,
            paramLabel = "FILE",
            description = "The group file or one group's spec, in YAML or JSON.")
    private Path groupFile;

    @Option(names = "--region", paramLabel = "REGION", description = "Change only this region's side of a split group.")
    private @Nullable String regionName;

    @Option(
            names = "--force",
            description =
                    "Create a deleted group or a removed disk again although a former client could write stale data.")
    private boolean force;

    @Option(
            names = "--remove-disks",
            description = "Remove the disks and servers that the file omits. A backup keeps them for 24 hours.")
    private boolean removesDisks;

    @Mixin
    private ChangeOptions changeOptions;

    /** The file fails unless the region that answers takes every group. */
    @Override
    boolean checksSilentRegions() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        String requestId = changeOptions.getRequestId();
        GroupFile file = readValidFile(cluster);
        Deadline deadline = getDeadline();

        var applier = new GroupApplier(
                cluster.restrictToRegion(regionName), deadline, output::printWarning, force, removesDisks);
        if (removesDisks && !changeOptions.dryRun && !changeOptions.confirmed) {
            List<GroupApplier.Result> plan = applier.applyFile(file, true);
            confirmRemovals(plan);
            applier.restrictRemovals(plan);
            deadline.restartTimeout();
        }
        List<GroupApplier.Result> results = applier.applyFile(file, changeOptions.dryRun);
        OutcomeReport report = new OutcomeReport(results.stream()
                .map(result ->
                        new OutcomeReport.Entry(result.group(), result.outcome(), result.reason(), result.message()))
                .toList());
        boolean shouldWait =
                report.computeExitCode() == ExitCode.DONE && !changeOptions.dryRun && !changeOptions.noWait;
        List<MergedGroup> groups = shouldWait ? awaitServers(cluster, file, deadline) : List.of();
        List<ServerProblem> serverProblems = ServerProblem.listProblems(groups);

        output.printResult(
                new Document(requestId, changeOptions.dryRun, results, serverProblems),
                () -> formatChanges(results)
                        + formatDifferences(results)
                        + formatEffects(results)
                        + report.formatProblems()
                        + formatSummary(results)
                        + ServerProblem.formatProblems(serverProblems));
        if (!groups.stream().allMatch(group -> group.hasBeenDeleted() || areServersSettled(group))) {
            output.printWarning("the file is applied, but --timeout expired before its servers had started");
            return ExitCode.INCOMPLETE;
        }
        return serverProblems.isEmpty() ? report.computeExitCode() : ExitCode.ERROR;
    }

    private void confirmRemovals(List<GroupApplier.Result> plan) {
        long diskCount = plan.stream()
                .flatMap(result -> result.effects().stream())
                .filter(effect -> effect.kind() == SpecEffect.Kind.REMOVE_DISK)
                .count();
        if (diskCount > 0) {
            Confirmation.askForConfirmation(
                    formatEffects(plan) + "\nRemove " + (diskCount == 1 ? "this disk?" : diskCount + " disks?"));
        }
    }

    /** Waits until each managed server of the file runs, or is known not to. */
    private List<MergedGroup> awaitServers(ClusterClient cluster, GroupFile file, Deadline deadline) {
        List<String> groupNames = new GroupFileValidator(cluster.listRegionNames())
                .validateFile(file).stream()
                        .map(GroupFileValidator.ValidGroup::spec)
                        .filter(group -> group.servers().stream().anyMatch(server -> server.driver() != null))
                        .map(GroupSpec::name)
                        .toList();
        return groupNames.isEmpty()
                ? List.of()
                : new GroupWaiter(cluster.restrictToRegion(regionName), deadline, output::printWarning)
                        .awaitChangedGroups(groupNames, GroupApplyCommand::areServersSettled, _ -> {});
    }

    private static boolean areServersSettled(MergedGroup group) {
        List<MergedGroup.Side> owners = group.regions().values().stream()
                .filter(Objects::nonNull)
                .filter(side -> side.state() != CustodyState.STANDBY)
                .toList();
        return !owners.isEmpty()
                && owners.stream()
                        .flatMap(side -> side.serversNotRunning().stream())
                        .noneMatch(ServerCondition::mayStillStart);
    }

    private GroupFile readValidFile(ClusterClient cluster) {
        Record content = YamlFiles.<Record>read(
                groupFile, GroupFile.class, Map.of("groups", GroupFile.class, "servers", GroupFile.Group.class));
        GroupFile file = content instanceof GroupFile.Group group ? new GroupFile(List.of(group)) : (GroupFile) content;
        try {
            new GroupFileValidator(cluster.listRegionNames()).validateFile(file);
            return file;
        } catch (InvalidValueException exception) {
            String pointer = content instanceof GroupFile
                    ? exception.getPointer()
                    : exception.getPointer().replaceFirst("^/groups/0", "");
            throw YamlFiles.createValueError(groupFile, pointer, exception.getProblem());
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

    /** A dry run is read before an irreversible change, so it omits no row. */
    private String formatDifferences(List<GroupApplier.Result> results) {
        if (results.stream().allMatch(result -> result.differences().isEmpty())) {
            return "";
        }
        Table table = new Table("GROUP", "REGION", "CHANGED KEY");
        results.forEach(result -> result.differences()
                .forEach(difference -> table.addRow(result.group(), result.region(), difference.formatText())));
        return "\n" + (changeOptions.dryRun ? table.formatRows() : table.formatFirstRows());
    }

    private static String formatEffects(List<GroupApplier.Result> results) {
        Table table = new Table("GROUP", "REGION", "EFFECT");
        for (GroupApplier.Result result : results) {
            result.effects().forEach(effect -> table.addRow(result.group(), result.region(), effect.formatText()));
            if (result.backupId() != null) {
                table.addRow(
                        result.group(),
                        result.region(),
                        "create backup " + result.backupId()
                                + (result.message().isEmpty() ? "" : "; " + result.message()));
            }
        }
        return results.stream().allMatch(result -> result.effects().isEmpty()) ? "" : "\n" + table.formatRows();
    }

    private String formatSummary(List<GroupApplier.Result> results) {
        return formatCounts(countByName(results.stream().map(GroupApplier.Result::change)))
                + (changeOptions.dryRun ? " (dry run, nothing changed)" : "");
    }
}
