package dev.custody.storage.layer;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.StorageContext;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Finds mappings in a {@link Base} from its checksum files, one page at a time, seeking over unallocated pages. */
final class BaseCursor implements BlockSource.Cursor {
    private static final int ENTRIES_PER_PAGE = 512;

    private final Base base;
    private final StorageContext context;
    private final long endAddress;
    private ByteBuffer entries = ByteBuffer.allocate(0);
    private long entriesStartAddress;
    private long entriesEndAddress;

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
        boolean allocated = isAllocated(address);
        long mappingEnd = address + 1;
        while (mappingEnd < entriesEndAddress && isAllocated(mappingEnd) == allocated) {
            mappingEnd++;
        }
        String dataFileName = FileKind.BASE_DATA.formatName(fileNumber);
        long position = address % Base.PARTITION_BLOCK_COUNT * BLOCK_BYTES;
        if (allocated) {
            int[] checksums = new int[(int) (mappingEnd - address)];
            Arrays.setAll(checksums, blockIndex -> (int) getEntry(address + blockIndex));
            int[] secondChecksums = new int[checksums.length];
            Arrays.setAll(secondChecksums, blockIndex -> (int) (getEntry(address + blockIndex) >>> Integer.SIZE));
            return new Mapping.Data(address, mappingEnd, dataFileName, position, checksums, 0, secondChecksums);
        }
        if (mappingEnd == entriesEndAddress) {
            if (mappingEnd < endAddress) {
                mappingEnd = findHoleEnd(checksumFileName, partitionIndex * Base.PARTITION_BLOCK_COUNT, mappingEnd);
            }
            base.verifyFileSize(context, partitionIndex);
        }
        return new Mapping.Hole(address, mappingEnd, dataFileName, position);
    }

    private void readEntries(String checksumFileName, long address) {
        entriesStartAddress = address;
        entriesEndAddress = Math.min(endAddress, (address / ENTRIES_PER_PAGE + 1) * ENTRIES_PER_PAGE);
        entries = context.readBytes(
                checksumFileName,
                address % Base.PARTITION_BLOCK_COUNT * Base.ENTRY_BYTES,
                (int) (entriesEndAddress - address) * Base.ENTRY_BYTES);
    }

    private long findHoleEnd(String checksumFileName, long partitionStartAddress, long address) {
        long position =
                context.volume().findData(checksumFileName, (address - partitionStartAddress) * Base.ENTRY_BYTES);
        return partitionStartAddress + Math.min(position / Base.ENTRY_BYTES, Base.PARTITION_BLOCK_COUNT);
    }

    private boolean isAllocated(long address) {
        return getEntry(address) != 0;
    }

    private long getEntry(long address) {
        return entries.getLong((int) (address - entriesStartAddress) * Base.ENTRY_BYTES);
    }
}
