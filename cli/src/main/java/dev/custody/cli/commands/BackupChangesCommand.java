package dev.custody.cli.commands;

import dev.custody.api.model.BackupChanges;
import dev.custody.api.model.BackupView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.BackupInspector;
import dev.custody.cli.client.ClusterClient;
import dev.custody.model.Backup;
import dev.custody.model.DiskSpec;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "changes", description = "List the ranges or the files of a backup that were written since its fork.")
final class BackupChangesCommand extends BackupReadCommand {
    /** Unless {@code exact}, the list also holds ranges that the backup has not changed. */
    record Document(String id, boolean exact, List<Disk> disks, List<String> removedDisks) {}

    record Disk(String name, long changedBytes, List<BackupChanges.Range> ranges) {}

    @Option(
            names = "--since",
            paramLabel = "EARLIER_ID",
            description = "Compare with this backup of the same group, and not with the fork.")
    private @Nullable String sinceId;

    @Option(
            names = "--files",
            description =
                    "Name the added, modified and deleted files on ext4, XFS and NTFS, for any number of backups.")
    private boolean listsFiles;

    @Override
    int runCommand(ClusterClient cluster) throws IOException {
        if (!selectionOptions.isSingleId() && (!listsFiles || sinceId != null)) {
            throw new CommandException(
                    ExitCode.USAGE, "give a single backup ID, or --files without --since for a selection");
        }
        int exitCode = listsFiles ? listFiles(cluster) : listRanges(cluster, selectionOptions.ids.getFirst());
        output.checkResultWritten();
        return exitCode;
    }

    private int listFiles(ClusterClient cluster) {
        var report = new ChangedFilesReport(cluster, sinceId);
        if (sinceId != null) {
            List<BackupView> copies = BackupInspector.listCopies(
                    regionFilter.restrictClient(cluster), selectionOptions.ids.getFirst(), sinceId);
            return report.printReport(runReaders(copies.subList(0, 1), report), true, output);
        }
        BackupListing listing = listSelectedBackups(cluster);
        return report.printReport(runReaders(chooseCopiesWithForks(listing), report), listing.isComplete(), output);
    }

    private int listRanges(ClusterClient cluster, String backupId) {
        List<BackupView> copies = BackupInspector.listCopies(regionFilter.restrictClient(cluster), backupId, sinceId);
        BackupView backup = sinceId != null
                ? copies.getFirst()
                : Collections.min(copies, Comparator.comparing(BackupView::changeList));
        BackupInspector inspector = new BackupInspector(cluster.getRegion(backup.storedIn()), backupId);
        List<Disk> disks = backup.spec().listDisks().stream()
                .map(disk -> describeDisk(disk.name(), inspector.listChanges(disk, sinceId)))
                .toList();
        boolean isExact = sinceId == null && backup.changeList() == Backup.ChangeList.EXACT;
        if (!isExact && sinceId == null) {
            output.printWarning("the copy in %s is not known to have the backup's fork, so the list %s"
                    .formatted(
                            backup.storedIn(),
                            backup.changeList() == Backup.ChangeList.SUPERSET
                                    ? "also holds ranges that the other side wrote"
                                    : "covers the whole disks"));
        }
        List<String> removedNames = listRemovedDisks(cluster, backup);
        output.printResult(
                new Document(backupId, isExact, disks, removedNames),
                () -> formatRanges(disks)
                        + (removedNames.isEmpty() ? "" : "; removed disks: " + String.join(", ", removedNames)));
        return ExitCode.DONE;
    }

    private List<String> listRemovedDisks(ClusterClient cluster, BackupView backup) {
        String baseId = sinceId != null ? sinceId : backup.forkId() != null ? backup.forkId() : backup.replacedBy();
        return Optional.ofNullable(baseId).flatMap(cluster.getRegion(backup.storedIn())::findBackup).stream()
                .flatMap(base -> BackupInspector.listDisksOfBoth(backup, base).stream())
                .skip(backup.spec().listDisks().size())
                .map(DiskSpec::name)
                .toList();
    }

    private static Disk describeDisk(String name, List<BackupChanges.Range> ranges) {
        return new Disk(
                name,
                ranges.stream().mapToLong(BackupChanges.Range::lengthBytes).sum(),
                ranges);
    }

    private static String formatRanges(List<Disk> disks) {
        Table table = new Table("DISK", "OFFSET", "LENGTH");
        disks.forEach(disk ->
                disk.ranges().forEach(range -> table.addRow(disk.name(), range.offsetBytes(), range.lengthBytes())));
        return table.formatRows()
                + Formats.formatBytes(
                        disks.stream().mapToLong(Disk::changedBytes).sum()) + " changed";
    }
}
