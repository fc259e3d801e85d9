package dev.custody.nbd;

import dev.custody.runtime.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files to which one shard moves the data of stalled writes. They are not synced, because no such write has been
 * acknowledged, and its connection ends with the process.
 */
public final class SpillDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(SpillDirectory.class);

    record SpillFile(Path path, long checksum) {}

    private final EventLoop loop;
    private final Path directory;
    private final LongSupplier availableBytes;
    private long unwrittenBytes;
    private long nextFileNumber;

    private SpillDirectory(EventLoop loop, Path directory, LongSupplier availableBytes) {
        this.loop = loop;
        this.directory = directory;
        this.availableBytes = availableBytes;
    }

    /** Deletes the files of an earlier process. {@code availableBytes} is the space that clients' data may take. */
    public static SpillDirectory openDirectory(EventLoop loop, Path directory, LongSupplier availableBytes)
            throws IOException {
        if (Files.exists(directory)) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
                for (Path file : files) {
                    Files.delete(file);
                }
            }
        }
        return new SpillDirectory(loop, directory, availableBytes);
    }

    /** {@code callback} receives nothing if the volume cannot take {@code data}. */
    void writeFile(byte[] data, Consumer<Optional<SpillFile>> callback) {
        int byteCount = data.length;
        if (unwrittenBytes + byteCount > availableBytes.getAsLong()) {
            callback.accept(Optional.empty());
            return;
        }
        unwrittenBytes += byteCount;
        Path path = directory.resolve(Long.toString(nextFileNumber++));
        loop.runInBackground(() -> tryWriteFile(path, data), file -> {
            unwrittenBytes -= byteCount;
            callback.accept(file);
        });
    }

    /** A failure halts the node, as a failed disk does. Its clients then resend their unanswered writes. */
    void readFile(SpillFile file, Consumer<byte[]> callback) {
        loop.runInBackground(
                () -> {
                    try {
                        byte[] data = Files.readAllBytes(file.path());
                        if (computeChecksum(data) != file.checksum()) {
                            throw new IOException("checksum mismatch");
                        }
                        return data;
                    } catch (IOException exception) {
                        throw new UncheckedIOException(
                                "cannot read the data of a write from " + file.path(), exception);
                    }
                },
                callback);
    }

    void deleteFile(SpillFile file) {
        loop.runInBackground(() -> file.path().toFile().delete(), _ -> {});
    }

    private Optional<SpillFile> tryWriteFile(Path path, byte[] data) {
        try {
            Files.createDirectories(directory);
            return Optional.of(new SpillFile(Files.write(path, data), computeChecksum(data)));
        } catch (IOException exception) {
            LOG.warn("a stalled write stays in memory, because {} cannot be written: {}", path, exception.toString());
            var _ = path.toFile().delete();
            return Optional.empty();
        }
    }

    private static long computeChecksum(byte[] data) {
        var checksum = new CRC32C();
        checksum.update(data);
        return checksum.getValue();
    }
}
