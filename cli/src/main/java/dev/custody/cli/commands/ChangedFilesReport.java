package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatBytes;
import static dev.custody.cli.commands.Formats.formatCount;
import static dev.custody.cli.commands.Formats.formatEnum;

import dev.custody.api.model.BackupChanges.Range;
import dev.custody.api.model.BackupView;
import dev.custody.cli.ErrorReporter;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.Table;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.BackupInspector;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.files.DiskComparison;
import dev.custody.model.DiskSpec;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Collects and prints the files in which backups differ from their forks, or from the backup {@code sinceId}. */
final class ChangedFilesReport implements BackupReadCommand.Reader {
    /** {@code complete} is false if a backup may be missing, or a list of files is not exact. */
    record Document(List<Result> results, boolean complete) {}

    record Result(String backupId, String group, Outcome outcome, String message, List<Disk> disks) {}

    record Disk(String name, List<DiskComparison.Volume> volumes) {}

    private final ClusterClient cluster;
    private final @Nullable String sinceId;
    private final Map<String, List<Disk>> disksByBackup = new ConcurrentHashMap<>();

    ChangedFilesReport(ClusterClient cluster, @Nullable String sinceId) {
        this.cluster = cluster;
        this.sinceId = sinceId;
    }

    @Override
    public String readBackup(BackupView backup, LongConsumer totalBytesListener) throws IOException {
        ApiClient region = cluster.getRegion(backup.storedIn());
        BackupView base = sinceId == null
                ? BackupInspector.getFork(cluster, backup)
                : cluster.listBackupCopies(sinceId).getFirst();
        URI gateway = region.chooseGateway(backup.id().hashCode());
        List<Disk> disks = new ArrayList<>();
        for (DiskSpec disk : BackupInspector.listDisksOfBoth(backup, base)) {
            DiskSpec baseDisk = findDisk(base, disk.name());
            DiskSpec laterDisk = findDisk(backup, disk.name());
            List<Range> ranges = new ArrayList<>();
            if (laterDisk != null) {
                ranges.addAll(new BackupInspector(region, backup.id()).listChanges(laterDisk, base.id()));
            }
            long laterBytes = laterDisk == null ? 0 : laterDisk.sizeBytes();
            if (baseDisk != null && baseDisk.sizeBytes() > laterBytes) {
                ranges.add(new Range(laterBytes, baseDisk.sizeBytes() - laterBytes));
            }
            disks.add(new Disk(
                    disk.name(),
                    DiskComparison.compareExports(
                            gateway,
                            baseDisk == null ? null : Names.formatBackupExport(base.id(), disk.name()),
                            laterDisk == null ? null : Names.formatBackupExport(backup.id(), disk.name()),
                            ranges)));
        }
        disksByBackup.put(backup.id(), disks);
        List<String> incompleteNames = disks.stream()
                .filter(disk -> disk.volumes().stream().anyMatch(volume -> volume.message() != null))
                .map(Disk::name)
                .toList();
        if (!incompleteNames.isEmpty()) {
            throw new IOException("compared with %s, but the list of files is incomplete for disk %s"
                    .formatted(base.id(), String.join(", ", incompleteNames)));
        }
        return "compared with " + base.id();
    }

    private static @Nullable DiskSpec findDisk(BackupView backup, String diskName) {
        return backup.spec().listDisks().stream()
                .filter(disk -> disk.name().equals(diskName))
                .findFirst()
                .orElse(null);
    }

    /** Returns the exit code. */
    int printReport(List<BackupReadCommand.Result> outcomes, boolean isComplete, Output output) {
        List<Result> results = outcomes.stream()
                .map(result -> new Result(
                        result.backupId(),
                        result.group(),
                        result.outcome(),
                        result.message(),
                        disksByBackup.getOrDefault(result.backupId(), List.of())))
                .toList();
        Table table = new Table("BACKUP", "DISK", "PARTITION", "CHANGE", "WRITTEN", "PATH");
        int fileCount = 0;
        for (Result result : results) {
            for (Disk disk : result.disks()) {
                for (DiskComparison.Volume volume : disk.volumes()) {
                    addVolume(result.backupId(), disk.name(), volume, table, output);
                    fileCount += volume.files().size();
                }
            }
        }
        var report = new OutcomeReport(results.stream()
                .map(result -> new OutcomeReport.Entry(
                        result.backupId(), result.outcome(), null, escapeText(result.message())))
                .toList());
        String summary = formatCount(fileCount, "changed file") + " in " + formatCount(disksByBackup.size(), "backup");
        int exitCode =
                ExitCode.combineCodes(report.computeExitCode(), isComplete ? ExitCode.DONE : ExitCode.INCOMPLETE);
        output.printResult(
                new Document(results, exitCode == ExitCode.DONE),
                () -> table.formatRows()
                        + report.formatProblems()
                        + summary
                        + (exitCode == ExitCode.DONE ? "" : "; the list is incomplete"));
        return exitCode;
    }

    private static void addVolume(
            String backupId, String diskName, DiskComparison.Volume volume, Table table, Output output) {
        volume.files()
                .forEach(file -> table.addRow(
                        backupId,
                        diskName,
                        volume.partition(),
                        formatEnum(file.change()),
                        formatBytes(file.writtenBytes()),
                        escapeText(file.path())));
        volume.ranges()
                .forEach(range -> table.addRow(
                        backupId,
                        diskName,
                        volume.partition(),
                        "range",
                        formatBytes(range.lengthBytes()),
                        "offset=%d, length=%d".formatted(range.offsetBytes(), range.lengthBytes())));
        if (volume.message() != null) {
            output.printWarning("backup %s, disk %s%s: %s"
                    .formatted(
                            backupId,
                            diskName,
                            volume.partition() == null ? "" : ", partition " + volume.partition(),
                            escapeText(volume.message())));
        }
    }

    private static String escapeText(String text) {
        return ErrorReporter.escapeControlCharacters(text).replace("\n", "\\n");
    }
}
