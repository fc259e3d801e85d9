package dev.custody.model;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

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

    /** Returns the fewest data extents that cover {@code addresses}, which are sorted and may repeat. */
    public static List<Extent> joinAddresses(LongStream addresses) {
        List<Extent> extents = new ArrayList<>();
        addresses.forEachOrdered(address -> {
            boolean extendsLast = !extents.isEmpty() && extents.getLast().endAddress() >= address;
            extents.add(new Extent(extendsLast ? extents.removeLast().startAddress() : address, address + 1, false));
        });
        return extents;
    }

    public static long countBlocks(List<Extent> extents) {
        return extents.stream().mapToLong(Extent::countBlocks).sum();
    }

    public long countBlocks() {
        return endAddress - startAddress;
    }
}
