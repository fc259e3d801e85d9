package dev.custody.storage.compaction;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.Backlog;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.file.AppendFile;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.FileRegistry;
import dev.custody.storage.file.OutputFiles;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.Base;
import dev.custody.storage.layer.BaseWriter;
import dev.custody.storage.layer.BlockReader;
import dev.custody.storage.layer.BlockSource;
import dev.custody.storage.layer.Mapping;
import dev.custody.storage.layer.MaskingCursor;
import dev.custody.storage.layer.MergeScan;
import dev.custody.storage.layer.RewriteTask;
import dev.custody.storage.layer.Run;
import dev.custody.storage.layer.RunSplit;
import dev.custody.storage.layer.RunWriter;
import dev.custody.storage.layer.UnreadBlocks;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The execution of a {@link RewriteTask} in small steps. A large one ends after a <em>slice</em>, the lowest part of
 * its address range, so that the space of that part's inputs can be freed. One thread at a time uses it.
 */
final class Rewrite {
    /** The scrub finds the damaged blocks that a rewrite does not list. */
    private static final int MAX_DAMAGED_ADDRESS_COUNT = 256;

    /** A slice is this fraction of the input or of the usable space, but at least one checkpoint. */
    private static final int SLICE_DIVISOR = 16;

    /** Bounds the work that a restart repeats. Other rewrites have no such limit, because each of their slices adds a run. */
    private static final int MAX_FOLD_SLICE_CHECKPOINT_COUNT = 32;

    sealed interface Outcome {
        /** {@code runs} is empty if the masks hide all the inputs. */
        record Written(List<Run> runs) implements Outcome {}

        record Folded(Base base) implements Outcome {}

        record OutOfSpace(boolean wasStarted, long usableBytes) implements Outcome {}

        record Failed(CorruptDataException damage) implements Outcome {}

        /** A copy-out could not read a block of the base, which the fold of its inputs would overwrite. */
        record BaseUnreadable() implements Outcome {}

        record Cancelled() implements Outcome {}
    }

    private record Destination(Consumer<MergeScan.Step> writer, Supplier<Outcome> finisher) {}

    private final StorageContext context;
    private final RewriteTarget group;
    private final RewriteTask task;
    private final FileRegistry.Hold hold;
    private final OutputFiles output;
    private final MaskingCursor cursor;
    private final MergeScan scan;
    private final Destination destination;
    private final UnreadBlocks unreadBlocks;
    private final List<Long> damagedAddresses = new ArrayList<>();
    private final long inputBytes;
    private final boolean allowsSlices;
    private final boolean hasBulkInput;
    private long writtenBytes;
    private RunSplit split;
    private List<Run> unreadRuns = List.of();
    private boolean isBaseUnreadable;
    private @Nullable Outcome outcome;

    /** Called on the event loop. */
    Rewrite(StorageContext context, RewriteTarget group, RewriteTask task, boolean allowsSlices) {
        this.allowsSlices = allowsSlices;
        split = new RunSplit(task.inputs(), List.of());
        this.context = context;
        this.group = group;
        this.task = task;
        hold = context.files().holdFiles(BlockSource.listFiles(task.inputs()));
        hold.addFiles(task.masks().stream().map(Run::fileName).toList());
        hold.addFiles(group.getTree().getBase().listFiles());
        if (task instanceof RewriteTask.CopyOut copyOut) {
            hold.addFiles(BlockSource.listFiles(copyOut.root().runs()));
        }
        inputBytes = Run.sumBytes(task.inputs());
        hasBulkInput = task.inputs().stream().anyMatch(Run::isInBulkFiles);
        output = new OutputFiles(context);
        unreadBlocks = new UnreadBlocks(output);
        cursor = new MaskingCursor(context, task.inputs(), task.masks());
        scan = createScan(cursor);
        destination = createDestination();
    }

    RewriteTarget getGroup() {
        return group;
    }

    RewriteTask getTask() {
        return task;
    }

    boolean hasBulkInput() {
        return hasBulkInput;
    }

    OutputFiles getOutput() {
        return output;
    }

    /** Returns null until the rewrite has ended. Its output is durable once it has been synced after that. */
    @Nullable
    Outcome getOutcome() {
        return outcome;
    }

