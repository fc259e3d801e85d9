package dev.custody.storage.layer;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.Stored;
import dev.custody.storage.AddressRange;
import dev.custody.storage.Layers;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.StorageContext;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Immutable sorted segments, followed by a table with one fence per segment. A segment starts with an index of its
 * extents and block checksums. In a packed run the blocks follow the index; in a reference run the index also says
 * where in other files they are. Only this record stays on the heap.
 *
 * @param references null for a packed run
 * @param startPosition 0 unless a {@link RunSplit} has removed lower addresses; no segment before it is then needed
 * @param excludedRanges sorted ranges in which the run has no write, whatever its file holds; {@code changes} still counts those
 */
public record Run(
        @Stored("fileName") String fileName,
        @Stored("startAddress") long startAddress,
        @Stored("endAddress") long endAddress,
        @Stored("segmentCount") int segmentCount,
        @Stored("fenceTablePosition") long fenceTablePosition,
        @Stored("changes") Layers.ChangeEstimate changes,
        @Stored("references") @Nullable References references,
        @Stored("startPosition") long startPosition,
        @Stored("excludedRanges") @Nullable List<AddressRange> excludedRanges)
        implements BlockSource {
    /** A fence: the segment's start address, end address, file position (8 bytes each) and index length (4). */
    static final int FENCE_BYTES = 28;

    static final int FENCES_PER_PAGE = 128;

    /** An extent in an index: start address and block count, negated for a zero extent. */
    static final int EXTENT_BYTES = 16;

    /** A block's location is its file's index in {@link References#fileNames}, above this many bits of position. */
    static final int POSITION_BITS = 48;

    /** The {@link References#endSegmentNumber} of a run of {@link UnreadBlocks}. */
    static final long UNREAD_SEGMENT_NUMBER = -1;

    /** @param endSegmentNumber a number above those of all log segments among {@code fileNames} */
    record References(
            @Stored("endSegmentNumber") long endSegmentNumber,
            @Stored("fileNames") List<String> fileNames) {
        boolean refersToBulkFilesOnly() {
            return !fileNames.isEmpty() && fileNames.stream().allMatch(FileKind.BULK::matchesExtension);
        }
    }

    @Override
    public Cursor openCursor(StorageContext context, long scanEndAddress) {
        return new RunCursor(this, context);
    }

    @Override
    public Layers.ChangeEstimate estimateChanges() {
        return changes;
    }

    @Override
    public Collection<String> listFiles() {
        return references == null
                ? List.of(fileName)
                : Stream.concat(Stream.of(fileName), references.fileNames().stream())
                        .toList();
    }

    /** Returns the size that the runs have, or would have if they were packed. */
    public static long sumBytes(Collection<Run> runs) {
        return runs.stream().mapToLong(Run::countBytes).sum();
    }

    /** Returns the size of the ranges that the runs write or zero, which is at most that of the address space. */
    static long sumCoveredBytes(List<Run> runs) {
        return BlockSource.estimateMerge(runs).blockCount() * BLOCK_BYTES;
    }

    public static Layers.ChangeEstimate sumChanges(List<Run> runs) {
        return new Layers.ChangeEstimate(
                runs.stream().mapToLong(run -> run.changes.blockCount()).sum(),
                runs.stream().mapToLong(run -> run.changes.dataBlockCount()).sum(),
                runs.stream().mapToLong(run -> run.changes.extentCount()).sum());
    }

    Run createPart(long partStartAddress, long partEndAddress, Layers.ChangeEstimate partChanges, long partPosition) {
        return new Run(
                fileName,
                partStartAddress,
                partEndAddress,
                segmentCount,
                fenceTablePosition,
                partChanges,
                references,
                partPosition,
                excludedRanges);
    }

    /** Returns this run without its writes in {@code ranges}, unless nothing would remain. It reads no index. */
    Optional<Run> excludeRanges(List<AddressRange> ranges) {
        List<AddressRange> merged = AddressRange.mergeRanges(listExcludedRanges(), ranges).stream()
                .filter(range -> range.startAddress() < endAddress && startAddress < range.endAddress())
                .toList();
        if (merged.isEmpty()) {
            return Optional.of(this);
        }
        return merged.getFirst().containsRange(new AddressRange(startAddress, endAddress))
                ? Optional.empty()
                : Optional.of(new Run(
                        fileName,
                        startAddress,
                        endAddress,
                        segmentCount,
                        fenceTablePosition,
                        changes,
                        references,
                        startPosition,
                        merged));
    }

    List<AddressRange> listExcludedRanges() {
        return excludedRanges == null ? List.of() : excludedRanges;
    }

    /** Returns whether this is what an earlier slice of a rewrite has left of a run. */
    public boolean isRemainder() {
        return startPosition > 0;
    }

    public long countBytes() {
        return countBytes(changes.dataBlockCount(), changes.extentCount());
    }

    static long countBytes(long dataBlockCount, long extentCount) {
        return dataBlockCount * BLOCK_BYTES + extentCount * EXTENT_BYTES;
    }

    /** Returns whether the log's reclaim leaves the blocks: they are in files of the group alone, or it could not read them. */
    public boolean holdsOwnData() {
        return isPacked() || isInBulkFiles() || hasUnreadBlocks();
    }

    /** See {@link UnreadBlocks}. */
    public boolean hasUnreadBlocks() {
        return getEndSegmentNumber() == UNREAD_SEGMENT_NUMBER;
    }

    public boolean isPacked() {
        return references == null;
    }

    public boolean isInBulkFiles() {
        return references != null && !hasUnreadBlocks() && references.refersToBulkFilesOnly();
    }

    /** Returns a number above those of all log segments to which the run refers. */
    public long getEndSegmentNumber() {
        return references == null ? 0 : references.endSegmentNumber();
    }

    public boolean refersToLogBefore(long segmentNumber) {
        return references != null && references.endSegmentNumber() <= segmentNumber && !holdsOwnData();
    }

    /** Returns whether {@code newer} has so few gaps that it is certain to overwrite over half of this run's data. */
    public boolean isMostlyOverwrittenBy(Run newer) {
        long gapBlockCount = newer.endAddress - newer.startAddress - newer.changes.blockCount();
        return newer.excludedRanges == null
                && newer.startAddress <= startAddress
                && endAddress <= newer.endAddress
                && changes.dataBlockCount() > 2 * gapBlockCount;
    }
}
