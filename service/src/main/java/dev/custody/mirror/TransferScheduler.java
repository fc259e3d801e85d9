package dev.custody.mirror;

import dev.custody.runtime.EventLoop;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.transport.Network;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/** Shares one shard's window of unacknowledged link bytes among its transfers: by rank, then smallest first. */
public final class TransferScheduler {
    /** Three nodes with four shards each cover the 100 MB that a 10 Gb/s link holds at 80 ms. */
    private static final long WINDOW_BYTES = 16 << 20;

    /** Holds the sort key, which must not change while the transfer is queued. */
    private record Queued(DeltaTransfer transfer, int rank, long byteCount) {}

    private final EventLoop loop;
    private final Network link;
    private final int chunkBlockCount;
    private final Queue<Queued> readyTransfers =
            new PriorityQueue<>(Comparator.comparingInt(Queued::rank).thenComparingLong(Queued::byteCount));
    private final Map<DeltaTransfer, Queued> queuedByTransfer = new HashMap<>();

    private long inFlightBytes;
    private boolean isSendScheduled;

    public TransferScheduler(EventLoop loop, Network link, int chunkBlockCount) {
        this.chunkBlockCount = chunkBlockCount;
        this.loop = loop;
        this.link = link;
    }

    /** Queues a transfer that resumes at {@code startAddress}. It reports corrupt data, and reads it again later. */
    public DeltaTransfer startTransfer(
            DeltaTransfer.Plan plan, long startAddress, Layers layers, Consumer<CorruptDataException> onCorruption) {
        DeltaTransfer transfer = new DeltaTransfer(plan, startAddress, layers, this, loop, link, onCorruption);
        enqueueTransfer(transfer);
        return transfer;
    }

    void enqueueTransfer(DeltaTransfer transfer) {
        Queued queued = new Queued(transfer, transfer.getPlan().rank(), transfer.getRemainingBytes());
        if (queuedByTransfer.putIfAbsent(transfer, queued) == null) {
            readyTransfers.add(queued);
        }
        scheduleSend();
    }

    void removeTransfer(DeltaTransfer transfer) {
        Queued queued = queuedByTransfer.remove(transfer);
        if (queued != null) {
            readyTransfers.remove(queued);
        }
    }

    void acquireWindow(int byteCount) {
        inFlightBytes += byteCount;
    }

    void releaseWindow(int byteCount) {
        inFlightBytes -= byteCount;
        scheduleSend();
    }

    private void scheduleSend() {
        if (!isSendScheduled && inFlightBytes < WINDOW_BYTES && !readyTransfers.isEmpty()) {
            isSendScheduled = true;
            loop.execute(this::sendChunk);
        }
    }

    /** Sends one chunk per task, so that disk requests on this loop wait for one read at most. */
    private void sendChunk() {
        isSendScheduled = false;
        Queued queued = readyTransfers.peek();
        if (queued != null && !queued.transfer().sendNextChunk(chunkBlockCount)) {
            removeTransfer(queued.transfer());
        }
        scheduleSend();
    }
}
