package dev.custody.cli.commands;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.BackupInspector;
import dev.custody.cli.client.ClusterClient;
import dev.custody.model.DiskSpec;
import dev.custody.model.LostRange;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "verify", description = "Read every block of a backup and its copy, and check it against its checksum.")
final class BackupVerifyCommand extends ClusterCommand {
    record Document(String id, boolean intact, List<Disk> disks) {}

    /** {@code error} is null for an intact disk, and {@code dataBytes} for one that could not be read to its end. */
    record Disk(
            String region,
            String name,
            @Nullable Long dataBytes,
            @Nullable String error,
            List<LostRange> lostRanges) {}

    @Mixin
    private BackupReference reference;

    @Override
    int runCommand(ClusterClient cluster) {
        List<Disk> disks = reportFailures(reference
                        .restrictClient(cluster)
                        .findInRegions("backup " + reference.id, region -> region.findBackup(reference.id)))
                .responses()
                .values()
                .stream()
                .flatMap(backup -> backup.spec().listDisks().stream()
                        .map(disk -> verifyDisk(cluster.getRegion(backup.storedIn()), disk)))
                .toList();
        boolean intact = disks.stream().allMatch(disk -> disk.error() == null);
        Table table = new Table("REGION", "DISK", "DATA", "RESULT");
        disks.forEach(disk -> table.addRow(
                disk.region(),
                disk.name(),
                Formats.formatBytes(disk.dataBytes()),
                Objects.requireNonNullElse(disk.error(), "intact")));
        output.printResult(new Document(reference.id, intact, disks), table::formatRows);
        return intact ? ExitCode.DONE : ExitCode.ERROR;
    }

    private Disk verifyDisk(ApiClient region, DiskSpec disk) {
        ProgressPrinter progress = new ProgressPrinter(output);
        try {
            BackupInspector.Verification result = new BackupInspector(region, reference.id)
                    .verifyDisk(
                            disk,
                            output::printWarning,
                            byteCount -> progress.printProgress("%s in %s: %s verified"
                                    .formatted(disk.name(), region.getRegionName(), Formats.formatBytes(byteCount))));
            String error =
                    result.lostRanges().isEmpty() ? null : "lost " + LostRange.abbreviateRanges(result.lostRanges());
            return new Disk(region.getRegionName(), disk.name(), result.dataBytes(), error, result.lostRanges());
        } catch (IOException exception) {
            return new Disk(region.getRegionName(), disk.name(), null, exception.getMessage(), List.of());
        }
    }
}
