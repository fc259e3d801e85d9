package dev.custody.servers.process;

import dev.custody.model.ServerLogs;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/** A file to which a server appends its output. It shares the volume with the replicas, so its size is bounded. */
record ServerLogFile(Path path) {
    static final long MAX_BYTES = 64 << 20;
    private static final int RETAINED_BYTES = 4 << 20;

    /** The server holds the file open, so it is truncated, and not renamed. The copy follows, because the volume may be full. */
    void rotateIfLarge() throws IOException {
        if (path.toFile().length() <= MAX_BYTES) {
            return;
        }
        byte[] tail = readTail(path, RETAINED_BYTES);
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
            channel.truncate(0);
        }
        Files.write(getRotatedPath(), tail);
    }

    String readLatestOutput() throws IOException {
        byte[] current = readTail(path, ServerLogs.MAX_TAIL_BYTES);
        byte[] rotated = readTail(getRotatedPath(), ServerLogs.MAX_TAIL_BYTES - current.length);
        byte[] output = Arrays.copyOf(rotated, rotated.length + current.length);
        System.arraycopy(current, 0, output, rotated.length, current.length);
        return new String(output, StandardCharsets.UTF_8);
    }

    private Path getRotatedPath() {
        return path.resolveSibling(path.getFileName() + ".1");
    }

    private static byte[] readTail(Path file, int maxBytes) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            var _ = input.skip(Math.max(0, Files.size(file) - maxBytes));
            return input.readNBytes(maxBytes);
        } catch (NoSuchFileException _) {
            return new byte[0];
        }
    }
}
