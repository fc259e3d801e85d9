package dev.custody.storage.layer;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** What a {@link BlockSource} holds for the blocks {@code [startAddress, endAddress)}. */
public sealed interface Mapping {
    long startAddress();

    long endAddress();

    /** Returns the part {@code [from, to)}, which lies within this mapping. */
    Mapping slice(long from, long to);

    default long countBlocks() {
        return endAddress() - startAddress();
    }

    /** The source has no write here, so older sources decide. */
    record Gap(long startAddress, long endAddress) implements Mapping {
        @Override
        public Gap slice(long from, long to) {
            return new Gap(from, to);
        }
    }

    /** The source's index is damaged, so any of these blocks may have a write. See {@code StorageContext.skipsDamage}. */
    record Unreadable(long startAddress, long endAddress) implements Mapping {
        @Override
        public Unreadable slice(long from, long to) {
            return new Unreadable(from, to);
        }
    }

    record Zero(long startAddress, long endAddress) implements Mapping {
        @Override
        public Zero slice(long from, long to) {
            return new Zero(from, to);
        }
    }

    /**
     * Blocks of a base file that have no checksum, and so must be zero in {@code fileName} from {@code position}.
     *
     * @param hasLostEntries whether their entries are 0 in a filled page, which is damage unless a newer source hides them
     */
    record Hole(long startAddress, long endAddress, String fileName, long position, boolean hasLostEntries)
            implements Mapping {
        @Override
        public Hole slice(long from, long to) {
            return new Hole(from, to, fileName, position + (from - startAddress) * BLOCK_BYTES, hasLostEntries);
        }
    }

    /**
     * Consecutive blocks of a file. The first one's checksum is {@code checksums[checksumOffset]}.
     *
     * @param secondChecksums null outside a base; see {@link BaseEntry}
     */
    record Data(
            long startAddress,
            long endAddress,
            String fileName,
            long position,
            int[] checksums,
            int checksumOffset,
            int @Nullable [] secondChecksums)
            implements Mapping {
        Data(long startAddress, long endAddress, String fileName, long position, int[] checksums, int checksumOffset) {
            this(startAddress, endAddress, fileName, position, checksums, checksumOffset, null);
        }

        @Override
        public Data slice(long from, long to) {
            int skippedCount = (int) (from - startAddress);
            long slicePosition = position + (long) skippedCount * BLOCK_BYTES;
            return new Data(
                    from, to, fileName, slicePosition, checksums, checksumOffset + skippedCount, secondChecksums);
        }

        /** Returns whether the block at {@code offset} in {@code content} can be the one at {@code blockIndex}. */
        public boolean matchesBlock(int blockIndex, byte[] content, int offset) {
            return BlockReader.isIntact(content, offset, getChecksum(blockIndex))
                    && matchesSecondChecksum(blockIndex, ByteBuffer.wrap(content), offset);
        }

        boolean matchesSecondChecksum(int blockIndex, ByteBuffer content, int offset) {
            return BaseEntry.matchesSecondChecksum(content, offset, getSecondChecksum(blockIndex));
        }

        public int getSecondChecksum(int blockIndex) {
            return secondChecksums == null
                    ? BaseEntry.NO_SECOND_CHECKSUM
                    : secondChecksums[checksumOffset + blockIndex];
        }

        public int getChecksum(int blockIndex) {
            return checksums[checksumOffset + blockIndex];
        }
    }
}
