package dev.custody.group.delta;

import dev.custody.mirror.ChunkPayload;
import dev.custody.mirror.link.FlowScheduler;
import dev.custody.model.BlockBatch;
import dev.custody.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** Compresses one shard's chunks in the background, except while that saves nothing or would idle the link. */
final class ChunkCompressor {
    /** Below this size, the saving is not worth two thread hand-offs on each side. */
    private static final int MIN_COMPRESSED_BYTES = 2048;

    private static final int MAX_THREAD_COUNT = 4;

    /** One transfer's record of chunks that did not compress. After each further one it skips more chunks. */
    static final class Backoff {
        private static final int MAX_SKIPPED_CHUNK_COUNT = 8;

        private int failureCount;
        private int chunksUntilAttempt;

        private boolean skipChunk() {
            boolean isSkipped = chunksUntilAttempt > 0;
            chunksUntilAttempt = Math.max(0, chunksUntilAttempt - 1);
            return isSkipped;
        }

        private void recordResult(boolean isCompressed) {
            failureCount = isCompressed ? 0 : failureCount + 1;
            chunksUntilAttempt = Math.clamp(failureCount - 1L, 0, MAX_SKIPPED_CHUNK_COUNT);
        }
    }

    private record Task(BlockBatch blocks, Backoff backoff, Consumer<ChunkPayload> callback) {}

    private final EventLoop loop;
    private final FlowScheduler scheduler;
    private final Queue<Task> waitingTasks = new ArrayDeque<>();
    private int runningCount;

    ChunkCompressor(EventLoop loop, FlowScheduler scheduler) {
        this.loop = loop;
        this.scheduler = scheduler;
    }

    /** Calls back on the event loop, inside this call if compression is skipped. */
    void encodeBlocks(BlockBatch blocks, Backoff backoff, Consumer<ChunkPayload> callback) {
        // While the link is the limit, waiting for a thread costs nothing: other shards use the link meanwhile.
        boolean isProcessorLimit =
                runningCount == MAX_THREAD_COUNT && !scheduler.getLinkStatus().saturated();
        if (blocks.getBytes().length < MIN_COMPRESSED_BYTES || isProcessorLimit || backoff.skipChunk()) {
            callback.accept(ChunkPayload.createUncompressed(blocks));
        } else {
            waitingTasks.add(new Task(blocks, backoff, callback));
            startNextTask();
        }
    }

    private void startNextTask() {
        if (runningCount == MAX_THREAD_COUNT || waitingTasks.isEmpty()) {
            return;
        }
        Task task = waitingTasks.remove();
        runningCount++;
        loop.runInBackground(() -> ChunkPayload.compressBlocks(task.blocks()), payload -> {
            runningCount--;
            startNextTask();
            task.backoff().recordResult(payload.isCompressed());
            task.callback().accept(payload);
        });
    }
}
