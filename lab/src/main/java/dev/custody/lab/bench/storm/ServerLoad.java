package dev.custody.lab.bench.storm;

import dev.custody.lab.bench.ParallelTasks;
import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/** The {@link ServerWriter}s of many groups, which start and stop together. */
final class ServerLoad implements Closeable {
    private final Map<Integer, ServerWriter> writersByGroupIndex;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private Future<?> completion = CompletableFuture.completedFuture(null);

    ServerLoad(Map<Integer, ServerWriter> writersByGroupIndex) {
        this.writersByGroupIndex = writersByGroupIndex;
    }

    void attachDisks() throws IOException {
        ParallelTasks.runForEach(
                writersByGroupIndex.values(), StormCluster.CONCURRENT_GROUP_COUNT, ServerWriter::attachDisks);
    }

    void startWriters() {
        long startNanos = StormClock.readNanos();
        completion = ParallelTasks.startTask(() -> ParallelTasks.runForEach(
                writersByGroupIndex.values(),
                Math.max(1, writersByGroupIndex.size()),
                writer -> writer.runSchedule(startNanos, stopSignal)));
    }

    boolean hasEnded() {
        return completion.isDone();
    }

    /** Makes the writers end after their outstanding writes. */
    void requestStop() {
        stopSignal.countDown();
    }

    /** Waits for the writers to end, and returns their logs by group index. Throws if any write failed. */
    Map<Integer, WriteLog> awaitLogs() throws IOException {
        ParallelTasks.awaitTask(completion);
        return writersByGroupIndex.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().finishLog()));
    }

    /** After a failure it interrupts the writers. */
    @Override
    public void close() throws IOException {
        completion.cancel(true);
        for (ServerWriter writer : writersByGroupIndex.values()) {
            writer.close();
        }
    }
}
