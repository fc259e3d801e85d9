package dev.custody.group;

import dev.custody.runtime.EventLoop;
import dev.custody.storage.ShardStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** Holds back block writes, in arrival order, while the store's checkpoints catch up with its log. */
final class WriteAdmission {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private final EventLoop loop;
    private final ShardStore store;
    private final Queue<Runnable> waitingWrites = new ArrayDeque<>();

    WriteAdmission(EventLoop loop, ShardStore store) {
        this.loop = loop;
        this.store = store;
    }

    void runWhenAdmitted(Runnable write) {
        if (waitingWrites.isEmpty()) {
            if (!mustWait()) {
                write.run();
                return;
            }
            loop.schedule(POLL_INTERVAL, this::admitWaitingWrites);
        }
        waitingWrites.add(write);
    }

    /** On a full volume a checkpoint may never run, and the write is refused instead. */
    private boolean mustWait() {
        return store.isBacklogged() && store.getAvailableBytes() > 0;
    }

    private void admitWaitingWrites() {
        while (!waitingWrites.isEmpty() && !mustWait()) {
            waitingWrites.remove().run();
        }
        if (!waitingWrites.isEmpty()) {
            loop.schedule(POLL_INTERVAL, this::admitWaitingWrites);
        }
    }
}