    List<Long> getDamagedAddresses() {
        return damagedAddresses;
    }

    long countRemainingBytes() {
        return outcome == null ? Math.max(0, inputBytes - cursor.getPassedBytes()) : 0;
    }

    long getWrittenBytes() {
        return writtenBytes;
    }

    long countFoldedBytes() {
        return task instanceof RewriteTask.Fold ? cursor.getPassedBytes() : 0;
    }

    /** Returns by how much the progress of an unfinished rewrite will change the size of the group's packed runs. */
    long estimatePackedByteChange() {
        if (outcome != null || task instanceof RewriteTask.CopyOut) {
            return 0;
        }
        long consumedBytes = task.inputs().getFirst().isPacked() ? cursor.getPassedBytes() : 0;
        return (task instanceof RewriteTask.Fold ? 0 : writtenBytes) - consumedBytes;
    }

    /** Returns the parts of the inputs that a finished slice has left. */
    List<Run> listRemainders() {
        return split.upperRuns();
    }

    /** Returns whether the outcome must be ignored. A fold may have overwritten what an outdated copy-out has read. */
    boolean isObsolete() {
        return group.isRetired()
                || (task instanceof RewriteTask.CopyOut copyOut
                        && !group.getTree().isCurrent(copyOut));
    }

    /** Completes a compaction or a copy-out. Called on the event loop. */
    void installRuns(List<Run> packedRuns) {
        List<Run> runs = Stream.concat(packedRuns.stream(), unreadRuns.stream()).toList();
        splitInputs(BlockSource.listFiles(runs));
        if (task instanceof RewriteTask.CopyOut copyOut) {
            group.getTree().moveRunsToRoot(split.lowerRuns(), runs, copyOut.isReverse());
        } else {
            if (split.upperRuns().isEmpty()) {
                group.getTree().recordMergeUpTo(task.inputs().getLast());
            }
            group.getTree().replaceRuns(split.lowerRuns(), runs);
            group.getPlanner().recordReplacement(split.lowerRuns(), runs);
        }
    }

    /** Completes a fold. Called on the event loop. */
    void installBase(Base base) {
        splitInputs(base.listFiles());
        group.holdFiles(BlockSource.listFiles(unreadRuns));
        // The remainders, which have other addresses, stay first in the root for the next slice.
        List<Run> allRuns = split.listAllRuns();
        group.getTree()
                .replaceRuns(
                        allRuns,
                        Stream.concat(allRuns.stream(), unreadRuns.stream()).toList());
        group.getTree().replaceBase(base, split.lowerRuns());
        group.getPlanner().recordReplacement(split.lowerRuns(), unreadRuns);
    }

    void cancel() {
        outcome = new Outcome.Cancelled();
    }

    /** Deletes the inputs and outputs that the group does not hold. Called on the event loop. */
    void releaseFiles() {
        hold.releaseAll();
        context.files().discardFiles(output.getCreatedNames());
    }

    /** Writes one more batch, and returns what that costs the disk in bytes of sequential writing. */
    long advance(int stepBlockCount) {
        int maxBlockCount = Math.min(stepBlockCount, context.options().runSegmentBlockCount());
        boolean isFold = task instanceof RewriteTask.Fold;
        try {
            // Writers and other shards consume space meanwhile, so it is measured for each batch.
            long usableBytes = context.space().measureMaintenanceBytes();
            boolean isFirstBatch = scan.getAddress() == 0;
            long sliceBytes = computeSliceBytes(usableBytes);
            if (isFirstBatch && Math.min(inputBytes, sliceBytes) > usableBytes && measurePeakBytes() > usableBytes) {
                outcome = new Outcome.OutOfSpace(false, usableBytes);
                return 0;
            }
            MergeScan.Step step = scan.advance(
                    isFold ? Math.min(stepBlockCount / Backlog.SEEK_BLOCK_COUNT, maxBlockCount) : maxBlockCount,
                    maxBlockCount);
            long dataBlockCount = step.countDataBlocks();
            if (dataBlockCount * BLOCK_BYTES > usableBytes) {
                outcome = new Outcome.OutOfSpace(!isFirstBatch, usableBytes);
                return 0;
            }
            destination.writer().accept(step);
            writtenBytes += dataBlockCount * BLOCK_BYTES;
            if (isBaseUnreadable) {
                outcome = new Outcome.BaseUnreadable();
            } else if (scan.isFinished() || writtenBytes >= sliceBytes) {
                split = RunSplit.splitRuns(context, task.inputs(), scan.getAddress());
                unreadRuns = unreadBlocks.finishRun();
                outcome = destination.finisher().get();
            }
            long seekCount = task.countSeeks(step.extents().size()) + (isFirstBatch ? 4L : 1L);
            return (dataBlockCount + seekCount * Backlog.SEEK_BLOCK_COUNT) * BLOCK_BYTES;
        } catch (CorruptDataException damage) {
            outcome = new Outcome.Failed(damage);
            return 0;
        }
    }

