package dev.custody.storage.layer;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;
import static dev.custody.storage.layer.Base.ENTRIES_PER_PAGE;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.StorageContext;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Finds mappings in a {@link Base} from its checksum files, one page at a time, seeking over unallocated pages. */
final class BaseCursor implements BlockSource.Cursor {
    private enum EntryKind {
        DATA,
        HOLE,
        LOST
    }

    private final Base base;
    private final StorageContext context;
    private final long endAddress;
    private ByteBuffer entries = ByteBuffer.allocate(0);
    private long entriesStartAddress;
    private long entriesEndAddress;
    private boolean isPageFilled;

    BaseCursor(Base base, StorageContext context, long endAddress) {
        this.base = base;
        this.context = context;
        this.endAddress = endAddress;
    }

    @Override
    public Mapping findMapping(long address) {
        long partitionIndex = address / Base.PARTITION_BLOCK_COUNT;
        Long fileNumber = base.fileNumbers().get(partitionIndex);
        if (fileNumber == null) {
            Long nextIndex = base.fileNumbers().higherKey(partitionIndex);
            return new Mapping.Gap(address, nextIndex == null ? END_ADDRESS : nextIndex * Base.PARTITION_BLOCK_COUNT);
        }
        String checksumFileName = FileKind.BASE_CHECKSUMS.formatName(fileNumber);
        if (address >= entriesEndAddress) {
            readEntries(checksumFileName, address);
        }
        EntryKind kind = classifyEntry(address);
        long mappingEnd = address + 1;
        while (mappingEnd < entriesEndAddress && classifyEntry(mappingEnd) == kind) {
            mappingEnd++;
        }
        String dataFileName = FileKind.BASE_DATA.formatName(fileNumber);
        long position = address % Base.PARTITION_BLOCK_COUNT * BLOCK_BYTES;
        if (kind == EntryKind.DATA) {
            int[] checksums = new int[(int) (mappingEnd - address)];
            Arrays.setAll(checksums, blockIndex -> (int) getEntry(address + blockIndex));
            int[] secondChecksums = new int[checksums.length];
            Arrays.setAll(secondChecksums, blockIndex -> (int) (getEntry(address + blockIndex) >>> Integer.SIZE));
            return new Mapping.Data(address, mappingEnd, dataFileName, position, checksums, 0, secondChecksums);
        }
        if (mappingEnd == entriesEndAddress) {
            context.checkMayBlock();
            if (mappingEnd < endAddress && kind == EntryKind.HOLE) {
                mappingEnd = findHoleEnd(checksumFileName, partitionIndex, mappingEnd);
            }
            base.verifyFileSize(context, partitionIndex);
        }
        return new Mapping.Hole(address, mappingEnd, dataFileName, position, kind == EntryKind.LOST);
    }

    @Override
    public long findDamageEnd(long address) {
        long blockCount = base.hasLostEntriesFrom(context, address) ? Base.PARTITION_BLOCK_COUNT : ENTRIES_PER_PAGE;
        return (address / blockCount + 1) * blockCount;
    }

    private void readEntries(String checksumFileName, long address) {
        entriesStartAddress = address;
        isPageFilled = base.getFilledPages(address / Base.PARTITION_BLOCK_COUNT)
                .containsPage(address % Base.PARTITION_BLOCK_COUNT / ENTRIES_PER_PAGE);
        entriesEndAddress = Math.min(endAddress, (address / ENTRIES_PER_PAGE + 1) * ENTRIES_PER_PAGE);
        try {
            entries = context.readBytes(
                    checksumFileName,
                    address % Base.PARTITION_BLOCK_COUNT * Base.ENTRY_BYTES,
                    (int) (entriesEndAddress - address) * Base.ENTRY_BYTES);
        } catch (CorruptDataException damage) {
            context.checkMayBlock();
            base.verifyFileSize(context, address / Base.PARTITION_BLOCK_COUNT);
            throw damage.limitToRange(Base.alignToPages(address, address + 1));
        }
    }

    /** {@code address} starts a page. The hole ends before a filled page, even if the file no longer has that. */
    private long findHoleEnd(String checksumFileName, long partitionIndex, long address) {
        long partitionStartAddress = partitionIndex * Base.PARTITION_BLOCK_COUNT;
        long position =
                context.volume().findData(checksumFileName, (address - partitionStartAddress) * Base.ENTRY_BYTES);
        long endIndex = Math.min(
                Math.min(position / Base.ENTRY_BYTES, Base.PARTITION_BLOCK_COUNT), endAddress - partitionStartAddress);
        long filledPageIndex = base.getFilledPages(partitionIndex)
                .findNextPage(
                        (address - partitionStartAddress) / ENTRIES_PER_PAGE, Math.ceilDiv(endIndex, ENTRIES_PER_PAGE));
        return partitionStartAddress + Math.min(endIndex, filledPageIndex * ENTRIES_PER_PAGE);
    }

    private EntryKind classifyEntry(long address) {
        long entry = getEntry(address);
        if (entry == 0) {
            return isPageFilled ? EntryKind.LOST : EntryKind.HOLE;
        }
        return entry == HoleMarkers.ENTRY ? EntryKind.HOLE : EntryKind.DATA;
    }

    private long getEntry(long address) {
        return entries.getLong((int) (address - entriesStartAddress) * Base.ENTRY_BYTES);
    }
}
