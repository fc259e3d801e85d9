package dev.custody.storage;

import java.util.function.LongPredicate;

/**
 * A consistent image of a replica that stays readable while the group keeps running. Until it is closed, the log after
 * the header's applied index is kept unless the volume is full, and the group's space is not reclaimed.
 */
public interface ReplicaExport {
    ReplicaHeader getHeader();

    /** Lets damaged blocks at these addresses pass with their recorded checksums, so that they stay detectable. */
    void setLostAddresses(LongPredicate isLostAddress);

    /**
     * Reads the next chunk, of at most {@code maxBlockCount} data blocks. Not to be called after the last chunk.
     *
     * @throws CorruptDataException if stored data fails its checksum
     */
    ReplicaChunk readChunk(int maxBlockCount);

    /** Releases the image. Idempotent. */
    void close();
}
