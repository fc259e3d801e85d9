package dev.custody.storage.compaction;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.file.AppendFile;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.FileRegistry;
import dev.custody.storage.file.OutputFiles;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.BlockSource;
import dev.custody.storage.layer.LayerImage;
import dev.custody.storage.layer.MergeScan;
import dev.custody.storage.layer.Run;
import dev.custody.storage.layer.RunWriter;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Merges the runs of a large delta, which has one for each checkpoint, without copying their blocks. Every checkpoint and
 * read takes time in proportion to the run count. One merge runs at a time. It yields to any rewrite of its inputs.
 */
final class BulkIndexMerger {
    /** A run's files are freed only together, so the fold of a larger one could exceed the volume's reserve. */
    private static final int MERGED_CHECKPOINT_COUNT = 8;

    private static final int MERGED_RESERVE_DIVISOR = 4;

    private final StorageContext context;
    private boolean isRunning;

    /** The inputs of the last merge that found a damaged index. The scrub reports it. */
    private List<Run> damagedInputs = List.of();

    BulkIndexMerger(StorageContext context) {
        this.context = context;
    }

    void startMergeIfDue(RewriteTarget group) {
        if (!isRunning) {
            streamRunLists(group)
                    .map(runs -> selectInputs(group, runs))
                    .filter(inputs -> !inputs.isEmpty() && !inputs.equals(damagedInputs))
                    .findFirst()
                    .ifPresent(inputs -> startMerge(group, inputs));
        }
    }

    /** Omits the root, whose runs must keep their identity once a fold may have started. */
    private static Stream<List<Run>> streamRunLists(RewriteTarget group) {
        return group.getTree().listImages().stream()
                .filter(layer -> layer.link().parentLayerId() != Layers.EMPTY)
                .map(LayerImage::runs);
    }

    /** Selects consecutive unmerged bulk runs with ascending addresses, if they have the size of a merged run together. */
    private List<Run> selectInputs(RewriteTarget group, List<Run> runs) {
        long mergedBytes = Math.min(
                MERGED_CHECKPOINT_COUNT * context.options().checkpointBytes(),
                context.getReservedBytes() / MERGED_RESERVE_DIVISOR);
        int firstIndex = 0;
        long byteCount = 0;
        for (int index = 0; index < runs.size(); index++) {
            Run run = runs.get(index);
            if (run.countBytes() >= mergedBytes / 2
                    || run.isRemainder()
                    || !run.isInBulkFiles()
                    || group.getPlanner().isClaimed(run)) {
                firstIndex = index + 1;
                byteCount = 0;
                continue;
            }
            if (index > firstIndex && run.startAddress() < runs.get(index - 1).endAddress()) {
                firstIndex = index;
                byteCount = 0;
            }
            byteCount += run.countBytes();
            if (byteCount >= mergedBytes) {
                return runs.subList(firstIndex, index + 1);
            }
        }
        return List.of();
    }

    private void startMerge(RewriteTarget group, List<Run> inputs) {
        isRunning = true;
        FileRegistry.Hold hold = context.files().holdFiles(BlockSource.listFiles(inputs));
        OutputFiles output = new OutputFiles(context);
        context.loop().runInBackground(() -> writeMergedRun(inputs, output), merged -> {
            isRunning = false;
            if (merged.isEmpty()) {
                damagedInputs = inputs;
            } else if (areReplaceable(group, inputs)) {
                group.markDirty();
                group.holdFiles(BlockSource.listFiles(merged));
                group.getTree().replaceRuns(inputs, merged);
                group.getPlanner().recordReplacement(inputs, merged);
            }
            hold.releaseAll();
            context.files().discardFiles(output.getCreatedNames());
        });
    }

    private static boolean areReplaceable(RewriteTarget group, List<Run> inputs) {
        return !group.isRetired()
                && inputs.stream().noneMatch(group.getPlanner()::isClaimed)
                && streamRunLists(group).anyMatch(runs -> Collections.indexOfSubList(runs, inputs) >= 0);
    }

    /** Returns no run if an index is damaged. */
    private List<Run> writeMergedRun(List<Run> inputs, OutputFiles output) {
        int maxBlockCount = context.options().runSegmentBlockCount();
        RunWriter writer = new RunWriter(new AppendFile(output, FileKind.INDEX));
        try {
            for (MergeScan scan = new MergeScan(context, inputs, 0, END_ADDRESS); !scan.isFinished(); ) {
                writer.writeReferences(scan.advance(maxBlockCount, maxBlockCount));
            }
        } catch (CorruptDataException _) {
            return List.of();
        }
        // The run refers to no segment of the log.
        List<Run> merged = writer.finishReferenceRun(0);
        OutputFiles.syncAll(context.volume(), List.of(output));
        return merged;
    }
}
