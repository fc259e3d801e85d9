package dev.custody.storage.engine;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.ReadPipeline;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.ReplicaHeader;
import dev.custody.storage.file.FileRegistry;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.BlockReader;
import dev.custody.storage.layer.Mapping;
import dev.custody.storage.layer.MergeScan;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/** Streams the merged writes of each layer that the receiver lacks, from sources frozen at one applied index. */
final class DiskReplicaExport implements ReplicaExport {
    /** A chunk may hold this many times more extents than data blocks, since a zero extent takes only 16 bytes. */
    private static final int EXTENTS_PER_BLOCK = 4;

    private static final int MAX_MACHINE_STATE_PART_BYTES = 1 << 20;

    private record ChunkRead(ReplicaChunk chunk, List<Mapping.Data> damagedBlocks, List<Mapping.Data> unreadBlocks) {}

    private final StorageContext context;
    private final DiskGroupStore group;
    private final ReplicaHeader header;
    private final byte[] machineState;
    private final FileRegistry.Hold hold;
    private final ReadPipeline pipeline = new ReadPipeline();
    private LongPredicate isLostAddress = _ -> false;
    private boolean skipsDamage;
    private boolean allowsUnreadBlocks;

    // Only the read that is scanning uses the fields below.
    private final ExportScan scan;
    private long sequenceNumber;
    private int machineStateOffset;

    DiskReplicaExport(StorageContext context, DiskGroupStore group, ReplicaHeader header, byte[] machineState) {
        this.context = context;
        this.group = group;
        this.header = header;
        this.machineState = machineState;
        hold = context.files().holdFiles(group.getTree().listFiles());
        hold.addFiles(group.getChanges().listFiles());
        scan = new ExportScan(group, header);
    }

    @Override
    public ReplicaHeader getHeader() {
        return header;
    }

    @Override
    public void setLostAddresses(LongPredicate newPredicate) {
        isLostAddress = newPredicate;
    }

    @Override
    public void allowUnreadBlocks() {
        allowsUnreadBlocks = true;
    }

    @Override
    public void skipDamagedIndexes() {
        skipsDamage = true;
    }

    @Override
    public void requestChunk(
            int maxBlockCount, Consumer<ReplicaChunk> onChunk, Consumer<CorruptDataException> onDamage) {
        pipeline.addRead(slot -> {
            Consumer<CorruptDataException> fail = damage -> slot.deliver(true, () -> {
                // The scan has passed the damaged blocks, so continuing would give a copy without them.
                close();
                reportDamage(damage);
                onDamage.accept(damage);
            });
            Supplier<ChunkRead> read = () -> readChunk(maxBlockCount, slot);
            context.reads().submitRead(read, result -> deliverChunk(result, slot, onChunk, fail), fail);
        });
    }

    @Override
    public void close() {
        pipeline.close();
        hold.releaseAll();
        group.removeExport(this);
    }

    /** A damaged index may be one of the tracked changes, which hold no block. A full copy then succeeds, or reports it. */
    private void reportDamage(CorruptDataException damage) {
        if (header.basis() != null
                && damage.getDamagedBlocks() == null
                && !group.getChanges().listFiles().isEmpty()) {
            group.getChanges().restartAt(group.getAppliedIndex());
            // A damaged primary sends no full copy, which would tell whose index it is.
            group.verifyRanges(
                    damage.listRanges(),
                    damagedRanges -> damagedRanges.forEach(range -> group.reportDamage(damage.limitToRange(range))));
        } else {
            group.reportDamage(damage);
        }
    }

    private ChunkRead readChunk(int maxBlockCount, ReadPipeline.Slot slot) {
        ExportScan.LayerStep layer = scan.advance(
                skipsDamage ? context.withSkippedDamage() : context, EXTENTS_PER_BLOCK * maxBlockCount, maxBlockCount);
        MergeScan.Step step = layer.step();
        byte[] statePart = takeMachineStatePart();
        long chunkNumber = sequenceNumber++;
        boolean isLast = scan.isFinished() && machineStateOffset == machineState.length;
        if (!isLast) {
            context.loop().execute(slot::finishScan);
        }
        BlockReader reader = new BlockReader(context);
        BlockReader.Result result = reader.readBatch(step);
        List<DamagedBlocks> unreadableRanges = List.of();
        if (skipsDamage) {
            unreadableRanges = reader.listUnreadableRanges(step, result.damagedBlocks()).stream()
                    .map(range -> new DamagedBlocks(layer.layerId(), range.startAddress(), range.endAddress()))
                    .toList();
        } else {
            reader.verifyHoles(step);
        }
        boolean hasLostBlocks = !result.damagedBlocks().isEmpty();
        return new ChunkRead(
                new ReplicaChunk(
                        chunkNumber,
                        statePart,
                        layer.layerId(),
                        result.blocks(),
                        hasLostBlocks,
                        isLast,
                        unreadableRanges,
                        layer.completedAddress(),
                        skipsDamage ? List.of() : describeLostBlocks(layer.layerId(), result)),
                skipsDamage ? List.of() : result.damagedBlocks(),
                skipsDamage ? List.of() : result.unreadBlocks());
    }

    private List<ReplicaChunk.LostBlock> describeLostBlocks(long layerId, BlockReader.Result result) {
        return result.damagedBlocks().stream()
                .map(block -> new ReplicaChunk.LostBlock(
                        block.startAddress(),
                        block.getSecondChecksum(0),
                        scan.isUnchanged(context, layerId, block.startAddress()),
                        result.actualSecondChecksums().getOrDefault(block.startAddress(), 0)))
                .toList();
    }

    private byte[] takeMachineStatePart() {
        int startOffset = machineStateOffset;
        machineStateOffset += Math.min(machineState.length - startOffset, MAX_MACHINE_STATE_PART_BYTES);
        return Arrays.copyOfRange(machineState, startOffset, machineStateOffset);
    }

    private void deliverChunk(
            ChunkRead read,
            ReadPipeline.Slot slot,
            Consumer<ReplicaChunk> onChunk,
            Consumer<CorruptDataException> fail) {
        List<Mapping.Data> damagedBlocks = read.damagedBlocks().stream()
                .filter(block -> !isLostAddress.test(block.startAddress()))
                .toList();
        if (damagedBlocks.isEmpty() && !allowsUnreadBlocks) {
            damagedBlocks = read.unreadBlocks();
        }
        if (damagedBlocks.isEmpty()) {
            slot.deliver(read.chunk().last(), () -> onChunk.accept(read.chunk()));
        } else {
            fail.accept(BlockReader.describeDamage(
                    damagedBlocks, Set.copyOf(read.unreadBlocks()), read.chunk().layerId()));
        }
    }
}
