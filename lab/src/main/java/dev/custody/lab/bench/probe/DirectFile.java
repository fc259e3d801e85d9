package dev.custody.lab.bench.probe;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A temporary file of chunks, opened with {@code O_DIRECT}. With a null directory, its operations do nothing. */
final class DirectFile implements Closeable {
    static final int CHUNK_BYTES = 1 << 20;

    private final @Nullable FileChannel channel;

    DirectFile(@Nullable Path directory) throws IOException {
        channel = directory == null
                ? null
                : FileChannel.open(
                        directory.resolve("probe-" + UUID.randomUUID()),
                        CREATE_NEW,
                        READ,
                        WRITE,
                        DELETE_ON_CLOSE,
                        loadDirectOption());
    }

    /** Returns an aligned buffer of random bytes. */
    static ByteBuffer allocateChunk() {
        byte[] content = new byte[CHUNK_BYTES];
        new SplittableRandom().nextBytes(content);
        return ByteBuffer.allocateDirect(CHUNK_BYTES + BLOCK_BYTES)
                .alignedSlice(BLOCK_BYTES)
                .slice(0, CHUNK_BYTES)
                .put(content);
    }

    void readChunk(ByteBuffer chunk, long chunkIndex) throws IOException {
        if (channel != null) {
            checkByteCount(channel.read(chunk.clear(), chunkIndex * CHUNK_BYTES));
        }
    }

    void writeChunk(ByteBuffer chunk, long chunkIndex) throws IOException {
        if (channel != null) {
            checkByteCount(channel.write(chunk.clear(), chunkIndex * CHUNK_BYTES));
        }
    }

    void syncFile() throws IOException {
        if (channel != null) {
            channel.force(false);
        }
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }

    /** A direct reference to this supported JDK class causes a compiler warning that cannot be suppressed. */
    private static OpenOption loadDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("the JDK lacks ExtendedOpenOption.DIRECT", exception);
        }
    }

    private static void checkByteCount(int byteCount) throws IOException {
        if (byteCount != CHUNK_BYTES) {
            throw new IOException("direct I/O returned byteCount=%d, expected %d".formatted(byteCount, CHUNK_BYTES));
        }
    }
}
