package dev.custody.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Bytes of a disk that no replica can supply. */
public record LostRange(
        @Wire(1) @Stored("disk") String disk,
        @Wire(2) @Stored("offsetBytes") long offsetBytes,
        @Wire(3) @Stored("lengthBytes") long lengthBytes) {
    private static final int MAX_RANGE_COUNT = 32;
    /** Appends this range to {@code ranges}, or extends the last one if this range directly follows it. */
    public void appendTo(List<LostRange> ranges) {
        LostRange last = ranges.isEmpty() ? null : ranges.getLast();
        if (last != null && last.disk.equals(disk) && last.offsetBytes + last.lengthBytes == offsetBytes) {
            ranges.set(ranges.size() - 1, new LostRange(disk, last.offsetBytes, last.lengthBytes + lengthBytes));
        } else {
            ranges.add(this);
        }
    }

    public String formatRange() {
        return "%d bytes of disk %s at offset %d".formatted(lengthBytes, disk, offsetBytes);
    }

    public static String abbreviateRanges(List<LostRange> ranges) {
        return NameLists.abbreviateNames(
                ranges.stream().map(LostRange::formatRange).toList());
    }

    /** Returns the first ranges of the union of two lists that do not overlap. */
    public static List<LostRange> mergeRanges(List<LostRange> first, List<LostRange> second) {
        List<LostRange> ranges = new ArrayList<>();
        Stream.concat(first.stream(), second.stream())
                .sorted(Comparator.comparing(LostRange::disk).thenComparingLong(LostRange::offsetBytes))
                .forEach(range -> range.appendTo(ranges));
        return ranges.stream().limit(MAX_RANGE_COUNT).toList();
    }
}
