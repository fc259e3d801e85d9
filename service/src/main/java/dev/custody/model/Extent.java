package dev.custody.model;

/** The blocks {@code [startAddress, endAddress)}. A zero extent reads as zeroes and has no stored data. */
public record Extent(long startAddress, long endAddress, boolean zero) {
    public Extent {
        if (startAddress < 0 || endAddress <= startAddress || endAddress > Blocks.END_ADDRESS) {
            throw new IllegalArgumentException(
                    "invalid extent: startAddress=%d, endAddress=%d".formatted(startAddress, endAddress));
        }
    }

    public long countBlocks() {
        return endAddress - startAddress;
    }
}
