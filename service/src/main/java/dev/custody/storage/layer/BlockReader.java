package dev.custody.storage.layer;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.BlockBatch;
import dev.custody.model.BlockBuffer;
import dev.custody.model.Extent;
import dev.custody.model.LostBlockMarker;
import dev.custody.storage.AddressRange;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.CorruptDataException.BlockLocation;
import dev.custody.storage.LostBlockException;
import dev.custody.storage.UnreadableSectorException;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.file.Volume;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Reads and verifies the blocks that a {@link MergeScan} finds. */
public final class BlockReader {
    private static final ByteBuffer ZERO_BLOCK =
            ByteBuffer.allocate(BLOCK_BYTES).asReadOnlyBuffer();
    private static final int ZERO_BLOCK_CHECKSUM = BlockBatch.computeChecksum(new byte[BLOCK_BYTES], 0);

    /**
     * The blocks of a step.
     *
     * @param damagedBlocks have one block each, which {@code blocks} holds with its recorded checksum
     * @param unreadBlocks those of them whose read failed, so that {@code blocks} lacks their stored bytes
     * @param actualSecondChecksums by address, the second checksum of the stored bytes of each block that fails the recorded one
     */
    public record Result(
            BlockBatch blocks,
            List<Mapping.Data> damagedBlocks,
            List<Mapping.Data> unreadBlocks,
            Map<Long, Integer> actualSecondChecksums) {}

    /** The blocks that a read has replaced with zeroes. See {@link Result}. */
    private record ZeroedBlocks(Set<Integer> unreadOffsets, Map<Long, Integer> actualSecondChecksums) {}

    /** Stored blocks and their offset in the target. */
    private record Transfer(Mapping.Data data, int offset) {}

    /** One system call's worth of {@link Transfer}s. */
    private record FileRange(String fileName, long position, int offset, int length) {
        boolean isFollowedBy(FileRange next) {
            return next.offset == offset + length
                    && next.position == position + length
                    && next.fileName.equals(fileName);
        }

        ByteBuffer sliceTarget(ByteBuffer target) {
            return target.slice(offset, length);
        }
    }

    private interface BlockFilter {
        boolean acceptsBlock(int offset, int checksum);
    }

    private final StorageContext context;

    public BlockReader(StorageContext context) {
        this.context = context;
    }

    /** Reads a step of a scan of {@code layerId}; throws {@link CorruptDataException} if any block is damaged. */
    BlockBatch readVerified(MergeScan.Step step, long layerId) {
        long blockCount = step.countDataBlocks();
        boolean isChunk = 2 * blockCount >= context.options().runSegmentBlockCount()
                && blockCount * BLOCK_BYTES <= BlockBuffer.MAX_POOLED_BYTES;
        Result result = isChunk ? readIntoBuffer(step) : readBatch(step);
        checkUndamaged(result.damagedBlocks(), result.unreadBlocks(), layerId);
        verifyHoles(step);
        return result.blocks();
    }

    /** Like {@link #readVerified}, but returns the plain content of the step's range, with zeroes in its gaps. */
    public byte[] readContent(MergeScan.Step step, long layerId) {
        byte[] content = new byte[Math.toIntExact((step.endAddress() - step.startAddress()) * BLOCK_BYTES)];
        List<Transfer> transfers = new ArrayList<>(step.data().size());
        for (Mapping.Data data : step.data()) {
            transfers.add(new Transfer(data, (int) (data.startAddress() - step.startAddress()) * BLOCK_BYTES));
        }
        Set<Integer> unreadOffsets =
                readRanges(transfers, ByteBuffer.wrap(content)).unreadOffsets();
        checkUndamaged(findDamagedBlocks(transfers, content), listUnreadBlocks(transfers, unreadOffsets), layerId);
        transfers.forEach(transfer -> checkNotLost(transfer, content));
        verifyHoles(step);
        return content;
    }

    /** Lists a step's extents. A client takes the ranges between them for zeroes, so those are verified. */
    public List<Extent> listVerified(MergeScan.Step step) {
        verifyHoles(step);
        return step.extents();
    }

