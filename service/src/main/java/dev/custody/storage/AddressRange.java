package dev.custody.storage;

import dev.custody.model.Stored;
import dev.custody.model.Wire;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The addresses {@code [startAddress, endAddress)} in all layers of a group. */
public record AddressRange(
        @Wire(1) @Stored("startAddress") long startAddress,
        @Wire(2) @Stored("endAddress") long endAddress) implements Serializable {
    /** Returns the union, as sorted ranges that neither overlap nor touch. */
    public static List<AddressRange> mergeRanges(List<AddressRange> first, List<AddressRange> second) {
        List<AddressRange> merged = new ArrayList<>();
        Stream.concat(first.stream(), second.stream())
                .sorted(Comparator.comparingLong(AddressRange::startAddress))
                .forEachOrdered(range -> {
                    if (merged.isEmpty() || merged.getLast().endAddress < range.startAddress) {
                        merged.add(range);
                    } else if (merged.getLast().endAddress < range.endAddress) {
                        merged.add(new AddressRange(merged.removeLast().startAddress, range.endAddress));
                    }
                });
        return List.copyOf(merged);
    }

    /** Returns the parts of {@code ranges} outside {@code removedRanges}. Both are sorted, and so is the result. */
    public static List<AddressRange> subtractRanges(List<AddressRange> ranges, List<AddressRange> removedRanges) {
        List<AddressRange> parts = new ArrayList<>();
        for (AddressRange range : ranges) {
            long address = range.startAddress;
            for (AddressRange removed : removedRanges) {
                if (address < removed.endAddress && removed.startAddress < range.endAddress) {
                    if (address < removed.startAddress) {
                        parts.add(new AddressRange(address, removed.startAddress));
                    }
                    address = removed.endAddress;
                }
            }
            if (address < range.endAddress) {
                parts.add(new AddressRange(address, range.endAddress));
            }
        }
        return List.copyOf(parts);
    }

    public boolean containsRange(AddressRange other) {
        return startAddress <= other.startAddress && other.endAddress <= endAddress;
    }

    public long countBlocks() {
        return endAddress - startAddress;
    }
}
