package dev.custody.mirror;

import dev.custody.runtime.EventLoop;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.transport.Network;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Shares one shard's unacknowledged link bytes among its transfers. Protected groups go first and take turns, so a light
 * group never waits for a heavy one's whole delta. The others get at least a fifth, by rank and then smallest first.
 */
public final class TransferScheduler {
    /** The window is what was delivered in this time, which bounds the queue on a link of any rate. */
    private static final long WINDOW_MILLIS = 500;

    private static final long MIN_WINDOW_BYTES = 2 << 20;

    /** Three nodes with four shards each cover the 100 MB that a 10 Gb/s link holds at 80 ms. */
    private static final long MAX_WINDOW_BYTES = 16 << 20;

    private static final int PROTECTED_BYTES_PER_UNPROTECTED_BYTE = 4;

    /** Holds the sort key, which must not change while the transfer is queued. */
    private record Queued(DeltaTransfer transfer, int rank, long byteCount) {}

    private record Delivery(long timeMillis, int byteCount) {}

    private static final Comparator<Queued> SEND_ORDER =
            Comparator.comparingInt(Queued::rank).thenComparingLong(Queued::byteCount);

    private final EventLoop loop;
    private final Network link;
    private final int chunkBlockCount;
    private final Queue<Queued> protectedTransfers = new ArrayDeque<>();
    private final Queue<Queued> unprotectedTransfers = new PriorityQueue<>(SEND_ORDER);
    private final Map<DeltaTransfer, Queued> queuedByTransfer = new HashMap<>();
    private final Deque<Delivery> recentDeliveries = new ArrayDeque<>();

    private long recentlyDeliveredBytes;
    private long inFlightBytes;

    /** Positive when the unprotected transfers are owed their share. */
    private long unprotectedCredit;

    private boolean isSendScheduled;

    public TransferScheduler(EventLoop loop, Network link, int chunkBlockCount) {
        this.loop = loop;
        this.link = link;
        this.chunkBlockCount = chunkBlockCount;
    }

    /**
     * Queues a transfer that resumes at {@code startAddress}. It passes corrupt data to {@code onCorruption}, which
     * returns whether a repair is expected, and reads it again later.
     */
    public DeltaTransfer startTransfer(
            DeltaTransfer.Plan plan, long startAddress, Layers layers, Predicate<CorruptDataException> onCorruption) {
        DeltaTransfer transfer = new DeltaTransfer(plan, startAddress, layers, this, loop, link, onCorruption);
        enqueueTransfer(transfer);
        return transfer;
    }

    void enqueueTransfer(DeltaTransfer transfer) {
        Queued queued = new Queued(transfer, transfer.getPlan().rank(), transfer.getRemainingBytes());
        if (queuedByTransfer.putIfAbsent(transfer, queued) == null) {
            getQueue(queued).add(queued);
        }
        scheduleSend();
    }

    void removeTransfer(DeltaTransfer transfer) {
        Queued queued = queuedByTransfer.remove(transfer);
        if (queued != null) {
            getQueue(queued).remove(queued);
        }
    }

    void acquireWindow(int byteCount) {
        inFlightBytes += byteCount;
    }

    /** Frees the window that a chunk held, whether it was confirmed or given up. */
    void releaseWindow(int byteCount) {
        inFlightBytes -= byteCount;
        recentDeliveries.addLast(new Delivery(loop.getMonotonicMillis(), byteCount));
        recentlyDeliveredBytes += byteCount;
        scheduleSend();
    }

    private Queue<Queued> getQueue(Queued queued) {
        return queued.rank() == DeltaTransfer.PROTECTED_RANK ? protectedTransfers : unprotectedTransfers;
    }

    private long computeWindowBytes() {
        long startMillis = loop.getMonotonicMillis() - WINDOW_MILLIS;
        while (!recentDeliveries.isEmpty() && recentDeliveries.getFirst().timeMillis() < startMillis) {
            recentlyDeliveredBytes -= recentDeliveries.removeFirst().byteCount();
        }
        return Math.min(MIN_WINDOW_BYTES + recentlyDeliveredBytes, MAX_WINDOW_BYTES);
    }

    private void scheduleSend() {
        if (inFlightBytes < computeWindowBytes() && !isSendScheduled && !queuedByTransfer.isEmpty()) {
            isSendScheduled = true;
            loop.execute(this::sendChunk);
        }
    }

    /** Sends one chunk per task, so that disk requests on this loop wait for one read at most. */
    private void sendChunk() {
        isSendScheduled = false;
        boolean isContended = !protectedTransfers.isEmpty() && !unprotectedTransfers.isEmpty();
        boolean sendsProtected = isContended ? unprotectedCredit <= 0 : unprotectedTransfers.isEmpty();
        Queue<Queued> queue = sendsProtected ? protectedTransfers : unprotectedTransfers;
        Queued queued = queue.poll();
        if (queued == null) {
            return;
        }
        long previousInFlightBytes = inFlightBytes;
        if (queued.transfer().sendNextChunk(chunkBlockCount)) {
            queue.add(queued);
        } else {
            queuedByTransfer.remove(queued.transfer());
        }
        if (isContended) {
            unprotectedCredit += (inFlightBytes - previousInFlightBytes)
                    * (sendsProtected ? 1 : -PROTECTED_BYTES_PER_UNPROTECTED_BYTE);
        }
        scheduleSend();
    }
}
