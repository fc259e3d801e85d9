package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatBytes;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.BackupExporter;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.ExportManifest;
import dev.custody.model.LostRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "export", description = "Write a backup's disks as sparse raw files, with a manifest.")
final class BackupExportCommand extends ClusterCommand {
    @Mixin
    private BackupReference reference;

    @Option(
            names = "--output-directory",
            required = true,
            paramLabel = "DIR",
            description = "Where to create DISK.raw and manifest.json. No existing file is replaced.")
    private Path outputDirectory;

    @Override
    int runCommand(ClusterClient cluster) throws IOException {
        ProgressPrinter progress = new ProgressPrinter(output);
        ExportManifest manifest = new BackupExporter(
                        reference.restrictClient(cluster),
                        output::printWarning,
                        receivedBytes -> progress.printProgress(formatBytes(receivedBytes) + " exported"))
                .exportBackup(reference.id, outputDirectory);
        output.printResult(manifest, () -> formatFiles(manifest));
        List<LostRange> lostRanges = manifest.label().lostRanges();
        if (!lostRanges.isEmpty()) {
            output.printWarning(
                    "the export is incomplete: the files have zeroes in place of %s, which %s has lost. %s lists them as lost_ranges"
                            .formatted(
                                    LostRange.abbreviateRanges(lostRanges),
                                    manifest.label().storedIn(),
                                    BackupExporter.MANIFEST_FILE_NAME));
        }
        return lostRanges.isEmpty() ? ExitCode.DONE : ExitCode.ERROR;
    }

    private String formatFiles(ExportManifest manifest) {
        Table table = new Table("FILE", "SIZE", "DATA");
        manifest.disks()
                .forEach(disk -> table.addRow(
                        outputDirectory.resolve(disk.file()),
                        formatBytes(disk.sizeBytes()),
                        formatBytes(disk.dataBytes())));
        return table.addRow(outputDirectory.resolve(BackupExporter.MANIFEST_FILE_NAME))
                .formatRows();
    }
}
