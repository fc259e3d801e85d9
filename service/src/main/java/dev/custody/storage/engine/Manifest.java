package dev.custody.storage.engine;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.UnreadableSectorException;
import dev.custody.storage.file.Checksums;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.Volume;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The root of a shard's durable state, in two files. A checkpoint changes nothing that the previous manifest needs until it has
 * replaced both, so either file is valid by itself, even if a crash has left them different.
 *
 * @param salt a random number in the stamp of every log record
 * @param firstSegmentNumber where replay of the write-ahead log starts
 * @param groupImages one encoded {@link GroupImage} per group
 */
record Manifest(long salt, long firstSegmentNumber, List<byte[]> groupImages) {
    static final String FILE_NAME = "manifest";
    static final String COPY_FILE_NAME = "manifest.copy";
    private static final String TEMPORARY_SUFFIX = ".tmp";
    static final String TEMPORARY_FILE_NAME = FILE_NAME + TEMPORARY_SUFFIX;
    private static final List<String> FILE_NAMES = List.of(FILE_NAME, COPY_FILE_NAME);
    private static final Logger LOG = LoggerFactory.getLogger(Manifest.class);

    /** Reads the manifest and makes its two files equal, or writes the first one if the volume has no store yet. */
    static Manifest readOrCreate(Volume volume, RandomGenerator random) {
        FILE_NAMES.forEach(name -> volume.deleteFile(name + TEMPORARY_SUFFIX));
        // After a crash of the process alone, a manifest can be visible without being durable.
        volume.syncDirectory();
        if (volume.listFiles().stream().noneMatch(name -> FILE_NAMES.contains(name) || FileKind.isNumberedFile(name))) {
            Manifest manifest = new Manifest(random.nextLong(), 1, List.of());
            manifest.writeDurably(volume);
            return manifest;
        }
        Map<String, ByteBuffer> intactFiles = readIntactFiles(volume);
        ByteBuffer content = intactFiles.values().iterator().next();
        Manifest manifest = decode(content.duplicate());
        replaceFiles(
                volume,
                FILE_NAMES.stream()
                        .filter(name -> !content.equals(intactFiles.get(name)))
                        .toList(),
                content);
        return manifest;
    }

    void writeDurably(Volume volume) {
        replaceFiles(volume, FILE_NAMES, encode());
    }

    /** Returns at least one file's content by name, in the order of {@link #FILE_NAMES}. */
    private static Map<String, ByteBuffer> readIntactFiles(Volume volume) {
        List<String> existingNames = volume.listFiles();
        Map<String, ByteBuffer> intactFiles = new LinkedHashMap<>();
        UnreadableSectorException readError;
        do {
            readError = null;
            for (String name :
                    FILE_NAMES.stream().filter(existingNames::contains).toList()) {
                try {
                    intactFiles.put(name, readVerified(volume, name));
                } catch (CorruptDataException damage) {
                    readError = damage instanceof UnreadableSectorException error ? error : readError;
                    LOG.error("a copy of the manifest is damaged: {}", damage.getMessage());
                }
            }
        } while (intactFiles.isEmpty() && readError != null && volume.waitForReadRetry());
        if (intactFiles.isEmpty() && readError != null) {
            // The error can end and affect all replicas, so the shard must not be set aside as damaged.
            throw new UncheckedIOException(
                    ("cannot read files=%s of %s. Start the node again once its disk works or, to have that shard's replicas"
                                    + " rebuilt from other nodes, rename that directory first")
                            .formatted(FILE_NAMES, volume),
                    new IOException(readError));
        } else if (intactFiles.isEmpty()) {
            throw new CorruptDataException("files=%s are both damaged or missing".formatted(FILE_NAMES));
        }
        return intactFiles;
    }

    private static ByteBuffer readVerified(Volume volume, String name) {
        ByteBuffer content = volume.readFile(name);
        if (content.limit() < FileKind.HEADER_BYTES || !Checksums.endsWithChecksum(content)) {
            throw new CorruptDataException("file=%s fails its checksum".formatted(name));
        }
        return content;
    }

    private static void replaceFiles(Volume volume, List<String> names, ByteBuffer content) {
        for (String name : names) {
            String temporaryName = name + TEMPORARY_SUFFIX;
            volume.createFile(temporaryName);
            volume.write(temporaryName, 0, content.duplicate());
            volume.syncFiles(List.of(temporaryName));
            volume.renameFile(temporaryName, name);
        }
        volume.syncDirectory();
    }

    private ByteBuffer encode() {
        long length = FileKind.HEADER_BYTES
                + 2 * Long.BYTES
                + Integer.BYTES
                + groupImages.stream()
                        .mapToLong(image -> Integer.BYTES + image.length)
                        .sum();
        ByteBuffer output = ByteBuffer.allocate(Math.toIntExact(length));
        output.put(FileKind.MANIFEST.encodeHeader()).putLong(salt).putLong(firstSegmentNumber);
        groupImages.forEach(image -> output.putInt(image.length).put(image));
        return Checksums.appendChecksum(output);
    }

    private static Manifest decode(ByteBuffer input) {
        if (!FileKind.MANIFEST.matchesHeader(input)) {
            throw new IllegalStateException("file=%s has formatVersion=%d, expected %d"
                    .formatted(FILE_NAME, input.getInt(Integer.BYTES), FileKind.FORMAT_VERSION));
        }
        input.position(FileKind.HEADER_BYTES);
        Manifest manifest = new Manifest(input.getLong(), input.getLong(), new ArrayList<>());
        while (input.remaining() > Integer.BYTES) {
            byte[] image = new byte[input.getInt()];
            input.get(image);
            manifest.groupImages().add(image);
        }
        return manifest;
    }
}
