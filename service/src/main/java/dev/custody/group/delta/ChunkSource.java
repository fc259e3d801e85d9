package dev.custody.group.delta;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.group.delta.DuplicateFinder.Candidates;
import dev.custody.mirror.ChunkPayload;
import dev.custody.mirror.link.TrafficClass;
import dev.custody.model.BlockBatch;
import dev.custody.storage.ChangeReader;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.Layers.BlockSlice;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Reads and compresses a delta's chunks from one address on, several at a time and off the event loop, and delivers
 * them in address order. Each chunk is charged an estimate when it starts, which is corrected when its size is known.
 */
final class ChunkSource {
    /** About what a chunk's other fields and its frame take. */
    static final int CHUNK_OVERHEAD_BYTES = 256;

    /** Credit also bounds the receiver's memory, so a chunk that compresses further is charged as if it did not. */
    private static final int MAX_CHARGED_COMPRESSION_RATIO = 8;

    /** Lets a chunk of scattered zero extents, which have no data, reach a quarter of a full chunk's size. */
    private static final int EXTENTS_PER_BLOCK = 64;

    /** {@code byteCount} is the uncompressed size, and {@code chargedBytes} what the chunk costs on the link. */
    record Chunk(
            long startAddress,
            long endAddress,
            ChunkPayload payload,
            int byteCount,
            int dataBlockCount,
            int chargedBytes) {}

    private record Reservation(TrafficClass trafficClass, int byteCount) {}

    private final TransferScheduler shard;
    private final ChangeReader reader;
    private final Consumer<Chunk> onChunk;
    private final CompletionOrder order = new CompletionOrder();
    private final ChunkEncoder encoder;
    private final DuplicateFinder duplicates;
    private final long plainEndAddress;
    private final Queue<Reservation> reservations = new ArrayDeque<>();
    private long reservedBytes;
    private int waitingChunkCount;
    private long readEndAddress;
    private long nextAddress;

    /**
     * The source closes itself before it delivers damage or the last chunk.
     *
     * @param plainEndAddress no chunk that starts below it refers to the base or to other blocks
     */
    ChunkSource(
            TransferScheduler shard,
            DeltaTransfer.Plan plan,
            Layers layers,
            long startAddress,
            long plainEndAddress,
            DuplicateFinder duplicates,
            Consumer<Chunk> onChunk,
            Consumer<CorruptDataException> onDamage) {
        this.shard = shard;
        this.onChunk = onChunk;
        this.nextAddress = startAddress;
        this.readEndAddress = startAddress;
        this.plainEndAddress = plainEndAddress;
        this.duplicates = duplicates;
        this.encoder = new ChunkEncoder(
                shard.getCompressor(), shard.getEncodingBudget(), layers, plan.baseLayerId(), plan.targetLayerId());
        this.reader = new ChangeReader(
                layers,
                plan.baseLayerId(),
                plan.targetLayerId(),
                startAddress,
                this::encodeSlice,
                damage -> order.reserveSlot().accept(() -> {
                    close();
                    onDamage.accept(damage);
                }));
    }

    /** Returns the address below which all chunks have been delivered. */
    long getNextAddress() {
        return nextAddress;
    }

    /** Returns the estimated size of the chunks that have started and are not delivered yet. */
    long getReservedBytes() {
        return reservedBytes;
    }

    void requestChunk(TrafficClass trafficClass, int maxBytes, int estimatedBytes) {
        reservations.add(new Reservation(trafficClass, estimatedBytes));
        reservedBytes += estimatedBytes;
        shard.addPendingChunks(1);
        int maxBlockCount = Math.clamp(maxBytes / BLOCK_BYTES, 1, shard.getMaxChunkBlockCount());
        reader.requestSlice(maxBlockCount, maxBlockCount * EXTENTS_PER_BLOCK);
    }

    /** Drops the chunks that are not delivered yet, and refunds them. */
    void close() {
        reader.close();
        encoder.close();
        order.cancelAll();
        addWaitingChunks(-waitingChunkCount);
        while (!reservations.isEmpty()) {
            settleReservation(0);
        }
    }

    private void encodeSlice(BlockSlice slice) {
        Consumer<Runnable> slot = order.reserveSlot();
        Candidates candidates = findCandidates(slice);
        readEndAddress = slice.endAddress();
        addWaitingChunks(1);
        encoder.encodeBlocks(slice.blocks(), candidates, payload -> slot.accept(() -> deliverChunk(slice, payload)));
    }

    private Candidates findCandidates(BlockSlice slice) {
        if (readEndAddress < plainEndAddress) {
            return Candidates.NONE;
        }
        boolean isOnlyChunk = readEndAddress == 0 && slice.endAddress() == END_ADDRESS;
        return isOnlyChunk ? Candidates.selectBase(slice.blocks()) : duplicates.findCandidates(slice.blocks());
    }

    private void addWaitingChunks(int chunkCount) {
        waitingChunkCount += chunkCount;
        shard.getEncodingBudget().addWaitingChunks(chunkCount);
    }

    private void deliverChunk(BlockSlice slice, ChunkPayload payload) {
        BlockBatch blocks = slice.blocks();
        int byteCount = blocks.getByteCount();
        int chargedBytes =
                CHUNK_OVERHEAD_BYTES + Math.max(payload.getByteCount(), byteCount / MAX_CHARGED_COMPRESSION_RATIO);
        var chunk = new Chunk(
                nextAddress, slice.endAddress(), payload, byteCount, blocks.getDataBlockCount(), chargedBytes);
        nextAddress = slice.endAddress();
        addWaitingChunks(-1);
        settleReservation(chargedBytes);
        if (nextAddress == END_ADDRESS) {
            close();
        }
        onChunk.accept(chunk);
        // The chunk's frame has its own reference.
        blocks.releaseData();
    }

    private void settleReservation(int chargedBytes) {
        Reservation reservation = reservations.remove();
        reservedBytes -= reservation.byteCount();
        shard.addPendingChunks(-1);
        shard.getFlowScheduler().adjustCharge(reservation.trafficClass(), chargedBytes - reservation.byteCount());
    }
}
