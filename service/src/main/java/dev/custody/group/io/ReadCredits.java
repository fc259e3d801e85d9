package dev.custody.group.io;

import dev.custody.model.Blocks;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.CreditPool;
import dev.custody.runtime.flow.Flow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Bounds the data that one shard's primaries are reading or have not yet sent. Each calling node may hold a quarter, so a
 * slow or failed one does not block the others.
 */
public final class ReadCredits {
    private static final int CALLER_BYTES = Blocks.MAX_REQUEST_BYTES;
    private static final long SHARD_BYTES = 4L * CALLER_BYTES;

    /** A read of up to this size can pass the waiting ones, by using a reserve. */
    private static final int MAX_SMALL_READ_BYTES = 32 << 10;

    private static final int CALLER_RESERVE_BYTES = 2 << 20;
    private static final int SHARD_RESERVE_BYTES = 8 << 20;

    private final EventLoop loop;
    private final CreditPool shardPool;
    private final Map<String, CreditPool> poolsByCaller = new HashMap<>();

    public ReadCredits(EventLoop loop) {
        this.loop = loop;
        shardPool = new CreditPool(loop, SHARD_BYTES, SHARD_RESERVE_BYTES);
    }

    /** Runs {@code start}, possibly inside this call, with the idempotent action that releases the read's memory. */
    public void submitRead(String callerName, Flow flow, int length, Consumer<Runnable> start) {
        new Read(flow, Math.clamp(length, 0, CALLER_BYTES), start)
                .requestCallerCredit(poolsByCaller.computeIfAbsent(
                        callerName, _ -> new CreditPool(loop, CALLER_BYTES, CALLER_RESERVE_BYTES)));
    }

    private final class Read {
        private final Flow flow;
        private final int byteCount;
        private final Consumer<Runnable> start;
        private final List<CreditPool.Credit> credits = new ArrayList<>(2);

        Read(Flow flow, int byteCount, Consumer<Runnable> start) {
            this.flow = flow;
            this.byteCount = byteCount;
            this.start = start;
        }

        void requestCallerCredit(CreditPool callerPool) {
            runWithCredit(callerPool, () -> runWithCredit(shardPool, () -> start.accept(this::releaseCredits)));
        }

        private void runWithCredit(CreditPool pool, Runnable task) {
            credits.add(pool.requestCredit(flow, byteCount, byteCount <= MAX_SMALL_READ_BYTES, task));
            if (credits.getLast().isGranted()) {
                task.run();
            }
        }

        private void releaseCredits() {
            credits.forEach(CreditPool.Credit::releaseCredit);
        }
    }
}
