package dev.custody.cli.commands;

import static dev.custody.api.model.Counts.countByName;
import static dev.custody.cli.commands.Formats.formatBytes;
import static dev.custody.cli.commands.Formats.formatCount;
import static dev.custody.cli.commands.Formats.formatCounts;

import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.BackupView;
import dev.custody.cli.ErrorReporter;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.BackgroundTasks;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.IncompleteException;
import dev.custody.model.NameLists;
import dev.custody.model.Outcome;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import java.util.function.LongConsumer;
import picocli.CommandLine.Mixin;

/** A command that reads the data of any number of backups. One backup's failure does not stop the others. */
abstract class BackupReadCommand extends ClusterCommand {
    /** A small backup's time is mostly round trips and syncs, which then overlap. */
    static final int CONCURRENT_READ_COUNT = 8;

    /** {@code complete} is false if a region or group did not answer, so that backups may be missing. */
    record BatchDocument(List<Result> results, boolean complete) {}

    record Result(String backupId, String group, String region, Outcome outcome, String message) {}

    /** Reads one stored copy. It returns what was done, or throws what is wrong. */
    interface Reader {
        String readBackup(BackupView backup, LongConsumer totalBytesListener) throws IOException;
    }

    @Mixin
    BackupSelectionOptions selectionOptions;

    @Mixin
    RegionFilter regionFilter;

    /** A backup that is selected by its ID needs only one copy. */
    @Override
    boolean checksSilentRegions() {
        return true;
    }

    final BackupListing listSelectedBackups(ClusterClient cluster) {
        BackupSelection selection = selectionOptions.requireSelection();
        BackupListing listing = BackupListing.queryBackups(
                regionFilter.restrictClient(cluster), selection.selectGroups(), selection, output);
        selectionOptions.reportDisputedGroups(
                cluster.restrictToAnsweredRegions(listing.source()), this::reportIncomplete);
        selectionOptions.checkMatches(
                listing.backups().stream().map(BackupView::id).toList(), listing.describeMissingBackups());
        return listing;
    }

    /** Returns one copy of each backup, with a fork if any has one. A recovery point is selected only by its ID. */
    final List<BackupView> chooseCopiesWithForks(BackupListing listing) {
        Comparator<BackupView> forkFirst = Comparator.comparing(copy -> copy.forkId() == null);
        Map<String, BackupView> copiesById = new LinkedHashMap<>();
        Set<String> skippedIds = new TreeSet<>();
        for (BackupView copy : listing.backups()) {
            if (copy.cause().isRecoveryPoint() && !selectionOptions.ids.contains(copy.id())) {
                skippedIds.add(copy.id());
            } else {
                copiesById.merge(
                        copy.id(), copy, BinaryOperator.minBy(forkFirst.thenComparing(BackupView.PREFERRED_FIRST)));
            }
        }
        if (!skippedIds.isEmpty()) {
            output.printWarning("recovery points have no fork, and are not compared: "
                    + NameLists.abbreviateNames(List.copyOf(skippedIds)));
        }
        selectionOptions.checkMatches(copiesById.keySet(), listing.describeMissingBackups());
        return List.copyOf(copiesById.values());
    }

    int getConcurrency() {
        return CONCURRENT_READ_COUNT;
    }

    /** Prints progress and the result, and returns the exit code. */
    final int readBackups(List<BackupView> backups, boolean isComplete, Reader reader) {
        List<Result> results = runReaders(backups, reader);
        OutcomeReport report = new OutcomeReport(results.stream()
                .map(result -> new OutcomeReport.Entry(
                        result.backupId() + " in " + result.region(), result.outcome(), null, result.message()))
                .toList());
        Table table = new Table("BACKUP", "REGION", "RESULT");
        results.forEach(result -> table.addRow(result.backupId(), result.region(), result.message()));
        output.printResult(
                new BatchDocument(results, isComplete),
                () -> table.formatFirstRows()
                        + report.formatProblems()
                        + formatCounts(countByName(results.stream().map(Result::outcome)))
                        + (isComplete ? "" : "; others may be missing, because not every group answered"));
        int exitCode = report.computeExitCode();
        return exitCode == ExitCode.DONE && !isComplete ? ExitCode.INCOMPLETE : exitCode;
    }

    final List<Result> runReaders(List<BackupView> backups, Reader reader) {
        BatchProgress progress = new BatchProgress(new ProgressPrinter(output), backups.size());
        List<Callable<Result>> tasks = backups.stream()
                .<Callable<Result>>map(backup -> () -> runReader(backup, reader, progress))
                .toList();
        // Closing waits for interrupted readers, which delete their partial files.
        try (ExecutorService executor = Executors.newFixedThreadPool(getConcurrency())) {
            return executor.invokeAll(tasks).stream()
                    .map(BackgroundTasks::awaitResult)
                    .toList();
        } catch (InterruptedException exception) {
            throw IncompleteException.createForInterrupt();
        }
    }

    private static Result runReader(BackupView backup, Reader reader, BatchProgress progress) {
        AtomicLong reportedBytes = new AtomicLong();
        try {
            String message = reader.readBackup(
                    backup, totalBytes -> progress.addWork(0, totalBytes - reportedBytes.getAndSet(totalBytes)));
            return new Result(backup.id(), backup.group(), backup.storedIn(), Outcome.DONE, message);
        } catch (IOException | ApiException | IncompleteException exception) {
            return new Result(
                    backup.id(),
                    backup.group(),
                    backup.storedIn(),
                    Outcome.FAILED,
                    ErrorReporter.describeFailure(exception));
        } finally {
            progress.addWork(1, 0);
        }
    }

    /** The totals of all readers. */
    private static final class BatchProgress {
        private final ProgressPrinter printer;
        private final int backupCount;
        private int finishedCount;
        private long readBytes;

        BatchProgress(ProgressPrinter printer, int backupCount) {
            this.printer = printer;
            this.backupCount = backupCount;
        }

        synchronized void addWork(int newFinishedCount, long newBytes) {
            finishedCount += newFinishedCount;
            readBytes += newBytes;
            printer.printProgress("%d of %s%s"
                    .formatted(
                            finishedCount,
                            formatCount(backupCount, "backup"),
                            readBytes == 0 ? "" : ", " + formatBytes(readBytes) + " read"));
        }
    }
}
