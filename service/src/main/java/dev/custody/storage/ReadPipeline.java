package dev.custody.storage;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Overlaps consecutive reads of one scan. Each read starts where the previous one ends, which is known once that has
 * scanned its indexes, so only the data is read in parallel. Results are delivered in order.
 */
public final class ReadPipeline {
    public interface Read {
        void start(Slot slot);
    }

    /** The place of one started read in the order of delivery. */
    public final class Slot {
        private @Nullable Runnable delivery;

        /** Lets the next read start. The read that reaches the end does not call this. */
        public void finishScan() {
            isScanning = false;
            startNextRead();
        }

        /** {@code isLast} closes the pipeline just before {@code callback} runs. */
        public void deliver(boolean isLast, Runnable callback) {
            delivery = () -> {
                closed = isLast;
                callback.run();
            };
            deliverInOrder();
        }
    }

    private final Queue<Read> waitingReads = new ArrayDeque<>();
    private final Queue<Slot> slots = new ArrayDeque<>();
    private boolean isScanning;
    private boolean closed;

    public void addRead(Read read) {
        waitingReads.add(read);
        startNextRead();
    }

    /** Starts and delivers nothing more. */
    public void close() {
        closed = true;
    }

    private void startNextRead() {
        if (!closed && !isScanning && !waitingReads.isEmpty()) {
            isScanning = true;
            Slot slot = new Slot();
            slots.add(slot);
            waitingReads.remove().start(slot);
        }
    }

    private void deliverInOrder() {
        while (!closed && !slots.isEmpty()) {
            Runnable delivery = slots.element().delivery;
            if (delivery == null) {
                return;
            }
            slots.remove();
            delivery.run();
        }
    }
}
