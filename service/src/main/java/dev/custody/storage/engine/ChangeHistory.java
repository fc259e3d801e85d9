package dev.custody.storage.engine;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.model.LogPosition;
import dev.custody.model.Stored;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.file.AppendFile;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.BlockSource;
import dev.custody.storage.layer.Memtable;
import dev.custody.storage.layer.MergeScan;
import dev.custody.storage.layer.Run;
import dev.custody.storage.layer.RunWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The durable form of a {@link ChangeTracker}: what the applied entries after {@code startIndex} have changed.
 *
 * @param termEnds the last applied entry of each term, from that of {@code startIndex} on
 * @param pinnedIndexes the indexes across which intervals are not merged
 */
record ChangeHistory(
        @Stored("startIndex") long startIndex,
        @Stored("termEnds") List<LogPosition> termEnds,
        @Stored("lineage") LayerLineage lineage,
        @Stored("pinnedIndexes") List<Long> pinnedIndexes,
        @Stored("intervals") List<Interval> intervals) {
    /** Bounds the time that a merge adds to a checkpoint. */
    private static final int MAX_MERGED_EXTENT_COUNT = 1 << 20;

    private static final int MAX_INTERVAL_COUNT = 256;
    private static final int SEGMENT_EXTENT_COUNT = 256;

    /**
     * Addresses that entries up to {@code lastIndex} have written in any layer.
     *
     * @param addresses has a zero extent for each of them
     * @param dataBlockCount an upper bound on those that were written with data
     */
    record Interval(
            @Stored("lastIndex") long lastIndex,
            @Stored("addresses") Run addresses,
            @Stored("dataBlockCount") long dataBlockCount) {}

    private record Merge(long lastIndex, List<BlockSource> sources, long dataBlockCount) {
        long countExtents() {
            return sources.stream()
                    .mapToLong(source -> source.estimateChanges().extentCount())
                    .sum();
        }
    }

    List<String> listFiles() {
        return intervals.stream()
                .map(interval -> interval.addresses().fileName())
                .toList();
    }

    /** Returns the history with the addresses of {@code memtables}, which it appends to {@code changeFile}. */
    ChangeHistory writeIntervals(StorageContext context, List<Memtable> memtables, AppendFile changeFile) {
        List<Interval> written = new ArrayList<>();
        long newStartIndex = startIndex;
        for (Merge merge : planMerges(memtables)) {
            try {
                written.add(writeInterval(context, merge, changeFile));
            } catch (CorruptDataException _) {
                // No block is lost: a replica that is older than this interval gets a full copy.
                written.clear();
                newStartIndex = Math.max(newStartIndex, merge.lastIndex());
            }
        }
        while (written.size() > MAX_INTERVAL_COUNT) {
            newStartIndex = Math.max(newStartIndex, written.removeFirst().lastIndex());
        }
        return new ChangeHistory(newStartIndex, termEnds, lineage, pinnedIndexes, written);
    }

    /** Merges neighbours of similar size, so that each extent is rewritten a logarithmic number of times. */
    private List<Merge> planMerges(List<Memtable> memtables) {
        List<Merge> inputs = new ArrayList<>();
        intervals.forEach(interval ->
                inputs.add(new Merge(interval.lastIndex(), List.of(interval.addresses()), interval.dataBlockCount())));
        memtables.forEach(memtable -> inputs.add(new Merge(
                memtable.getLastWriteIndex(),
                List.of(memtable),
                memtable.estimateChanges().dataBlockCount())));
        inputs.sort(Comparator.comparingLong(Merge::lastIndex));
        List<Merge> merges = new ArrayList<>();
        for (Merge input : inputs) {
            Merge newer = input;
            while (!merges.isEmpty() && shouldMerge(merges.getLast(), newer)) {
                Merge older = merges.removeLast();
                newer = new Merge(
                        newer.lastIndex(),
                        Stream.concat(older.sources().stream(), newer.sources().stream())
                                .toList(),
                        older.dataBlockCount() + newer.dataBlockCount());
            }
            merges.add(newer);
        }
        return merges;
    }

    private boolean shouldMerge(Merge older, Merge newer) {
        return older.countExtents() <= 2 * newer.countExtents() + SEGMENT_EXTENT_COUNT
                && older.countExtents() + newer.countExtents() <= MAX_MERGED_EXTENT_COUNT
                && pinnedIndexes.stream().noneMatch(index -> older.lastIndex() <= index && index < newer.lastIndex());
    }

    private static Interval writeInterval(StorageContext context, Merge merge, AppendFile changeFile) {
        if (merge.sources().size() == 1 && merge.sources().getFirst() instanceof Run unchanged) {
            return new Interval(merge.lastIndex(), unchanged, merge.dataBlockCount());
        }
        RunWriter writer = new RunWriter(changeFile);
        List<BlockSource> zeroes = List.of(BlockSource.selectAddresses(merge.sources()));
        for (MergeScan scan = new MergeScan(context, zeroes, 0, END_ADDRESS); !scan.isFinished(); ) {
            writer.writeReferences(scan.advance(SEGMENT_EXTENT_COUNT, SEGMENT_EXTENT_COUNT));
        }
        Run run = writer.finishReferenceRun(0).getFirst();
        return new Interval(
                merge.lastIndex(),
                run,
                Math.min(merge.dataBlockCount(), run.changes().blockCount()));
    }
}
