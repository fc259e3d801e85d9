package dev.custody.group.delta;

import static dev.custody.group.delta.FingerprintTable.NO_ADDRESS;

import dev.custody.mirror.ChunkCodec;
import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Finds the acknowledged blocks of one delta that may equal those of its next chunk. The {@link FingerprintTable} holds only a
 * sample of a large delta, so the neighbors of a match are taken to have their duplicates at the same distance.
 */
final class DuplicateFinder {
    private static final int MIN_NEIGHBOR_COUNT = 2;

    /** In a run of duplicates, this many times the mean gap between matches covers 98% of the gaps. */
    private static final int NEIGHBORS_PER_LOAD_FACTOR = 4;

    /**
     * The blocks that are worth reading as a chunk's sources.
     *
     * @param baseAddresses those of the chunk's data blocks whose fingerprint was not found
     */
    record Candidates(List<Extent> targetExtents, long[] baseAddresses) {
        static final Candidates NONE = new Candidates(List.of(), new long[0]);

        static Candidates selectBase(BlockBatch blocks) {
            return new Candidates(List.of(), blocks.listDataAddresses());
        }
    }

    private final FingerprintTable.Owner table;
    private long acknowledgedAddress;
    private long matchDistance;
    private long remainingNeighborCount;

    DuplicateFinder(FingerprintTable sharedTable) {
        this.table = sharedTable.new Owner();
    }

    /** The receiver can read the delta's target below {@code address}, also after a failover. */
    void setAcknowledgedAddress(long address) {
        acknowledgedAddress = address;
    }

    /** Also records {@code blocks} for later chunks. There is at most one candidate for each block. */
    Candidates findCandidates(BlockBatch blocks) {
        long[] addresses = blocks.listDataAddresses();
        long[] fingerprints = ChunkCodec.computeFingerprints(blocks);
        long[] candidates = new long[addresses.length];
        LongStream.Builder unmatchedAddresses = LongStream.builder();
        long neighborCount = MIN_NEIGHBOR_COUNT + (long) (NEIGHBORS_PER_LOAD_FACTOR * table.computeLoadFactor());
        for (int blockIndex = 0; blockIndex < addresses.length; blockIndex++) {
            long matchAddress = table.findOrAddBlock(fingerprints[blockIndex], addresses[blockIndex]);
            if (isAcknowledged(matchAddress)) {
                candidates[blockIndex] = matchAddress;
                matchDistance = addresses[blockIndex] - matchAddress;
                remainingNeighborCount = neighborCount;
                long firstIndex = Math.max(0, blockIndex - neighborCount);
                for (int index = blockIndex - 1; index >= firstIndex && candidates[index] == NO_ADDRESS; index--) {
                    candidates[index] = addresses[index] - matchDistance;
                }
            } else {
                unmatchedAddresses.add(addresses[blockIndex]);
                candidates[blockIndex] =
                        remainingNeighborCount-- > 0 ? addresses[blockIndex] - matchDistance : NO_ADDRESS;
            }
        }
        return new Candidates(
                Extent.joinAddresses(
                        Arrays.stream(candidates).filter(this::isAcknowledged).sorted()),
                unmatchedAddresses.build().toArray());
    }

    void close() {
        table.close();
    }

    private boolean isAcknowledged(long address) {
        return address >= 0 && address < acknowledgedAddress;
    }
}
