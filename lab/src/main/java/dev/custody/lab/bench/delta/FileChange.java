package dev.custody.lab.bench.delta;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Consecutive changed blocks at {@code position} in two versions of a file, and their offset on a disk. */
record FileChange(Path oldFile, Path newFile, long position, int length, long diskOffset) {
    private static final int MAX_LENGTH = 64 * BLOCK_BYTES;

    /**
     * Compares two files, or the files of equal name in two directories, which are laid out on the disk in name order.
     *
     * @param includesEqualBlocks whether a block that is equal in both counts as changed, unless it is zero
     */
    static List<FileChange> listChanges(Path oldPath, Path newPath, boolean includesEqualBlocks) throws IOException {
        List<FileChange> changes = new ArrayList<>();
        long diskOffset = 0;
        try (Stream<Path> paths = Files.walk(newPath)) {
            for (Path newFile : paths.filter(Files::isRegularFile).sorted().toList()) {
                Path oldFile = oldPath.resolve(newPath.relativize(newFile));
                long fileBytes = Math.ceilDiv(Files.size(newFile), BLOCK_BYTES) * BLOCK_BYTES;
                for (long position = 0; position < fileBytes; position += MAX_LENGTH) {
                    int length = (int) Math.min(MAX_LENGTH, fileBytes - position);
                    changes.addAll(new FileChange(oldFile, newFile, position, length, diskOffset + position)
                            .listChangedRanges(includesEqualBlocks));
                }
                diskOffset += fileBytes;
            }
        }
        return changes;
    }

    byte[] readOldContent() throws IOException {
        return readContent(oldFile);
    }

    byte[] readNewContent() throws IOException {
        return readContent(newFile);
    }

    private List<FileChange> listChangedRanges(boolean includesEqualBlocks) throws IOException {
        byte[] oldContent = readOldContent();
        byte[] newContent = readNewContent();
        byte[] zeroes = new byte[length];
        List<FileChange> ranges = new ArrayList<>();
        int startOffset = 0;
        for (int offset = 0; offset <= length; offset += BLOCK_BYTES) {
            boolean isChanged = offset < length
                    && (!isBlockEqual(newContent, oldContent, offset)
                            || (includesEqualBlocks && !isBlockEqual(newContent, zeroes, offset)));
            if (!isChanged) {
                if (startOffset < offset) {
                    ranges.add(new FileChange(
                            oldFile, newFile, position + startOffset, offset - startOffset, diskOffset + startOffset));
                }
                startOffset = offset + BLOCK_BYTES;
            }
        }
        return ranges;
    }

    private static boolean isBlockEqual(byte[] first, byte[] second, int offset) {
        return Arrays.equals(first, offset, offset + BLOCK_BYTES, second, offset, offset + BLOCK_BYTES);
    }

    /** A missing file, and the range after the end of a file, read as zeroes. */
    private byte[] readContent(Path file) throws IOException {
        if (!Files.exists(file) || Files.size(file) <= position) {
            return new byte[length];
        }
        try (InputStream input = Files.newInputStream(file)) {
            input.skipNBytes(position);
            return Arrays.copyOf(input.readNBytes(length), length);
        }
    }
}