    public void verifyHoles(MergeScan.Step step) {
        step.holes().forEach(this::verifyHole);
    }

    /** Lists, in address order, the step's unreadable ranges, its {@code damagedBlocks} and the holes that {@link #verifyHoles} would refuse. */
    public List<Mapping> listUnreadableRanges(MergeScan.Step step, List<Mapping.Data> damagedBlocks) {
        List<Mapping> ranges = new ArrayList<>(step.unreadable());
        ranges.addAll(damagedBlocks);
        for (Mapping.Hole hole : step.holes()) {
            try {
                verifyHole(hole);
            } catch (CorruptDataException _) {
                ranges.add(hole);
            }
        }
        ranges.sort(Comparator.comparingLong(Mapping::startAddress));
        List<Mapping> joined = new ArrayList<>();
        for (Mapping range : ranges) {
            boolean isAdjacent = !joined.isEmpty() && joined.getLast().endAddress() == range.startAddress();
            joined.add(new Mapping.Unreadable(
                    (isAdjacent ? joined.removeLast() : range).startAddress(), range.endAddress()));
        }
        return joined;
    }

    public static CorruptDataException describeDamage(List<Mapping.Data> damagedBlocks, long layerId) {
        return describeDamage(damagedBlocks, Set.of(), layerId);
    }

    public static CorruptDataException describeDamage(
            List<Mapping.Data> damagedBlocks, Set<Mapping.Data> unreadBlocks, long layerId) {
        return new CorruptDataException(
                layerId,
                damagedBlocks.stream()
                        .map(block -> new BlockLocation(block.startAddress(), block.fileName(), block.position()))
                        .toList(),
                unreadBlocks.stream().mapToLong(Mapping.Data::startAddress).toArray(),
                AddressRange.mergeRanges(
                        damagedBlocks.stream()
                                .map(block -> Base.alignToPages(block.startAddress(), block.endAddress()))
                                .toList(),
                        List.of()));
    }

    /**
     * A block of zeroes is never stored as data. It is what a hole or a failed read yields, and its checksum is that of
     * every block that ends in its own CRC32C with an initial value of 0.
     */
    static boolean isIntact(byte[] content, int offset, int checksum) {
        return BlockBatch.matchesChecksum(content, offset, checksum)
                && !(checksum == ZERO_BLOCK_CHECKSUM
                        && ByteBuffer.wrap(content, offset, BLOCK_BYTES).equals(ZERO_BLOCK));
    }

    /** A damaged block keeps its recorded checksum, so its copy is as detectable and repairable as the original. */
    public Result readBatch(MergeScan.Step step) {
        BlockBatch blocks = BlockBatch.allocate(step.extents(), step.listChecksums());
        List<Transfer> transfers = listTransfers(step, blocks.getDataOffset(0));
        ZeroedBlocks zeroed = readRanges(transfers, ByteBuffer.wrap(blocks.getBytes()));
        return new Result(
                blocks,
                findDamagedBlocks(transfers, blocks.getBytes()),
                listUnreadBlocks(transfers, zeroed.unreadOffsets()),
                zeroed.actualSecondChecksums());
    }

    /** Like {@link #readBatch}, but a frame can refer to the result's data without a copy. */
    private Result readIntoBuffer(MergeScan.Step step) {
        int[] checksums = step.listChecksums();
        try (BlockBuffer data = context.volume().allocateBuffer(checksums.length * BLOCK_BYTES)) {
            List<Transfer> transfers = listTransfers(step, 0);
            ZeroedBlocks zeroed = readRanges(transfers, data.getContent());
            BlockBatch blocks = BlockBatch.joinParts(
                    BlockBatch.encodeIndex(step.extents(), checksums, 0).array(), data.createReference());
            return new Result(
                    blocks,
                    blocks.hasValidChecksums()
                                    && IntStream.of(checksums).noneMatch(value -> value == ZERO_BLOCK_CHECKSUM)
                            ? List.of()
                            : findDamagedBlocks(listTransfers(step, blocks.getDataOffset(0)), blocks.getBytes()),
                    listUnreadBlocks(transfers, zeroed.unreadOffsets()),
                    zeroed.actualSecondChecksums());
        }
    }

