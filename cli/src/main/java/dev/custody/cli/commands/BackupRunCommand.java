package dev.custody.cli.commands;

import dev.custody.api.model.BackupView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.BackupProcessRunner;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.ComparisonExports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "run",
        customSynopsis = "custody backup run [OPTIONS] [ID...] -- COMMAND...",
        description =
                "Run a command once for each backup of a split, with the NBD URLs of the fork, the backup and a snapshot of the survivor.",
        footer =
                "%nThe command's environment has CUSTODY_GROUP, CUSTODY_BACKUP_ID, CUSTODY_DISK_COUNT and, for each disk N from 0, CUSTODY_DISK_N_NAME, CUSTODY_DISK_N_FORK_URL, CUSTODY_DISK_N_BACKUP_URL and CUSTODY_DISK_N_SURVIVOR_URL.")
final class BackupRunCommand extends BackupReadCommand {
    private static final int MAX_CONCURRENCY = 256;

    @Option(
            names = "--output-directory",
            paramLabel = "DIR",
            description =
                    "Where to store each run's output, as ID.out and ID.err. The backups whose run has succeeded there are skipped. Default: a new directory.")
    private @Nullable Path outputDirectory;

    @Option(
            names = "--parallel",
            paramLabel = "COUNT",
            description = "How many runs overlap. Default: ${DEFAULT-VALUE}.")
    private int concurrency = CONCURRENT_READ_COUNT;

    @Spec
    private CommandSpec spec;

    @Override
    int getConcurrency() {
        return concurrency;
    }

    @Override
    int runCommand(ClusterClient cluster) throws IOException {
        List<String> command = removeCommandFromIds();
        if (concurrency < 1 || concurrency > MAX_CONCURRENCY) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "--parallel: %d is outside the range 1 to %d".formatted(concurrency, MAX_CONCURRENCY));
        }
        BackupListing listing = listSelectedBackups(cluster);
        List<BackupView> backups = chooseCopiesWithForks(listing);
        var runner = BackupProcessRunner.openDirectory(
                outputDirectory != null ? outputDirectory : Files.createTempDirectory(Path.of(""), "backup-run-"),
                command);
        output.printProgress("to resume, repeat the command with --output-directory " + runner.directory());
        Set<String> finishedIds = new HashSet<>();
        for (BackupView backup : backups) {
            if (runner.hasSucceeded(backup.id())) {
                finishedIds.add(backup.id());
            } else {
                runner.renameUnverifiedResult(backup.id(), output::printWarning);
            }
        }
        Set<String> pendingGroupNames = backups.stream()
                .filter(backup -> backup.forkId() != null || backup.replacedBy() != null)
                .filter(backup -> !finishedIds.contains(backup.id()))
                .map(BackupView::group)
                .collect(Collectors.toSet());
        try (var exports = new ComparisonExports(cluster, getDeadline(), output::printWarning)) {
            exports.createSurvivorSnapshots(pendingGroupNames);
            return readBackups(
                    backups,
                    listing.isComplete(),
                    (backup, _) -> finishedIds.contains(backup.id())
                            ? runner.readSummary(backup.id()) + " (earlier run)"
                            : runner.runProcess(backup.id(), exports.buildEnvironment(backup)));
        }
    }

    /** picocli assigns the arguments on both sides of {@code --} to the positional parameter. */
    private List<String> removeCommandFromIds() {
        List<String> arguments = spec.root().commandLine().getParseResult().expandedArgs();
        List<String> command = arguments.stream()
                .dropWhile(argument -> !argument.equals("--"))
                .skip(1)
                .toList();
        List<String> ids = selectionOptions.ids;
        if (command.isEmpty() || command.size() > ids.size()) {
            throw new CommandException(ExitCode.USAGE, "no command is given: end the arguments with -- COMMAND...");
        }
        ids.subList(ids.size() - command.size(), ids.size()).clear();
        return command;
    }
}
