package dev.custody.group.delta;

/** What one shard may use to encode chunks: the threads of its {@link ChunkCompressor}, and its {@link FingerprintTable}. */
public record EncoderResources(int threadCount, int fingerprintSlotCount) {
    public static final EncoderResources SMALL = new EncoderResources(4, 64);

    private static final int MIN_THREAD_COUNT = 2;

    /** They encode 3 to 6 GB/s, which is more than a shard's event loop can send. */
    private static final int MAX_THREAD_COUNT = 8;

    /** A slot takes 12 bytes, so the tables of four shards take 1.2% of the heap. */
    private static final int HEAP_BYTES_PER_SLOT = 4096;

    private static final int MAX_SLOT_COUNT = 2_000_000;

    /** A shard gets half of the processors, because a node's largest transfer runs on only one. */
    public static EncoderResources computeForMachine(int processorCount, long heapBytes) {
        return new EncoderResources(
                Math.clamp(processorCount / 2, MIN_THREAD_COUNT, MAX_THREAD_COUNT),
                Math.clamp(heapBytes / HEAP_BYTES_PER_SLOT, 1, MAX_SLOT_COUNT));
    }
}