    /** Places the step's data blocks consecutively from {@code firstOffset} on. */
    private static List<Transfer> listTransfers(MergeScan.Step step, int firstOffset) {
        List<Transfer> transfers = new ArrayList<>(step.data().size());
        int offset = firstOffset;
        for (Mapping.Data data : step.data()) {
            transfers.add(new Transfer(data, offset));
            offset += (int) data.countBlocks() * BLOCK_BYTES;
        }
        return transfers;
    }

    private static List<Mapping.Data> listUnreadBlocks(List<Transfer> transfers, Set<Integer> unreadOffsets) {
        return unreadOffsets.isEmpty()
                ? List.of()
                : selectBlocks(transfers, (offset, _) -> unreadOffsets.contains(offset));
    }

    /**
     * Zeroes each block that fails its second checksum, so that its copies fail the only one that they keep. The blocks
     * whose read failed are zeroes too.
     */
    private ZeroedBlocks readRanges(List<Transfer> transfers, ByteBuffer target) {
        Map<Long, Integer> actualSecondChecksums = new HashMap<>();
        Set<Integer> unreadOffsets = new HashSet<>();
        readFiles(transfers, target, unreadOffsets);
        for (Transfer transfer : transfers) {
            for (int blockIndex = 0; blockIndex < transfer.data().countBlocks(); blockIndex++) {
                int offset = transfer.offset() + blockIndex * BLOCK_BYTES;
                if (!transfer.data().matchesSecondChecksum(blockIndex, target, offset)) {
                    actualSecondChecksums.put(
                            transfer.data().startAddress() + blockIndex,
                            BaseEntry.computeSecondChecksum(target, offset));
                    target.put(offset, ZERO_BLOCK, 0, BLOCK_BYTES);
                }
            }
        }
        return new ZeroedBlocks(unreadOffsets, actualSecondChecksums);
    }

    private void readFiles(List<Transfer> transfers, ByteBuffer target, Set<Integer> unreadOffsets) {
        if (!context.usesPageCache()) {
            joinTransfers(transfers).forEach(range -> readRange(range, target, unreadOffsets));
            return;
        }
        Volume volume = context.volume();
        List<FileRange> missedRanges = new ArrayList<>();
        for (FileRange range : joinTransfers(transfers)) {
            if (!volume.readIfCached(range.fileName(), range.position(), range.sliceTarget(target))) {
                context.checkMayBlock();
                missedRanges.add(range);
            }
        }
        // Announcing the reads lets the device work on them together, and keeps the kernel from reading ahead.
        for (FileRange range : missedRanges) {
            if (missedRanges.size() > 1 || FileKind.isShared(range.fileName())) {
                volume.prefetch(range.fileName(), range.position(), range.length());
            }
        }
        for (FileRange range : missedRanges) {
            readRange(range, target, unreadOffsets);
        }
    }

    /** After a failure it reads each block by itself, so that an unreadable sector costs only its own blocks. */
    private void readRange(FileRange range, ByteBuffer target, Set<Integer> unreadOffsets) {
        try {
            if (context.usesPageCache()) {
                context.volume().read(range.fileName(), range.position(), range.sliceTarget(target));
            } else {
                context.volume().readUncached(range.fileName(), range.position(), range.sliceTarget(target));
            }
        } catch (CorruptDataException _) {
            if (range.length() == BLOCK_BYTES) {
                target.put(range.offset(), ZERO_BLOCK, 0, BLOCK_BYTES);
                unreadOffsets.add(range.offset());
                return;
            }
            for (int skippedBytes = 0; skippedBytes < range.length(); skippedBytes += BLOCK_BYTES) {
                var block = new FileRange(
                        range.fileName(), range.position() + skippedBytes, range.offset() + skippedBytes, BLOCK_BYTES);
                readRange(block, target, unreadOffsets);
            }
        }
    }

