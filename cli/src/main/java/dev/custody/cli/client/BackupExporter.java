package dev.custody.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.Json;
import dev.custody.api.model.SparseStreamReader;
import dev.custody.config.Directories;
import dev.custody.model.DiskSpec;
import dev.custody.model.LostRange;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exports a backup as sparse raw files or as an increment, with a manifest. The files are written in a hidden staging directory and get their
 * names only when all are durable, the manifest last, so no failure leaves a partial file under a final name.
 */
public final class BackupExporter {
    public static final String MANIFEST_FILE_NAME = "manifest.json";
    private static final String STAGING_PREFIX = ".partial-export-";

    /** The umask applies too. The group's access lets another operator resume. */
    private static final FileAttribute<?> FILE_MODE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-rw----"));

    private final ClusterClient cluster;
    private final Consumer<String> warningListener;
    private final LongConsumer progressListener;
    private long receivedBytes;

    /** {@code progressListener} receives the total number of bytes received. */
    public BackupExporter(ClusterClient cluster, Consumer<String> warningListener, LongConsumer progressListener) {
        this.cluster = cluster;
        this.warningListener = warningListener;
        this.progressListener = progressListener;
    }

    /** Creates {@code outputDirectory} if it is missing, and never replaces a file in it. */
    public ExportManifest exportBackup(String backupId, Path outputDirectory) throws IOException {
        return exportBackup(backupId, null, outputDirectory);
    }

    /** With {@code sinceId}, exports only the changes since that backup. */
    public ExportManifest exportBackup(String backupId, @Nullable String sinceId, Path outputDirectory)
            throws IOException {
        List<BackupView> copies = BackupInspector.listCopies(cluster, backupId, sinceId);
        List<String> fileNames = listFileNames(copies.getFirst(), sinceId);
        for (String fileName : fileNames) {
            if (Files.exists(outputDirectory.resolve(fileName), LinkOption.NOFOLLOW_LINKS)) {
                throw new IOException(outputDirectory.resolve(fileName)
                        + " already exists; choose another --output-directory or remove the file");
            }
        }
        Path stagingDirectory = Files.createTempDirectory(Directories.createDurably(outputDirectory), STAGING_PREFIX);
        List<Path> uncommittedFiles = new ArrayList<>();
        try {
            ExportManifest manifest = writeFiles(copies, sinceId, stagingDirectory);
            for (String fileName : fileNames) {
                uncommittedFiles.add(Files.move(stagingDirectory.resolve(fileName), outputDirectory.resolve(fileName)));
                syncPath(outputDirectory);
            }
            uncommittedFiles.clear();
            return manifest;
        } finally {
            for (Path file : uncommittedFiles.reversed()) {
                Files.delete(file);
            }
            for (String fileName : fileNames) {
                Files.deleteIfExists(stagingDirectory.resolve(fileName));
            }
            Files.delete(stagingDirectory);
        }
    }

    /** Renames the remaining files of an export that was killed after its first rename, when all were durable. */
    public static void finishRenames(BackupView backup, Path directory) throws IOException {
        List<String> fileNames = listFileNames(backup, null);
        if (!Files.exists(directory.resolve(fileNames.getFirst()))
                || Files.exists(directory.resolve(MANIFEST_FILE_NAME))) {
            return;
        }
        try (DirectoryStream<Path> stagingDirectories = Files.newDirectoryStream(directory, STAGING_PREFIX + "*")) {
            for (Path stagingDirectory : stagingDirectories) {
                List<String> stagedNames = fileNames.stream()
                        .filter(name -> Files.exists(stagingDirectory.resolve(name)))
                        .toList();
                if (stagedNames.contains(MANIFEST_FILE_NAME) && !stagedNames.contains(fileNames.getFirst())) {
                    for (String fileName : stagedNames) {
                        Files.move(stagingDirectory.resolve(fileName), directory.resolve(fileName));
                        syncPath(directory);
                    }
                    Files.delete(stagingDirectory);
                }
            }
        }
    }

    /**
     * Returns whether {@code directory} has every file of an export of {@code backup} that lost no range.
     *
     * @throws IOException if a file has the wrong size or digest
     */
    public static boolean hasIntactExport(BackupView backup, Path directory) throws IOException {
        Path manifestFile = directory.resolve(MANIFEST_FILE_NAME);
        if (!Files.exists(manifestFile)) {
            return false;
        }
        JsonNode manifest = Json.MAPPER.readTree(manifestFile.toFile());
        if (!manifest.path("id").asText().equals(backup.id())
                || !manifest.path("lost_ranges").isEmpty()) {
            return false;
        }
        for (DiskSpec disk : backup.spec().listDisks()) {
            Path file = directory.resolve(ExportManifest.formatFileName(disk.name(), null));
            if (!Files.exists(file)) {
                return false;
            }
            if (Files.size(file) != disk.sizeBytes()) {
                throw new IOException("%s has size_bytes=%d, expected %d; remove %s and repeat the export"
                        .formatted(file, Files.size(file), disk.sizeBytes(), directory));
            }
        }
        try {
            var chain = new ExportChain(List.of(directory));
            for (String diskName : chain.listDiskNames()) {
                chain.readDisk(diskName, List.of(), _ -> {});
            }
        } catch (IOException exception) {
            throw new IOException(
                    "%s; remove %s and repeat the export".formatted(exception.getMessage(), directory), exception);
        }
        return true;
    }

    private ExportManifest writeFiles(List<BackupView> copies, @Nullable String sinceId, Path directory)
            throws IOException {
        BackupView backup = copies.getFirst();
        List<ApiClient> regions =
                copies.stream().map(copy -> cluster.getRegion(copy.storedIn())).toList();
        List<ExportManifest.Disk> disks = new ArrayList<>();
        List<LostRange> lostRanges = new ArrayList<>();
        for (DiskSpec disk : backup.spec().listDisks()) {
            Path file =
                    Files.createFile(directory.resolve(ExportManifest.formatFileName(disk.name(), sinceId)), FILE_MODE);
            try (DiskDownload download = new DiskDownload(regions, backup.id(), sinceId, disk, 0, warningListener);
                    DiskFileWriter writer =
                            sinceId == null ? new SparseFileWriter(file, disk) : new IncrementWriter(file, disk)) {
                copyChunks(download, writer);
                disks.add(writer.finishFile());
                lostRanges.addAll(download.listLostRanges());
            }
        }
        ExportManifest manifest = new ExportManifest(
                ExportManifest.getFormatVersion(sinceId), backup.withLostRanges(lostRanges), sinceId, disks);
        Path manifestFile = Files.createFile(directory.resolve(MANIFEST_FILE_NAME), FILE_MODE);
        Files.writeString(
                manifestFile, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(manifest) + "\n");
        syncPath(manifestFile);
        return manifest;
    }

    private void copyChunks(DiskDownload download, DiskFileWriter writer) throws IOException {
        for (SparseStreamReader.Chunk chunk = download.readChunk(); chunk != null; chunk = download.readChunk()) {
            if (Thread.currentThread().isInterrupted()) {
                throw IncompleteException.createForInterrupt();
            }
            writer.writeChunk(chunk);
            receivedBytes += chunk.data().length;
            progressListener.accept(receivedBytes);
        }
    }

    private static List<String> listFileNames(BackupView backup, @Nullable String sinceId) {
        return Stream.concat(
                        backup.spec().listDisks().stream()
                                .map(disk -> ExportManifest.formatFileName(disk.name(), sinceId)),
                        Stream.of(MANIFEST_FILE_NAME))
                .toList();
    }

    private static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
