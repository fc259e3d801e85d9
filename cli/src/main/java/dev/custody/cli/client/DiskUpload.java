package dev.custody.cli.client;

import dev.custody.api.model.SparseStreamReader.Chunk;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.cli.nbd.NbdException;
import dev.custody.model.Blocks;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes disjoint chunks to a live disk over NBD, in batches. After a failure, a new connection repeats the batch and so fences the old one. */
final class DiskUpload implements Closeable {
    private static final int BATCH_BYTES = 32 << 20;
    private static final int MAX_ZEROES_BYTES = 1 << 30;
    private static final int MAX_CONSECUTIVE_FAILURES = 8;
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(500);

    private interface Operation<T> {
        T runOn(NbdClient client) throws IOException;
    }

    interface Connector {
        /** Each {@code connectionIndex} selects the next node. */
        NbdClient openConnection(int connectionIndex) throws IOException;
    }

    private final Connector connector;
    private final BooleanSupplier areWritesDelayed;
    private final Deadline deadline;
    private final Consumer<String> warningListener;
    private List<Chunk> batch = new ArrayList<>();
    private long batchBytes;
    private int connectionCount;
    private @Nullable NbdClient connection;

    /** {@code areWritesDelayed} tells whether the group paces or holds its writes, which then have no timeout. */
    DiskUpload(
            Connector connector,
            BooleanSupplier areWritesDelayed,
            Deadline deadline,
            Consumer<String> warningListener) {
        this.areWritesDelayed = areWritesDelayed;
        this.connector = connector;
        this.deadline = deadline;
        this.warningListener = warningListener;
    }

    /** Returns the ranges of the disk that may not read as zero. */
    List<NbdClient.Extent> listDataExtents() throws IOException {
        return runWithRetries(NbdClient::listDataExtents);
    }

    void addChunk(Chunk chunk) {
        if (batchBytes >= BATCH_BYTES) {
            writeBatch();
        }
        batch.add(chunk);
        batchBytes += Math.max(Blocks.BLOCK_BYTES, chunk.data().length);
    }

    /** Returns once every chunk that was added is acknowledged. */
    void writeBatch() {
        List<Chunk> chunks = batch;
        batch = new ArrayList<>();
        batchBytes = 0;
        try {
            runWithRetries(client -> writeChunks(client, chunks));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void close() throws IOException {
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    private <T> T runWithRetries(Operation<T> operation) throws IOException {
        for (int failureCount = 1; ; failureCount++) {
            try {
                NbdClient client = connection != null ? connection : connector.openConnection(connectionCount++);
                connection = client;
                return operation.runOn(client);
            } catch (IOException exception) {
                if (failureCount == MAX_CONSECUTIVE_FAILURES
                        || deadline.hasExpired()
                        || (exception instanceof NbdException refusal
                                && refusal.getErrorCode() == NbdException.ENOSPC)) {
                    throw exception;
                }
                close();
                deadline.sleepFor(RECONNECT_DELAY);
                warningListener.accept(exception.getMessage() + "; resuming on another node");
            }
        }
    }

    /** The client's timeout applies to the time between two replies. */
    private Void writeChunks(NbdClient client, List<Chunk> chunks) throws IOException {
        // A frozen node blocks the sender, which only closing the connection ends.
        CompletableFuture<Void> replies = CompletableFuture.completedFuture(chunks)
                .thenComposeAsync(_ -> sendChunks(client, chunks), BackgroundTasks.EXECUTOR);
        while (true) {
            long replyCount = client.getReplyCount();
            try {
                return client.awaitReply(replies);
            } catch (SocketTimeoutException exception) {
                if (deadline.hasExpired()
                        || replies.isCompletedExceptionally()
                        || (client.getReplyCount() == replyCount && !areWritesDelayed.getAsBoolean())) {
                    throw exception;
                }
            }
        }
    }

    private static CompletableFuture<Void> sendChunks(NbdClient client, List<Chunk> chunks) {
        List<CompletableFuture<Void>> replies = new ArrayList<>();
        for (Chunk chunk : chunks) {
            if (!chunk.isZeroRange()) {
                replies.add(client.writeAsync(chunk.offset(), chunk.data()));
                continue;
            }
            for (long sentBytes = 0; sentBytes < chunk.length(); sentBytes += MAX_ZEROES_BYTES) {
                replies.add(client.writeZeroesAsync(
                        chunk.offset() + sentBytes, (int) Math.min(MAX_ZEROES_BYTES, chunk.length() - sentBytes)));
            }
        }
        return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new));
    }
}
