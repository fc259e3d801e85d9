package dev.custody.lab.disks;

import static dev.custody.lab.harness.Operator.awaitCondition;
import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.lab.local.LocalNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** One byte of a node's files, with the value that it had when it was located. */
record StoredByte(Path file, long position, byte value) {
    static StoredByte locateByte(Path file, long position) throws IOException {
        return new StoredByte(file, position, readByte(file, position));
    }

    /** Lists the first byte of each copy of {@code block} in the node's shard files with {@code extension}. */
    static List<StoredByte> findBlock(LocalNode node, String extension, byte[] block) throws IOException {
        String pattern = new String(block, StandardCharsets.ISO_8859_1);
        List<StoredByte> copies = new ArrayList<>();
        for (Path shardDirectory : listFiles(node.dataDirectory(), "shard-?")) {
            for (Path file : listFiles(shardDirectory, "*." + extension)) {
                try {
                    int position =
                            Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(pattern);
                    if (position >= 0) {
                        copies.add(new StoredByte(file, position, block[0]));
                    }
                } catch (NoSuchFileException _) {
                    // The running node has deleted the file since it was listed.
                }
            }
        }
        return copies;
    }

    /** Waits until {@code block} has reached a base file or a run, and no other file has a copy of it. */
    static StoredByte awaitBlock(LocalNode node, String extension, byte[] block) {
        String otherExtensions = extension.equals("base") ? "{log,run}" : "{log,base}";
        return awaitCondition("the block is only in a %s file of %s".formatted(extension, node.name()))
                .until(
                        () -> findBlock(node, otherExtensions, block).isEmpty()
                                ? findBlock(node, extension, block)
                                : List.<StoredByte>of(),
                        copies -> copies.size() == 1)
                .getFirst();
    }

    static List<Path> listFiles(Path directory, String glob) throws IOException {
        List<Path> files = new ArrayList<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, glob)) {
            entries.forEach(files::add);
        }
        return files;
    }

    /** Returns the last byte of the checksum of this block of a base file. */
    StoredByte locateChecksum() throws IOException {
        Path checksumFile = file.resolveSibling(file.getFileName().toString().replace(".base", ".checksums"));
        return locateByte(checksumFile, (position / BLOCK_BYTES + 1) * Long.BYTES - 1);
    }

    /** Zeroes this block of a base file and gives it a hole marker, so that reads of it succeed. */
    void replaceBlockWithHole() throws IOException {
        try (FileChannel data = FileChannel.open(file, StandardOpenOption.WRITE);
                FileChannel checksums = FileChannel.open(locateChecksum().file(), StandardOpenOption.WRITE)) {
            data.write(ByteBuffer.allocate(BLOCK_BYTES), position);
            checksums.write(ByteBuffer.allocate(Long.BYTES).putLong(0, 'H'), position / BLOCK_BYTES * Long.BYTES);
        }
    }

    StoredByte flipBit() throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.wrap(new byte[] {(byte) (value ^ 1)}), position);
        }
        return this;
    }

    /** Waits until the byte has its value again, in the same file. */
    void awaitRepair() {
        awaitCondition(this + " is repaired").until(() -> readByte(file, position) == value);
    }

    void awaitFileDeletion() {
        awaitCondition(file + " is deleted").until(() -> Files.notExists(file));
    }

    private static byte readByte(Path file, long position) throws IOException {
        try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
            input.seek(position);
            return input.readByte();
        }
    }
}
