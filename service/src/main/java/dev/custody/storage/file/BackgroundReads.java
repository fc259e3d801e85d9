package dev.custody.storage.file;

import dev.custody.runtime.EventLoop;
import dev.custody.storage.CorruptDataException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs a shard's reads on a bounded number of threads. A read uses the sources that it found when it was submitted and
 * holds no files, so whatever deletes or overwrites stored blocks waits in {@link #runAfterPendingReads}.
 */
public final class BackgroundReads {
    private static final int MAX_RUNNING_COUNT = 32;

    private static final int MAX_LONG_SCAN_COUNT = 4;

    /** The reads submitted between two barriers. {@code action} is the second barrier's. */
    private static final class Epoch {
        int pendingCount;
        Runnable action = () -> {};
    }

    private final EventLoop loop;
    private final Queue<Runnable> waitingReads = new ArrayDeque<>();
    private final Queue<Epoch> closedEpochs = new ArrayDeque<>();
    private Epoch openEpoch = new Epoch();
    private int runningCount;
    private final Queue<Consumer<Runnable>> waitingScans = new ArrayDeque<>();
    private int longScanCount;

    BackgroundReads(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs {@code read} on another thread, then exactly one of the two callbacks on the event loop. */
    public <T> void submitRead(Supplier<T> read, Consumer<T> onResult, Consumer<CorruptDataException> onDamage) {
        prepareRead(read, onResult, onDamage).run();
    }

    /** Like {@link #submitRead}, but the caller starts the read by running the result, once and soon. It is pending from this call on. */
    public <T> Runnable prepareRead(Supplier<T> read, Consumer<T> onResult, Consumer<CorruptDataException> onDamage) {
        Epoch epoch = openEpoch;
        epoch.pendingCount++;
        return () -> {
            waitingReads.add(() -> loop.runInBackground(() -> runRead(read, onResult, onDamage), callback -> {
                epoch.pendingCount--;
                runningCount--;
                startWaitingRead();
                runDueActions();
                callback.run();
            }));
            startWaitingRead();
        };
    }

    /**
     * Starts {@code scan} on the event loop, never inside this call, once few others are running. It runs its argument when it has
     * ended. This bounds the heap and the threads that scans of all the shard's groups take at once.
     */
    public void startLongScan(Consumer<Runnable> scan) {
        waitingScans.add(scan);
        startWaitingScan();
    }

    public boolean hasRunningRead() {
        return runningCount > 0;
    }

    /** Runs {@code action}, possibly inside this call, once every read submitted so far has finished. */
    public void runAfterPendingReads(Runnable action) {
        openEpoch.action = action;
        closedEpochs.add(openEpoch);
        openEpoch = new Epoch();
        runDueActions();
    }

    private static <T> Runnable runRead(
            Supplier<T> read, Consumer<T> onResult, Consumer<CorruptDataException> onDamage) {
        try {
            T result = read.get();
            return () -> onResult.accept(result);
        } catch (CorruptDataException damage) {
            return () -> onDamage.accept(damage);
        }
    }

    private void startWaitingRead() {
        if (runningCount < MAX_RUNNING_COUNT && !waitingReads.isEmpty()) {
            runningCount++;
            waitingReads.remove().run();
        }
    }

    private void runDueActions() {
        while (!closedEpochs.isEmpty() && closedEpochs.element().pendingCount == 0) {
            closedEpochs.remove().action.run();
        }
    }

    private void startWaitingScan() {
        if (longScanCount < MAX_LONG_SCAN_COUNT && !waitingScans.isEmpty()) {
            longScanCount++;
            Consumer<Runnable> scan = waitingScans.remove();
            loop.execute(() -> scan.accept(() -> {
                longScanCount--;
                startWaitingScan();
            }));
        }
    }
}
