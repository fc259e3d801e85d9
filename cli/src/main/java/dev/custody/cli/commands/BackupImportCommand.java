package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatBytes;

import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.BackupImporter;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.ExportChain;
import dev.custody.cli.client.GroupApplier;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "import", description = "Create a group from an exported backup, after checking every file's digest.")
final class BackupImportCommand extends ClusterCommand {
    record Document(String requestId, boolean dryRun, List<Result> results) {}

    record Result(String group, Outcome outcome, @Nullable RefusalReason reason, String message) {}

    @Parameters(paramLabel = "DIR", arity = "1..*", description = "A full export, and then its increments in order.")
    private List<Path> directories;

    @Option(names = "--as-group", required = true, paramLabel = "NAME", description = "The group to create.")
    private String groupName;

    @Option(names = "--region", required = true, paramLabel = "REGION", description = "Where the group is active.")
    private String regionName;

    @Option(names = "--start-servers", description = "Keep the servers' drivers, so that they start after the import.")
    private boolean startServers;

    @Option(names = "--accept-data-loss", description = "Import an export that has zeroes in place of lost ranges.")
    private boolean acceptDataLoss;

    @Option(
            names = "--force",
            description = "Use a deleted group's name although a former client could write stale data.")
    private boolean force;

    @Mixin
    private ChangeOptions changeOptions;

    /** An import is a remedy for a lost region. */
    @Override
    boolean checksSilentRegions() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) throws IOException {
        if (changeOptions.noWait) {
            throw new CommandException(
                    ExitCode.USAGE, "--no-wait: an import runs in this command, which reads the files");
        }
        var chain = new ExportChain(directories);
        if (!acceptDataLoss && !chain.listBackupsWithLostRanges().isEmpty()) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "the manifests of %s list lost_ranges; --accept-data-loss imports those as zeroes"
                            .formatted(chain.listBackupsWithLostRanges()));
        }
        var order = new BackupImporter.Order(
                changeOptions.getRequestId(), Names.checkNewGroupName(groupName), regionName, startServers, force);
        var importer = new BackupImporter(cluster, chain, order, getDeadline(), output::printWarning);
        String summary =
                "backup %s as group %s in %s".formatted(chain.listBackupIds().getLast(), groupName, regionName);
        if (importer.isComplete()) {
            return printResult(Outcome.DONE, null, "already imported " + summary);
        }
        GroupApplier.Result result = importer.checkGroup();
        if (result.outcome() == Outcome.DONE) {
            var progress = new ProgressPrinter(output);
            importer.verifyFiles(totalBytes -> progress.printProgress(formatBytes(totalBytes) + " verified"));
            if (!changeOptions.dryRun) {
                output.printProgress("if the import is interrupted, repeat it with --request-id " + order.requestId());
                result = importer.importGroup(
                        totalBytes -> progress.printProgress(formatBytes(totalBytes) + " written"));
            }
        }
        String success = (changeOptions.dryRun ? "would import " : "imported ") + summary;
        return printResult(
                result.outcome(), result.reason(), result.outcome() == Outcome.DONE ? success : result.message());
    }

    private int printResult(Outcome outcome, @Nullable RefusalReason reason, String message) {
        var report = new OutcomeReport(List.of(new OutcomeReport.Entry(groupName, outcome, reason, message)));
        output.printResult(
                new Document(
                        changeOptions.getRequestId(),
                        changeOptions.dryRun,
                        List.of(new Result(groupName, outcome, reason, message))),
                () -> outcome == Outcome.DONE
                        ? message
                        : report.formatProblems().strip());
        return report.computeExitCode();
    }
}
