package dev.custody.storage;

import dev.custody.model.Blocks;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the changes between two layers as consecutive slices, several at a time, without blocking the event loop. Close
 * it before either layer stops being retained.
 */
public final class ChangeReader {
    private static final class Request {
        final int maxBlockCount;
        final int maxExtentCount;

        /** Delivers the slice or the damage; null until the read has finished. */
        @Nullable
        Runnable delivery;

        Request(int maxBlockCount, int maxExtentCount) {
            this.maxBlockCount = maxBlockCount;
            this.maxExtentCount = maxExtentCount;
        }
    }

    private final Layers layers;
    private final long baseLayerId;
    private final long layerId;
    private final Consumer<Layers.BlockSlice> onSlice;
    private final Consumer<CorruptDataException> onDamage;
    private final Queue<Request> waitingRequests = new ArrayDeque<>();
    private final Queue<Request> startedRequests = new ArrayDeque<>();
    private long nextAddress;

    /** Whether the end address of the last started request, where the next one starts, is still unknown. */
    private boolean isScanning;

    private boolean closed;

    /**
     * The callbacks run in address order, never inside a call. The reader closes itself before it delivers damage or
     * the slice that ends at {@link Blocks#END_ADDRESS}, so surplus requests get no callback.
     */
    public ChangeReader(
            Layers layers,
            long baseLayerId,
            long layerId,
            long startAddress,
            Consumer<Layers.BlockSlice> onSlice,
            Consumer<CorruptDataException> onDamage) {
        this.layers = layers;
        this.baseLayerId = baseLayerId;
        this.layerId = layerId;
        this.onSlice = onSlice;
        this.onDamage = onDamage;
        nextAddress = startAddress;
    }

    /** Requests the slice after those requested so far. The caller bounds how many are pending. */
    public void requestSlice(int maxBlockCount, int maxExtentCount) {
        waitingRequests.add(new Request(maxBlockCount, maxExtentCount));
        startNextRequest();
    }

    /** Drops all pending callbacks. Idempotent. */
    public void close() {
        closed = true;
    }

    private void startNextRequest() {
        if (closed || isScanning || waitingRequests.isEmpty()) {
            return;
        }
        Request request = waitingRequests.remove();
        startedRequests.add(request);
        isScanning = true;
        layers.readChangesInBackground(
                new Layers.Query(
                        baseLayerId,
                        layerId,
                        nextAddress,
                        Blocks.END_ADDRESS,
                        request.maxBlockCount,
                        request.maxExtentCount),
                this::continueAt,
                slice -> completeRequest(request, () -> {
                    closed = slice.endAddress() == Blocks.END_ADDRESS;
                    onSlice.accept(slice);
                }),
                damage -> completeRequest(request, () -> {
                    closed = true;
                    onDamage.accept(damage);
                }));
    }

    private void continueAt(long address) {
        if (address < Blocks.END_ADDRESS) {
            nextAddress = address;
            isScanning = false;
            startNextRequest();
        }
    }

    private void completeRequest(Request request, Runnable delivery) {
        request.delivery = delivery;
        while (!closed && !startedRequests.isEmpty()) {
            Runnable nextDelivery = startedRequests.element().delivery;
            if (nextDelivery == null) {
                return;
            }
            startedRequests.remove();
            nextDelivery.run();
        }
    }
}
