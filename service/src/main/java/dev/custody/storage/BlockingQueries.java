package dev.custody.storage;

/** The queries of {@link Layers} that wait for the disk on the calling thread. */
public interface BlockingQueries {
    /**
     * Lists the extents in {@code [startAddress, endAddress)} written between the two layers, reading no data. It always
     * makes progress, and stops early after {@code maxExtentCount} extents or a comparable amount of work.
     */
    Layers.ExtentSlice listChanges(
            long baseLayerId, long layerId, long startAddress, long endAddress, int maxExtentCount);

    /**
     * Reads the extents of {@link #listChanges} as they are in {@code layerId}, verifying checksums. It always makes
     * progress, and stops early at {@code maxBlockCount} data blocks or extents.
     *
     * @throws CorruptDataException if stored data fails its checksum
     */
    Layers.BlockSlice readChanges(
            long baseLayerId, long layerId, long startAddress, long endAddress, int maxBlockCount);
}
