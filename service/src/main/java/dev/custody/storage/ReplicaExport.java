package dev.custody.storage;

import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * A consistent image of a replica that stays readable while the group keeps running. Until it is closed, the log after
 * the header's applied index is kept unless the volume is full, and the group's space is not reclaimed.
 */
public interface ReplicaExport {
    ReplicaHeader getHeader();

    /** Lets damaged blocks at these addresses pass with their recorded checksums, so that they stay detectable. */
    void setLostAddresses(LongPredicate isLostAddress);

    /** Lets damaged blocks, and the range of a damaged index, pass as {@link ReplicaChunk#unreadableRanges}. Called before the first request. */
    void skipDamagedIndexes();

    /**
     * Reads, in the background, the chunk after those requested so far, with at most {@code maxBlockCount} data blocks.
     * Callbacks run in order, never inside this call. None follows the last chunk, damage or {@link #close}.
     */
    void requestChunk(int maxBlockCount, Consumer<ReplicaChunk> onChunk, Consumer<CorruptDataException> onDamage);

    /** Releases the image. Idempotent. */
    void close();

    /** Sends a lost block also if its read fails. Such a block may be intact, so the image must replace no other copy of it. */
    void allowUnreadBlocks();
}
