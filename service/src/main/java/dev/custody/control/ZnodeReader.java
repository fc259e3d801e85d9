package dev.custody.control;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/** Reads znodes in batches, because a request costs far more than a value. Thread-safe. See journal/placement-catalog.md. */
final class ZnodeReader {
    private static final int MAX_BATCH_PATH_COUNT = 256;

    private final ZooKeeper handle;
    private final BiConsumer<String, OpResult.@Nullable GetDataResult> resultListener;
    private final IntConsumer failureListener;
    private final Set<String> queuedPaths = new LinkedHashSet<>();
    private int inFlightBatchCount;

    /** {@code resultListener} gets null for an absent znode, and {@code failureListener} ZooKeeper's code. */
    ZnodeReader(
            ZooKeeper handle,
            BiConsumer<String, OpResult.@Nullable GetDataResult> resultListener,
            IntConsumer failureListener) {
        this.handle = handle;
        this.resultListener = resultListener;
        this.failureListener = failureListener;
    }

    /** Reads {@code path} at once if no batch is in flight, and otherwise with the next one. */
    synchronized void queueRead(String path) {
        queuedPaths.add(path);
        if (inFlightBatchCount == 0) {
            sendQueuedReads();
        }
    }

    synchronized void sendQueuedReads() {
        List<String> paths = List.copyOf(queuedPaths);
        queuedPaths.clear();
        readPaths(paths);
    }

    synchronized void readPaths(List<String> paths) {
        paths.stream().gather(Gatherers.windowFixed(MAX_BATCH_PATH_COUNT)).forEach(batch -> {
            inFlightBatchCount++;
            handle.multi(
                    batch.stream().map(Op::getData).toList(),
                    (code, _, _, results) -> {
                        deliverResults(batch, code, results);
                        finishBatch();
                    },
                    null);
        });
    }

    /** Each read of a batch succeeds or fails by itself. {@code results} is null if the request has failed. */
    private void deliverResults(List<String> paths, int code, @Nullable List<OpResult> results) {
        if (results == null) {
            failureListener.accept(code);
            return;
        }
        for (int index = 0; index < paths.size(); index++) {
            switch (results.get(index)) {
                case OpResult.GetDataResult value -> resultListener.accept(paths.get(index), value);
                case OpResult.ErrorResult error
                when error.getErr() == Code.NONODE.intValue() -> resultListener.accept(paths.get(index), null);
                default -> failureListener.accept(code);
            }
        }
    }

    private synchronized void finishBatch() {
        inFlightBatchCount--;
        sendQueuedReads();
    }
}
