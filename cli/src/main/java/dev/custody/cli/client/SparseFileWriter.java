package dev.custody.cli.client;

import dev.custody.api.model.SparseStreamReader;
import dev.custody.cli.client.SparseDigest.Range;
import dev.custody.model.DiskSpec;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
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
final class SparseFileWriter implements DiskFileWriter {
    private static final int BATCH_BYTES = 4 << 20;

    private final Path path;
    private final DiskSpec disk;
    private final SparseDigest digest = new SparseDigest();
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

    @Override
    public void writeChunk(SparseStreamReader.Chunk chunk) throws IOException {
        for (Range range : SparseDigest.listRanges(chunk.offset(), chunk.data())) {
            batch.add(range);
            dataBytes += range.endIndex() - range.startIndex();
        }
        batchBytes += chunk.data().length;
        if (batchBytes >= BATCH_BYTES) {
            submitBatch();
        }
    }

    @Override
    public ExportManifest.Disk finishFile() throws IOException {
        submitBatch();
        awaitTasks(batchTasks);
        awaitTasks(List.of(syncTask));
        file.setLength(disk.sizeBytes());
        file.getFD().sync();
        return new ExportManifest.Disk(
                disk.name(), path.getFileName().toString(), disk.sizeBytes(), dataBytes, digest.finishDigest(), null);
    }

    @Override
    public void close() throws IOException {
        executor.close();
        file.close();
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
        batchTasks = List.of(
                executor.submit(() -> ranges.forEach(digest::addRange)), executor.submit(() -> writeRanges(ranges)));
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
