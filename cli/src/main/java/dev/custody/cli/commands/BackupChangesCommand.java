package dev.custody.cli.commands;

import dev.custody.api.model.BackupChanges;
import dev.custody.api.model.BackupView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.BackupInspector;
import dev.custody.cli.client.ClusterClient;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "changes", description = "List the ranges of a backup that were written since its fork.")
final class BackupChangesCommand extends ClusterCommand {
    /** {@code exact} is false for a copy, whose list also holds the ranges that the survivor wrote. */
    record Document(String id, boolean exact, List<Disk> disks) {}

    record Disk(String name, long changedBytes, List<BackupChanges.Range> ranges) {}

    @Mixin
    private BackupReference reference;

    @Override
    int runCommand(ClusterClient cluster) {
        BackupView backup = reference.locateBackup(cluster);
        BackupInspector inspector = new BackupInspector(cluster.getRegion(backup.storedIn()), reference.id);
        List<Disk> disks = backup.spec().listDisks().stream()
                .map(disk -> describeDisk(disk.name(), inspector.listChanges(disk)))
                .toList();
        if (!backup.isOriginal()) {
            output.printWarning("this is the copy in %s, so the list also holds ranges that %1$s wrote"
                    .formatted(backup.storedIn()));
        }
        output.printResult(new Document(reference.id, backup.isOriginal(), disks), () -> formatRanges(disks));
        return ExitCode.DONE;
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
