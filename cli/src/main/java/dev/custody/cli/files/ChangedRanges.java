package dev.custody.cli.files;

import dev.custody.api.model.BackupChanges.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** A disk's changed ranges, which are sorted and disjoint. */
record ChangedRanges(List<Range> ranges) {
    /** Returns the union with {@code addedRanges}, which can overlap, and whose offsets count from {@code baseOffset}. */
    ChangedRanges addRanges(long baseOffset, List<Range> addedRanges) {
        List<Range> sortedRanges = new ArrayList<>(ranges);
        addedRanges.forEach(
                range -> sortedRanges.add(new Range(baseOffset + range.offsetBytes(), range.lengthBytes())));
        sortedRanges.sort(Comparator.comparingLong(Range::offsetBytes));
        List<Range> union = new ArrayList<>();
        long coveredOffset = 0;
        for (Range range : sortedRanges) {
            long startOffset = Math.max(coveredOffset, range.offsetBytes());
            coveredOffset = Math.max(coveredOffset, range.offsetBytes() + range.lengthBytes());
            if (startOffset < coveredOffset) {
                union.add(new Range(startOffset, coveredOffset - startOffset));
            }
        }
        return new ChangedRanges(union);
    }

    List<Range> listWithin(long offset, long length) {
        int searchResult =
                Collections.binarySearch(ranges, new Range(offset, 0), Comparator.comparingLong(Range::offsetBytes));
        List<Range> parts = new ArrayList<>();
        for (int index = searchResult >= 0 ? searchResult : Math.max(0, -searchResult - 2);
                index < ranges.size() && ranges.get(index).offsetBytes() < offset + length;
                index++) {
            Range range = ranges.get(index);
            long startOffset = Math.max(offset, range.offsetBytes());
            long endOffset = Math.min(offset + length, range.offsetBytes() + range.lengthBytes());
            if (startOffset < endOffset) {
                parts.add(new Range(startOffset, endOffset - startOffset));
            }
        }
        return parts;
    }

    long countBytesWithin(long offset, long length) {
        return listWithin(offset, length).stream().mapToLong(Range::lengthBytes).sum();
    }
}
