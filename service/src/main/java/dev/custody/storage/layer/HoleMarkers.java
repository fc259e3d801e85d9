package dev.custody.storage.layer;

import static dev.custody.storage.layer.Base.ENTRIES_PER_PAGE;
import static dev.custody.storage.layer.Base.ENTRY_BYTES;

import dev.custody.storage.UnreadableSectorException;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.OutputFiles;
import dev.custody.storage.file.StorageContext;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Maintains {@link Base#filledPages}: in those pages of a checksum file each hole has a marker, so an entry of 0 is damage.
 * A marker in any other page means the same as 0, so it can be written before a manifest lists its page.
 */
final class HoleMarkers {
    /** No data block has this entry. It differs from 0 in one byte, so a concurrent read sees one or the other. */
    static final long ENTRY = 'H';

    private static final long NO_PARTITION = -1;

    private final StorageContext context;
    private final OutputFiles output;
    private final Base previous;
    private final NavigableMap<Long, PageBitmap> filledPages;

    /** Only the partition that is being written is dense, because a fold can touch thousands. */
    private BitSet currentPages = new BitSet();

    private long currentPartitionIndex = NO_PARTITION;

    HoleMarkers(StorageContext context, OutputFiles output, Base previous) {
        this.context = context;
        this.output = output;
        this.previous = previous;
        filledPages = new TreeMap<>(previous.filledPages());
    }

    /** Fills the pages of the entries {@code [from, to)}, which have data or are about to be written. */
    void fillPages(long partitionIndex, long fileNumber, long from, long to) {
        BitSet pages = getPages(partitionIndex);
        for (long pageStart = from - from % ENTRIES_PER_PAGE; pageStart < to; pageStart += ENTRIES_PER_PAGE) {
            int pageIndex = (int) (pageStart / ENTRIES_PER_PAGE);
            if (!pages.get(pageIndex) && (pageStart < from || pageStart + ENTRIES_PER_PAGE > to)) {
                if (previous.fileNumbers().containsKey(partitionIndex)) {
                    // Markers beyond the end of a truncated file would hide the damage.
                    previous.verifyFileSize(context, partitionIndex);
                }
                try {
                    replaceZeroEntries(FileKind.BASE_CHECKSUMS.formatName(fileNumber), pageStart);
                } catch (UnreadableSectorException damage) {
                    long address = partitionIndex * Base.PARTITION_BLOCK_COUNT + pageStart;
                    throw damage.limitToRange(Base.alignToPages(address, address + 1));
                }
            }
            pages.set(pageIndex);
        }
    }

    /** Makes holes of the entries {@code [from, to)}, and frees the pages that lie wholly among them. */
    void eraseEntries(long partitionIndex, long fileNumber, long from, long to) {
        String fileName = FileKind.BASE_CHECKSUMS.formatName(fileNumber);
        BitSet pages = getPages(partitionIndex);
        long wholeStart = Math.min(Math.ceilDiv(from, ENTRIES_PER_PAGE) * ENTRIES_PER_PAGE, to);
        long wholeEnd = Math.max(to - to % ENTRIES_PER_PAGE, wholeStart);
        erasePartOfPage(fileName, pages, from, wholeStart);
        if (wholeStart < wholeEnd) {
            output.punchHole(fileName, wholeStart * ENTRY_BYTES, (wholeEnd - wholeStart) * ENTRY_BYTES);
            pages.clear((int) (wholeStart / ENTRIES_PER_PAGE), (int) (wholeEnd / ENTRIES_PER_PAGE));
        }
        erasePartOfPage(fileName, pages, wholeEnd, to);
    }

    /** The result holds once the output has been synced. */
    NavigableMap<Long, PageBitmap> listFilledPages() {
        storeCurrentPages();
        return new TreeMap<>(filledPages);
    }

    private BitSet getPages(long partitionIndex) {
        if (partitionIndex != currentPartitionIndex) {
            storeCurrentPages();
            currentPartitionIndex = partitionIndex;
            currentPages =
                    filledPages.getOrDefault(partitionIndex, PageBitmap.EMPTY).toBitSet();
        }
        return currentPages;
    }

    private void storeCurrentPages() {
        if (currentPartitionIndex != NO_PARTITION) {
            filledPages.put(currentPartitionIndex, PageBitmap.copyPages(currentPages));
        }
    }

    private void erasePartOfPage(String fileName, BitSet pages, long from, long to) {
        if (from == to) {
            return;
        }
        int byteCount = (int) (to - from) * ENTRY_BYTES;
        if (pages.get((int) (from / ENTRIES_PER_PAGE))) {
            writeMarkers(fileName, from, ByteBuffer.allocate(byteCount));
        } else {
            output.punchHole(fileName, from * ENTRY_BYTES, byteCount);
        }
    }

    private void replaceZeroEntries(String fileName, long pageStart) {
        writeMarkers(
                fileName,
                pageStart,
                context.readBytes(fileName, pageStart * ENTRY_BYTES, ENTRIES_PER_PAGE * ENTRY_BYTES));
    }

    /** Writes {@code entries} with a marker in place of each 0. Markers that a killed process left may not be durable. */
    private void writeMarkers(String fileName, long from, ByteBuffer entries) {
        for (int offset = 0; offset < entries.limit(); offset += ENTRY_BYTES) {
            if (entries.getLong(offset) == 0) {
                entries.putLong(offset, ENTRY);
            }
        }
        output.write(fileName, from * ENTRY_BYTES, entries);
    }
}
