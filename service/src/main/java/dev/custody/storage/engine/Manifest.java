package dev.custody.storage.engine;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.file.Checksums;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.Volume;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The root of a shard's durable state. Replacing its file is the commit point of a checkpoint.
 *
 * @param salt a random number in the stamp of every log record
 * @param firstSegmentNumber where replay of the write-ahead log starts
 * @param groupImages one encoded {@link GroupImage} per group
 */
record Manifest(long salt, long firstSegmentNumber, List<byte[]> groupImages) {
    static final String FILE_NAME = "manifest";
    static final String TEMPORARY_FILE_NAME = "manifest.tmp";

    /** Reads the manifest, or writes the first one if the volume has no store yet. */
    static Manifest readOrCreate(Volume volume, RandomGenerator random) {
        volume.deleteFile(TEMPORARY_FILE_NAME);
        // After a crash of the process alone, a manifest can be visible without being durable.
        volume.syncDirectory();
        List<String> fileNames = volume.listFiles();
        if (fileNames.contains(FILE_NAME)) {
            return decode(volume.readFile(FILE_NAME));
        }
        if (fileNames.stream().anyMatch(FileKind::isNumberedFile)) {
            throw new CorruptDataException("file=%s is missing, although data files exist".formatted(FILE_NAME));
        }
        Manifest manifest = new Manifest(random.nextLong(), 1, List.of());
        manifest.writeDurably(volume);
        return manifest;
    }

    void writeDurably(Volume volume) {
        volume.createFile(TEMPORARY_FILE_NAME);
        volume.write(TEMPORARY_FILE_NAME, 0, encode());
        volume.syncFiles(List.of(TEMPORARY_FILE_NAME));
        volume.renameFile(TEMPORARY_FILE_NAME, FILE_NAME);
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
        if (input.limit() < FileKind.HEADER_BYTES || !Checksums.endsWithChecksum(input)) {
            throw new CorruptDataException("file=%s fails its checksum".formatted(FILE_NAME));
        }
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
