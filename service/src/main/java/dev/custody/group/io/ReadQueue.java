package dev.custody.group.io;

import dev.custody.model.Blocks;
import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Bounds the data that one shard's primaries are reading or have not yet sent. Calling nodes are served round-robin, and
 * each may hold a quarter, so a slow or failed one does not block the others.
 */
public final class ReadQueue {
    private static final int MAX_CALLER_BYTES = Blocks.MAX_REQUEST_BYTES;
    private static final long MAX_SHARD_BYTES = 4L * MAX_CALLER_BYTES;

    /** An older read is refused, because its caller may have failed or timed out. Any other caller resends it. */
    private static final long MAX_WAIT_MILLIS = 5_000;

    private record WaitingRead(int byteCount, long arrivalMillis, Consumer<Reservation> start, Runnable retryLater) {}

    private final EventLoop loop;
    private final CoalescedTask startTask;
    private final Map<String, Integer> heldBytesByCaller = new HashMap<>();
    private long shardBytes;

    /** In round-robin order. No queue is empty. */
    private final Map<String, Queue<WaitingRead>> waitingReadsByCaller = new LinkedHashMap<>();

    public ReadQueue(EventLoop loop) {
        this.loop = loop;
        this.startTask = new CoalescedTask(loop, this::startNextRead);
    }

    /** Runs either {@code start}, possibly inside this call, or {@code retryLater}. */
    public void submitRead(String callerName, int length, Consumer<Reservation> start, Runnable retryLater) {
        int byteCount = Math.min(length, MAX_CALLER_BYTES);
        if (waitingReadsByCaller.isEmpty() && fitsCaller(callerName, byteCount) && fitsShard(byteCount)) {
            start.accept(reserveBytes(callerName, byteCount));
            return;
        }
        waitingReadsByCaller
                .computeIfAbsent(callerName, _ -> new ArrayDeque<>())
                .add(new WaitingRead(byteCount, loop.getMonotonicMillis(), start, retryLater));
        startTask.scheduleRun();
    }

    private void startNextRead() {
        var next = waitingReadsByCaller.entrySet().stream()
                .filter(entry ->
                        fitsCaller(entry.getKey(), entry.getValue().element().byteCount()))
                .findFirst()
                .orElse(null);
        // Smaller reads of later callers must not pass, or they would starve this one.
        if (next == null || !fitsShard(next.getValue().element().byteCount())) {
            return;
        }
        String callerName = next.getKey();
        Queue<WaitingRead> reads = next.getValue();
        WaitingRead read = reads.remove();
        waitingReadsByCaller.remove(callerName);
        if (!reads.isEmpty()) {
            waitingReadsByCaller.put(callerName, reads);
        }
        startTask.scheduleRun();
        if (loop.getMonotonicMillis() - read.arrivalMillis() > MAX_WAIT_MILLIS) {
            read.retryLater().run();
        } else {
            read.start().accept(reserveBytes(callerName, read.byteCount()));
        }
    }

    private boolean fitsCaller(String callerName, int byteCount) {
        return heldBytesByCaller.getOrDefault(callerName, 0) + byteCount <= MAX_CALLER_BYTES;
    }

    private boolean fitsShard(int byteCount) {
        return shardBytes + byteCount <= MAX_SHARD_BYTES;
    }

    private Reservation reserveBytes(String callerName, int byteCount) {
        addBytes(callerName, byteCount);
        return new Reservation(callerName, byteCount);
    }

    private void addBytes(String callerName, int byteCount) {
        heldBytesByCaller.merge(callerName, byteCount, Integer::sum);
        shardBytes += byteCount;
    }

    /** The memory of one started read. */
    public final class Reservation {
        private final String callerName;
        private int byteCount;

        private Reservation(String callerName, int byteCount) {
            this.callerName = callerName;
            this.byteCount = byteCount;
        }

        /** It is idempotent, and starts no read inside this call. */
        public void releaseBytes() {
            addBytes(callerName, -byteCount);
            byteCount = 0;
            if (!waitingReadsByCaller.isEmpty()) {
                startTask.scheduleRun();
            }
        }
    }
}
