package dev.custody.group.delta;

import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.BlockBatch;
import dev.custody.runtime.EventLoop;
import java.util.Map;
import java.util.NavigableMap;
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

    /** The round in which a chunk was lost. Staging any more of it would move the address to which the sender rewinds. */
    private @Nullable Long brokenRound;

    public ChunkSequencer(EventLoop loop) {
        this.loop = loop;
    }

    /** Passes on chunks uncompressed, in the order of these calls. A malformed one is dropped, like a lost one. */
    public void decompressChunk(DeltaChunk chunk, Consumer<DeltaChunk> callback) {
        Consumer<Runnable> slot = arrivals.reserveSlot();
        if (!chunk.payload().isCompressed()) {
            slot.accept(() -> callback.accept(chunk));
            return;
        }
        loop.runInBackground(
                () -> chunk.payload().decompressBlocks(BlockBatch.EMPTY),
                payload -> slot.accept(() -> {
                    if (payload != null) {
                        callback.accept(chunk.withPayload(payload));
                    }
                }));
    }

    /** Holds an uncompressed chunk for {@link #pollChunk}. Returns false if the sender must rewind instead. */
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
        if (chunk.startAddress() != stagedAddress && !mayPrecedeMissingChunks(chunk, stagedAddress)) {
            brokenRound = chunk.round();
            dropChunks();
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