    /** Joins the transfers that are adjacent both in their file and in the target, as those of a run usually are. */
    private static List<FileRange> joinTransfers(List<Transfer> transfers) {
        List<FileRange> ranges = new ArrayList<>();
        for (Transfer transfer : transfers) {
            Mapping.Data data = transfer.data();
            int length = (int) data.countBlocks() * BLOCK_BYTES;
            FileRange range = new FileRange(data.fileName(), data.position(), transfer.offset(), length);
            if (!ranges.isEmpty() && ranges.getLast().isFollowedBy(range)) {
                FileRange last = ranges.removeLast();
                range = new FileRange(last.fileName(), last.position(), last.offset(), last.length() + length);
            }
            ranges.add(range);
        }
        return ranges;
    }

    private static List<Mapping.Data> findDamagedBlocks(List<Transfer> transfers, byte[] target) {
        return selectBlocks(transfers, (offset, checksum) -> !isIntact(target, offset, checksum));
    }

    private static List<Mapping.Data> selectBlocks(List<Transfer> transfers, BlockFilter filter) {
        List<Mapping.Data> blocks = new ArrayList<>();
        for (Transfer transfer : transfers) {
            Mapping.Data data = transfer.data();
            for (int blockIndex = 0; blockIndex < data.countBlocks(); blockIndex++) {
                if (filter.acceptsBlock(transfer.offset() + blockIndex * BLOCK_BYTES, data.getChecksum(blockIndex))) {
                    long address = data.startAddress() + blockIndex;
                    blocks.add(data.slice(address, address + 1));
                }
            }
        }
        return blocks;
    }

    private static void checkUndamaged(
            List<Mapping.Data> damagedBlocks, List<Mapping.Data> unreadBlocks, long layerId) {
        if (!damagedBlocks.isEmpty()) {
            throw describeDamage(damagedBlocks, Set.copyOf(unreadBlocks), layerId);
        }
    }

    private static void checkNotLost(Transfer transfer, byte[] content) {
        Mapping.Data data = transfer.data();
        for (int blockIndex = 0; blockIndex < data.countBlocks(); blockIndex++) {
            if (LostBlockMarker.isMarker(
                    content, transfer.offset() + blockIndex * BLOCK_BYTES, data.getChecksum(blockIndex))) {
                throw new LostBlockException(data.startAddress() + blockIndex);
            }
        }
    }

    /** Keeps a lost page of checksums from turning data into zeroes. */
    private void verifyHole(Mapping.Hole hole) {
        context.checkMayBlock();
        Volume volume = context.volume();
        long endPosition = hole.position() + hole.countBlocks() * BLOCK_BYTES;
        long position = volume.findData(hole.fileName(), hole.position());
        while (position < endPosition) {
            position -= position % BLOCK_BYTES;
            long address = hole.startAddress() + (position - hole.position()) / BLOCK_BYTES;
            if (!readHoleBlock(hole.fileName(), position, address).equals(ZERO_BLOCK)) {
                throw new CorruptDataException(
                        "block in file=%s at position=%d has data but no checksum".formatted(hole.fileName(), position),
                        List.of(Base.alignToPages(address, address + 1)));
            }
            position = volume.findData(hole.fileName(), position + BLOCK_BYTES);
        }
        if (hole.hasLostEntries()) {
            throw new CorruptDataException(
                    "block in file=%s at position=%d has neither a checksum nor a hole marker"
                            .formatted(hole.fileName(), hole.position()),
                    List.of(Base.alignToPages(hole.startAddress(), hole.endAddress())));
        }
    }

    private ByteBuffer readHoleBlock(String fileName, long position, long address) {
        try {
            return context.readBytes(fileName, position, BLOCK_BYTES);
        } catch (UnreadableSectorException damage) {
            throw damage.limitToRange(Base.alignToPages(address, address + 1));
        }
    }
}
