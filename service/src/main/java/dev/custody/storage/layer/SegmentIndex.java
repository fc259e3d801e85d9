package dev.custody.storage.layer;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The decoded index of one segment of a {@link Run}. */
final class SegmentIndex {
    private static final int ZERO_EXTENT = -1;

    private final long[] startAddresses;
    private final long[] endAddresses;

    /** For each extent, the index of its first data block or {@link #ZERO_EXTENT}. */
    private final int[] firstBlockIndexes;

    private final int[] checksums;

    /** Empty in a packed run, whose blocks start at {@link #dataPosition}. */
    private final long[] locations;

    private final long dataPosition;

    SegmentIndex(Run run, long position, ByteBuffer encoded) {
        int extentCount = encoded.getInt();
        checksums = new int[encoded.getInt()];
        startAddresses = new long[extentCount];
        endAddresses = new long[extentCount];
        firstBlockIndexes = new int[extentCount];
        int blockIndex = 0;
        for (int extentIndex = 0; extentIndex < extentCount; extentIndex++) {
            startAddresses[extentIndex] = encoded.getLong();
            long signedCount = encoded.getLong();
            endAddresses[extentIndex] = startAddresses[extentIndex] + Math.abs(signedCount);
            firstBlockIndexes[extentIndex] = signedCount < 0 ? ZERO_EXTENT : blockIndex;
            blockIndex += (int) Math.max(signedCount, 0);
        }
        encoded.asIntBuffer().get(checksums);
        locations = new long[run.references() == null ? 0 : checksums.length];
        encoded.position(encoded.position() + checksums.length * Integer.BYTES)
                .asLongBuffer()
                .get(locations);
        dataPosition = position + encoded.limit();
    }

    long getEndAddress() {
        return endAddresses[endAddresses.length - 1];
    }

    /** {@code address} is below {@link #getEndAddress}. */
    Mapping findMapping(Run run, long address) {
        int searchResult = Arrays.binarySearch(endAddresses, address);
        int extentIndex = searchResult >= 0 ? searchResult + 1 : -searchResult - 1;
        long startAddress = startAddresses[extentIndex];
        long endAddress = endAddresses[extentIndex];
        if (address < startAddress) {
            return new Mapping.Gap(address, startAddress);
        }
        if (firstBlockIndexes[extentIndex] == ZERO_EXTENT) {
            return new Mapping.Zero(address, endAddress);
        }
        int blockIndex = firstBlockIndexes[extentIndex] + (int) (address - startAddress);
        Run.References references = run.references();
        if (references == null) {
            long position = dataPosition + (long) blockIndex * BLOCK_BYTES;
            return new Mapping.Data(address, endAddress, run.fileName(), position, checksums, blockIndex);
        }
        long location = locations[blockIndex];
        int blockCount = 1;
        while (address + blockCount < endAddress
                && locations[blockIndex + blockCount] == location + (long) blockCount * BLOCK_BYTES) {
            blockCount++;
        }
        String fileName = references.fileNames().get((int) (location >>> Run.POSITION_BITS));
        long position = location & ((1L << Run.POSITION_BITS) - 1);
        return new Mapping.Data(address, address + blockCount, fileName, position, checksums, blockIndex);
    }
}
