package dev.custody.cli.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.Json;
import dev.custody.api.model.SparseStreamReader.Chunk;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.model.Blocks;
import dev.custody.model.DiskSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A full export and its increments, which together hold the disks of the last one's backup. */
public final class ExportChain {
    private record Export(
            String id,
            @Nullable String sinceId,
            JsonNode spec,
            boolean hasLostRanges,
            Map<String, DiskFileReader> readersByDisk) {}

    private final List<Export> exports = new ArrayList<>();

    /** Reads the manifests, and throws unless each follows the one before. */
    public ExportChain(List<Path> directories) throws IOException {
        String previousId = null;
        for (Path directory : directories) {
            Export export = readExport(directory);
            if (!Objects.equals(export.sinceId(), previousId)) {
                throw new IOException("%s holds %s, expected %s; list a full export, and then its increments in order"
                        .formatted(directory, describeKind(export.sinceId()), describeKind(previousId)));
            }
            exports.add(export);
            previousId = export.id();
        }
    }

    public List<String> listBackupIds() {
        return exports.stream().map(Export::id).toList();
    }

    public List<String> listBackupsWithLostRanges() {
        return exports.stream().filter(Export::hasLostRanges).map(Export::id).toList();
    }

    JsonNode getSpec() {
        return exports.getLast().spec();
    }

    List<String> listDiskNames() {
        return List.copyOf(exports.getLast().readersByDisk().keySet());
    }

    /**
     * Passes on the writes that turn a disk into the last backup's, if it reads as zero outside {@code dirtyExtents}. Each has final
     * content, so they may be repeated in any order, by overlapping imports too. Throws after any file that is damaged.
     */
    void readDisk(String diskName, List<NbdClient.Extent> dirtyExtents, Consumer<Chunk> consumer) throws IOException {
        var overwritten = new OverwrittenBlocks();
        long minSizeBytes = Long.MAX_VALUE;
        for (Export export : exports.reversed()) {
            // After a restore in place, a backup can lack a disk of the one before, or have a smaller one.
            DiskFileReader reader = export.readersByDisk().get(diskName);
            if (reader == null) {
                break;
            }
            long endOffset = Math.min(minSizeBytes, reader.disk().sizeBytes());
            boolean overwritesLaterChunks = reader.isIncrement() || !dirtyExtents.isEmpty();
            reader.readChunks(chunk -> overwritten.filterChunk(chunk, endOffset, overwritesLaterChunks, consumer));
            minSizeBytes = endOffset;
        }
        for (NbdClient.Extent extent : dirtyExtents) {
            long offset = extent.offset() - extent.offset() % Blocks.BLOCK_BYTES;
            var zeroes = new Chunk(offset, extent.offset() + extent.length() - offset, new byte[0], false);
            overwritten.filterChunk(zeroes, Long.MAX_VALUE, false, consumer);
        }
    }

    private static Export readExport(Path directory) throws IOException {
        Path manifestFile = directory.resolve(BackupExporter.MANIFEST_FILE_NAME);
        try {
            return parseManifest(Json.MAPPER.readTree(Files.readAllBytes(manifestFile)), directory);
        } catch (JsonProcessingException | IllegalArgumentException exception) {
            throw new IOException("%s is invalid: %s".formatted(manifestFile, exception.getMessage()), exception);
        }
    }

    private static Export parseManifest(JsonNode manifest, Path directory) throws JsonProcessingException {
        String sinceId = manifest.path("since").textValue();
        if (manifest.required("format_version").asInt() != ExportManifest.getFormatVersion(sinceId)) {
            throw new IllegalArgumentException("format_version=%s, expected %d for %s"
                    .formatted(
                            manifest.get("format_version"),
                            ExportManifest.getFormatVersion(sinceId),
                            describeKind(sinceId)));
        }
        Map<String, DiskFileReader> readersByDisk = new LinkedHashMap<>();
        for (JsonNode disk : manifest.required("disks")) {
            String diskName = disk.required("name").asText();
            readersByDisk.put(
                    diskName,
                    new DiskFileReader(
                            directory.resolve(ExportManifest.formatFileName(diskName, sinceId)),
                            Json.MAPPER.treeToValue(disk, ExportManifest.Disk.class),
                            sinceId != null));
        }
        List<DiskSpec> fileDisks = readersByDisk.values().stream()
                .map(reader -> new DiskSpec(reader.disk().name(), reader.disk().sizeBytes()))
                .toList();
        List<DiskSpec> specDisks = new ArrayList<>();
        for (JsonNode server : manifest.requiredAt("/spec/servers")) {
            for (JsonNode disk : server.required("disks")) {
                specDisks.add(Json.MAPPER.treeToValue(disk, DiskSpec.class));
            }
        }
        if (!fileDisks.equals(specDisks)) {
            throw new IllegalArgumentException(
                    "its disks %s differ from those of its spec, %s".formatted(fileDisks, specDisks));
        }
        return new Export(
                manifest.required("id").asText(),
                sinceId,
                manifest.required("spec"),
                !manifest.path("lost_ranges").isEmpty(),
                readersByDisk);
    }

    private static String describeKind(@Nullable String sinceId) {
        return sinceId == null ? "a full export" : "the increment since " + sinceId;
    }
}
