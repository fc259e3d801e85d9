package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatBytes;

import dev.custody.api.model.BackupView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.BackupExporter;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.ExportManifest;
import dev.custody.config.Directories;
import dev.custody.model.LostRange;
import dev.custody.model.Names;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "export", description = "Write backups' disks as sparse raw files, with a manifest for each backup.")
final class BackupExportCommand extends BackupReadCommand {

    @Option(
            names = "--output-directory",
            required = true,
            paramLabel = "DIR",
            description =
                    "Where to create DISK.raw and manifest.json: in DIR for a single ID, and otherwise in DIR/ID. No existing file is replaced.")
    private Path outputDirectory;

    @Option(
            names = "--fork",
            description =
                    "Export the disks as they were at the fork, the last state that both sides shared. Its ID is ID-fork.")
    private boolean fork;

    @Option(
            names = "--since",
            paramLabel = "EARLIER_ID",
            description =
                    "Write only the changes since this backup of the same group, as DISK.changes, for backup import.")
    private @Nullable String sinceId;

    @Override
    int runCommand(ClusterClient cluster) throws IOException {
        if (sinceId != null && !selectionOptions.isSingleId()) {
            throw new CommandException(ExitCode.USAGE, "--since needs a single backup ID");
        }
        if (!selectionOptions.isSingleId()) {
            return exportSelection(cluster);
        }
        ProgressPrinter progress = new ProgressPrinter(output);
        ClusterClient regions = regionFilter.restrictClient(cluster);
        String backupId = selectionOptions.ids.getFirst();
        ExportManifest manifest = new BackupExporter(
                        regions,
                        output::printWarning,
                        receivedBytes -> progress.printProgress(formatBytes(receivedBytes) + " exported"))
                .exportBackup(fork ? regions.getFork(backupId).id() : backupId, sinceId, outputDirectory);
        output.printResult(manifest, () -> formatFiles(manifest));
        if (manifest.label().lostRanges().isEmpty()) {
            return ExitCode.DONE;
        }
        output.printWarning(describeLoss(manifest.label()));
        return ExitCode.ERROR;
    }

    /** A backup that both regions store is exported once. */
    private int exportSelection(ClusterClient cluster) throws IOException {
        BackupListing listing = listSelectedBackups(cluster);
        Map<String, BackupView> backups = new LinkedHashMap<>();
        listing.backups()
                .forEach(
                        backup -> backups.merge(backup.id(), backup, BinaryOperator.minBy(BackupView.PREFERRED_FIRST)));
        Directories.createDurably(outputDirectory);
        ClusterClient regions = cluster.restrictToAnsweredRegions(listing.source());
        return readBackups(
                List.copyOf(backups.values()),
                listing.isComplete()
                        || backups.keySet()
                                .equals(selectionOptions.requireSelection().ids()),
                (backup, progressListener) ->
                        exportToSubdirectory(regions, fork ? regions.getFork(backup.id()) : backup, progressListener));
    }

    /** Keeps a finished export, so that repeating the command resumes it. */
    private String exportToSubdirectory(ClusterClient cluster, BackupView backup, LongConsumer progressListener)
            throws IOException {
        Path directory = outputDirectory.resolve(Names.checkId("backup", backup.id()));
        BackupExporter.finishRenames(backup, directory);
        if (BackupExporter.hasIntactExport(backup, directory)) {
            return "already in " + directory;
        }
        ExportManifest manifest = new BackupExporter(cluster, output::printWarning, progressListener)
                .exportBackup(backup.id(), directory);
        if (!manifest.label().lostRanges().isEmpty()) {
            throw new IOException(describeLoss(manifest.label()));
        }
        return "exported to " + directory;
    }

    private static String describeLoss(BackupView label) {
        return "the export is incomplete: the files have zeroes in place of %s, which %s has lost. %s lists them as lost_ranges"
                .formatted(
                        LostRange.abbreviateRanges(label.lostRanges()),
                        label.storedIn(),
                        BackupExporter.MANIFEST_FILE_NAME);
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