    private long computeSliceBytes(long usableBytes) {
        long minBytes = context.options().checkpointBytes();
        long maxBytes = task instanceof RewriteTask.Fold ? MAX_FOLD_SLICE_CHECKPOINT_COUNT * minBytes : Long.MAX_VALUE;
        return allowsSlices
                ? Math.clamp(Math.min(inputBytes, usableBytes) / SLICE_DIVISOR, minBytes, maxBytes)
                : Long.MAX_VALUE;
    }

    private void splitInputs(Collection<String> outputFileNames) {
        group.markDirty();
        group.holdFiles(outputFileNames);
        group.getTree().replaceRuns(task.inputs(), split.listAllRuns());
        group.getPlanner().recordReplacement(task.inputs(), split.listAllRuns());
    }

    private MergeScan createScan(MaskingCursor inputCursor) {
        return new MergeScan(
                task instanceof RewriteTask.CopyOut copyOut ? copyOut.openCursor(context, inputCursor) : inputCursor);
    }

    private Destination createDestination() {
        return switch (task) {
            case RewriteTask.Fold fold -> {
                BaseWriter writer = new BaseWriter(context, output, fold.base(), fold.baseCountCoversFiles());
                yield new Destination(
                        step -> writer.writeBlocks(readBlocks(step)), () -> new Outcome.Folded(writer.finishBase()));
            }
            case RewriteTask.Compaction _, RewriteTask.CopyOut _ -> {
                RunWriter writer = new RunWriter(new AppendFile(output, FileKind.RUN));
                yield new Destination(
                        step -> writer.writeBlocks(readBlocks(step)),
                        () -> new Outcome.Written(writer.finishPackedRun()));
            }
        };
    }

    private BlockBatch readBlocks(MergeScan.Step step) {
        BlockReader reader = new BlockReader(context);
        reader.verifyHoles(step);
        BlockReader.Result result = reader.readBatch(step);
        if (damagedAddresses.size() < MAX_DAMAGED_ADDRESS_COUNT) {
            result.damagedBlocks().forEach(block -> damagedAddresses.add(block.startAddress()));
        }
        isBaseUnreadable =
                result.unreadBlocks().stream().map(Mapping.Data::fileName).anyMatch(FileKind.BASE_DATA::matchesName);
        return isBaseUnreadable ? BlockBatch.EMPTY : unreadBlocks.separateBlocks(result);
    }

    /** Returns the most additional space that the task occupies at any moment, reading only indexes and checksums. */
    private long measurePeakBytes() {
        Base base = task instanceof RewriteTask.Fold fold ? fold.base() : Base.EMPTY;
        long blockCount = 0;
        long peakBlockCount = 0;
        MergeScan indexScan = createScan(new MaskingCursor(context, task.inputs(), task.masks()));
        while (indexScan.getAddress() < END_ADDRESS) {
            for (Extent extent : indexScan
                    .advance(context.options().runSegmentBlockCount(), Long.MAX_VALUE)
                    .extents()) {
                blockCount += (extent.zero() ? 0 : extent.countBlocks()) - base.countDataBlocks(context, extent);
                peakBlockCount = Math.max(peakBlockCount, blockCount);
            }
        }
        return peakBlockCount * BLOCK_BYTES;
    }
}
