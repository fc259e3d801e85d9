package dev.custody.model;

import java.util.List;

/** The blocks {@code [startAddress, endAddress)}. A zero extent reads as zeroes and has no stored data. */
public record Extent(
        @Wire(1) long startAddress,
        @Wire(2) long endAddress,
        @Wire(3) boolean zero) {
    public Extent {
        if (startAddress < 0 || endAddress <= startAddress || endAddress > Blocks.END_ADDRESS) {
            throw new IllegalArgumentException(
                    "invalid extent: startAddress=%d, endAddress=%d".formatted(startAddress, endAddress));
        }
    }

    public static long countBlocks(List<Extent> extents) {
        return extents.stream().mapToLong(Extent::countBlocks).sum();
    }

    public long countBlocks() {
        return endAddress - startAddress;
    }
}
