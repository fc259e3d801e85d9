package dev.custody.cli.client;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.Digests;
import dev.custody.model.DiskSpec;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Writes a disk as a raw file with holes for its zero blocks, and computes {@link ExportManifest.Disk}. Hashing, writing
 * and syncing each run on a thread of their own, one batch behind the download.
 */
final class SparseFileWriter implements Closeable {
    private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];

    private static final int BATCH_BYTES = 4 << 20;

    /** Consecutive blocks that are not zero, at {@code diskOffset}. */
    private record Range(long diskOffset, byte[] data, int startIndex, int endIndex) {}

    private final Path path;
    private final DiskSpec disk;
    private final MessageDigest digest = Digests.createSha256();
    private final RandomAccessFile file;
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private List<Range> batch = new ArrayList<>();
    private long batchBytes;
    private long dataBytes;
    private List<Future<?>> batchTasks = List.of();
    private Future<?> syncTask = CompletableFuture.completedFuture(null);

    SparseFileWriter(Path path, DiskSpec disk) throws IOException {
        this.path = path;
        this.disk = disk;
        this.file = new RandomAccessFile(path.toFile(), "rw");
    }

    /** Calls come in ascending order of {@code offset}, which is a multiple of the block size. */
    void writeData(long offset, byte[] data) throws IOException {
        int runStart = 0;
        for (int blockStart = 0; blockStart < data.length; blockStart += BLOCK_BYTES) {
            int length = Math.min(BLOCK_BYTES, data.length - blockStart);
            if (Arrays.equals(data, blockStart, blockStart + length, ZERO_BLOCK, 0, length)) {
                addRange(offset, data, runStart, blockStart);
                runStart = blockStart + length;
            }
        }
        addRange(offset, data, runStart, data.length);
        batchBytes += data.length;
        if (batchBytes >= BATCH_BYTES) {
            submitBatch();
        }
    }

    /** Extends the file to the disk's size and makes it durable. */
    ExportManifest.Disk finishFile() throws IOException {
        submitBatch();
        awaitTasks(batchTasks);
        awaitTasks(List.of(syncTask));
        file.setLength(disk.sizeBytes());
        file.getFD().sync();
        return new ExportManifest.Disk(
                disk.name(),
                path.getFileName().toString(),
                disk.sizeBytes(),
                dataBytes,
                HexFormat.of().formatHex(digest.digest()));
    }

    @Override
    public void close() throws IOException {
        executor.close();
        file.close();
    }

    private void addRange(long offset, byte[] data, int startIndex, int endIndex) {
        if (startIndex < endIndex) {
            batch.add(new Range(offset + startIndex, data, startIndex, endIndex));
            dataBytes += endIndex - startIndex;
        }
    }

    private void submitBatch() throws IOException {
        awaitTasks(batchTasks);
        if (syncTask.isDone() && !batchTasks.isEmpty()) {
            awaitTasks(List.of(syncTask));
            syncTask = executor.submit(this::syncFile);
        }
        List<Range> ranges = batch;
        batch = new ArrayList<>();
        batchBytes = 0;
        batchTasks = List.of(executor.submit(() -> hashRanges(ranges)), executor.submit(() -> writeRanges(ranges)));
    }

    private void hashRanges(List<Range> ranges) {
        for (Range range : ranges) {
            for (int index = range.startIndex(); index < range.endIndex(); index += BLOCK_BYTES) {
                digest.update(
                        ByteBuffer.allocate(Long.BYTES).putLong(0, range.diskOffset() + index - range.startIndex()));
                digest.update(range.data(), index, Math.min(BLOCK_BYTES, range.endIndex() - index));
            }
        }
    }

    private Path writeRanges(List<Range> ranges) throws IOException {
        for (Range range : ranges) {
            file.seek(range.diskOffset());
            file.write(range.data(), range.startIndex(), range.endIndex() - range.startIndex());
        }
        return path;
    }

    private Path syncFile() throws IOException {
        file.getFD().sync();
        return path;
    }

    private void awaitTasks(List<Future<?>> tasks) throws IOException {
        try {
            for (Future<?> task : tasks) {
                task.get();
            }
        } catch (ExecutionException exception) {
            throw new IOException("cannot write %s: %s".formatted(path, exception.getMessage()), exception);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw IncompleteException.createForInterrupt();
        }
    }
}
