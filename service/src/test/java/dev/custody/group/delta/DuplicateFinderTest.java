package dev.custody.group.delta;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.delta.DuplicateFinder.Candidates;
import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.Extent;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class DuplicateFinderTest {
    private static final int SLOT_COUNT = 200;
    private static final int CHUNK_BLOCK_COUNT = 10;

    private final FingerprintTable table = new FingerprintTable(SLOT_COUNT);
    private final DuplicateFinder finder = new DuplicateFinder(table);

    @Test
    void namesOnlyAcknowledgedBlocks() {
        long startAddress = Blocks.toAddress(Blocks.MAX_DISK_COUNT - 1, 0);
        finder.findCandidates(createChunk(startAddress, 0));
        finder.setAcknowledgedAddress(startAddress + 4);

        Candidates candidates = finder.findCandidates(createChunk(startAddress + 100, 0));

        assertThat(candidates.targetExtents()).containsExactly(new Extent(startAddress, startAddress + 4, false));
        assertThat(candidates.baseAddresses()).hasSize(CHUNK_BLOCK_COUNT - 4);
    }

    @Test
    void ignoresOtherTransfersBlocks() {
        new DuplicateFinder(table).findCandidates(createChunk(0, 0));
        finder.setAcknowledgedAddress(100);

        assertThat(finder.findCandidates(createChunk(100, 0)).targetExtents()).isEmpty();
    }

    /** The load is that of a 200 GB disk on a node with a heap of 2 GiB. */
    @Test
    void findsCopyOfDiskFarLargerThanTable() {
        int blockCount = 100 * SLOT_COUNT;

        assertThat(countCandidates(finder, 0, blockCount)).isZero();
        assertThat(countCandidates(finder, 1_000_000, blockCount)).isGreaterThan((long) (0.98 * blockCount));
    }

    @Test
    void reusesSlotsOfClosedTransfer() {
        var earlier = new DuplicateFinder(table);
        countCandidates(earlier, 0, 50 * SLOT_COUNT);
        earlier.close();
        countCandidates(finder, 0, CHUNK_BLOCK_COUNT);

        assertThat(finder.findCandidates(createChunk(100, 0)).baseAddresses()).hasSizeLessThan(2);
    }

    /** Sends a disk, and checks that each candidate has the content of one of its chunk's blocks. */
    private static long countCandidates(DuplicateFinder diskFinder, long startAddress, int blockCount) {
        long candidateCount = 0;
        for (int blockIndex = 0; blockIndex < blockCount; blockIndex += CHUNK_BLOCK_COUNT) {
            for (Extent extent : diskFinder
                    .findCandidates(createChunk(startAddress + blockIndex, blockIndex))
                    .targetExtents()) {
                assertThat(extent.startAddress()).isGreaterThanOrEqualTo(blockIndex);
                assertThat(extent.endAddress()).isLessThanOrEqualTo((long) blockIndex + CHUNK_BLOCK_COUNT);
                candidateCount += extent.countBlocks();
            }
            diskFinder.setAcknowledgedAddress(startAddress + blockIndex + CHUNK_BLOCK_COUNT);
        }
        return candidateCount;
    }

    private static BlockBatch createChunk(long startAddress, int firstContentNumber) {
        ByteBuffer data = ByteBuffer.allocate(CHUNK_BLOCK_COUNT * BLOCK_BYTES);
        for (int blockIndex = 0; blockIndex < CHUNK_BLOCK_COUNT; blockIndex++) {
            data.putInt(blockIndex * BLOCK_BYTES, firstContentNumber + blockIndex);
        }
        return BlockBatch.create(
                List.of(new Extent(startAddress, startAddress + CHUNK_BLOCK_COUNT, false)), data.array());
    }
}
