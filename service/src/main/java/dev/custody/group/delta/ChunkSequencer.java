package dev.custody.group.delta;

import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.BlockBatch;
import dev.custody.runtime.EventLoop;
import dev.custody.storage.Layers;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The receiving end of one transfer: decompresses chunks, and restores the address order that striping loses. */
public final class ChunkSequencer {
    /** Above what a sender keeps in flight to one node. */
    private static final long MAX_HELD_BYTES = 2 * PeerPath.MAX_UNACKNOWLEDGED_BYTES;

    /** A sender that waits for an acknowledgement probes far more often. */
    private static final long IDLE_TIMEOUT_MILLIS = 30_000;

    private final EventLoop loop;
    private final CompletionOrder arrivals = new CompletionOrder();
    private final NavigableMap<Long, DeltaChunk> chunksByStartAddress = new TreeMap<>();
    private long heldBytes;
    private long lastArrivalMillis;
    private long decodeMillis;

    /** The round in which a chunk was lost. Staging any more of it would move the address to which the sender rewinds. */
    private @Nullable Long brokenRound;

    public ChunkSequencer(EventLoop loop) {
        this.loop = loop;
    }

    /**
     * Passes on chunks uncompressed, in the order of these calls. A chunk stays compressed if it is malformed, or if one of its
     * sources is missing, damaged or different here.
     *
     * @param baseLayerId the retained layer of the delta's base, or {@link Layers#EMPTY}
     * @param stagingLayerId the layer with the delta's committed chunks, or {@link Layers#EMPTY}
     */
    public void decompressChunk(
            DeltaChunk chunk, Layers layers, long baseLayerId, long stagingLayerId, Consumer<DeltaChunk> callback) {
        long arrivalMillis = loop.getMonotonicMillis();
        Consumer<Runnable> slot = arrivals.reserveSlot();
        Consumer<DeltaChunk> deliver = result -> slot.accept(() -> {
            decodeMillis = loop.getMonotonicMillis() - arrivalMillis;
            callback.accept(result);
        });
        if (chunk.payload().isCompressed()) {
            Consumer<Optional<BlockBatch>> onDecoded = blocks -> deliver.accept(blocks.map(chunk.payload()::withBlocks)
                    .map(chunk::withPayload)
                    .orElse(chunk));
            new ChunkDecoding(loop, chunk.payload(), chunk.bypassesLog(), onDecoded)
                    .readSources(layers, baseLayerId, stagingLayerId);
        } else {
            deliver.accept(chunk);
        }
    }

    /** Returns how long {@link #decompressChunk} took for the last chunk that it has passed on. */
    public long getDecodeMillis() {
        return decodeMillis;
    }

    /**
     * Holds a chunk for {@link #pollChunk}. Returns false if the sender must rewind instead. A chunk that is still compressed
     * counts as lost.
     */
    public boolean offerChunk(DeltaChunk chunk, long stagedAddress) {
        lastArrivalMillis = loop.getMonotonicMillis();
        if (!chunksByStartAddress.isEmpty()
                && !chunksByStartAddress.firstEntry().getValue().delta().equals(chunk.delta())) {
            dropChunks();
        }
        if (chunk.endAddress() <= stagedAddress) {
            return true;
        }
        if (brokenRound != null && brokenRound == chunk.round()) {
            return false;
        }
        if (chunk.payload().isCompressed()
                || (chunk.startAddress() != stagedAddress && !mayPrecedeMissingChunks(chunk, stagedAddress))) {
            breakRound(chunk.round());
            return false;
        }
        DeltaChunk replaced = chunksByStartAddress.put(chunk.startAddress(), chunk);
        heldBytes += chunk.payload().getByteCount()
                - (replaced == null ? 0 : replaced.payload().getByteCount());
        return true;
    }

    /** Removes and returns the chunk that starts at {@code stagedAddress}, and drops those that start below it. */
    public @Nullable DeltaChunk pollChunk(long stagedAddress) {
        while (!chunksByStartAddress.isEmpty() && chunksByStartAddress.firstKey() <= stagedAddress) {
            DeltaChunk chunk = chunksByStartAddress.pollFirstEntry().getValue();
            heldBytes -= chunk.payload().getByteCount();
            if (chunk.startAddress() == stagedAddress) {
                return chunk;
            }
        }
        return null;
    }

    /** Records that a chunk of {@code round} is lost, so that no further one of it is staged. */
    void breakRound(long round) {
        brokenRound = round;
        dropChunks();
    }

    /** Frees the chunks of a sender that has gone. */
    public void advanceTime(long nowMillis) {
        if (heldBytes > 0 && nowMillis - lastArrivalMillis > IDLE_TIMEOUT_MILLIS) {
            dropChunks();
        }
    }

    private void dropChunks() {
        chunksByStartAddress.clear();
        heldBytes = 0;
    }

    /** Returns whether the chunks below this one can still be on their way, over other stripes. */
    private boolean mayPrecedeMissingChunks(DeltaChunk chunk, long stagedAddress) {
        Map.Entry<Long, DeltaChunk> preceding = chunksByStartAddress.lowerEntry(chunk.precedingAddress());
        boolean hasPrecedingChunk = chunk.precedingAddress() <= stagedAddress
                || (preceding != null && preceding.getValue().endAddress() == chunk.precedingAddress());
        return hasPrecedingChunk
                && chunk.startAddress() > stagedAddress
                && chunk.endAddress() > chunk.startAddress()
                && heldBytes < MAX_HELD_BYTES;
    }
}
