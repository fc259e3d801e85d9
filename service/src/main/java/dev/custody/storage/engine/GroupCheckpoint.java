package dev.custody.storage.engine;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.storage.file.AppendFile;
import dev.custody.storage.file.OutputFiles;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.Base;
import dev.custody.storage.layer.LayerImage;
import dev.custody.storage.layer.LayerTree;
import dev.custody.storage.layer.Memtable;
import dev.custody.storage.layer.MergeScan;
import dev.custody.storage.layer.RunWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One changed group's part of a checkpoint: captured on the event loop, then written in the background. */
record GroupCheckpoint(
        DiskGroupStore group,
        long appliedIndex,
        byte[] machineState,
        Base base,
        List<LayerTree.FrozenLayer> layers,
        DiskGroupLog.Capture log,
        boolean holesVerified,
        @Nullable ChangeHistory changeHistory,
        @Nullable StagedCopy stagedCopy,
        @Nullable Long copyId) {
    /** {@code fileNames} are those of {@code image}. */
    record Result(GroupCheckpoint capture, GroupImage image, byte[] encodedImage, List<String> fileNames) {}

    /**
     * Appends a reference run for the memtables of each layer to {@code indexFile}, which all groups share, and writes
     * the archives and the tracked changes. The blocks stay in the log segments before {@code endSegmentNumber}. Nothing is synced yet.
     */
    Result writeFiles(
            StorageContext context,
            OutputFiles output,
            AppendFile indexFile,
            AppendFile changeFile,
            long endSegmentNumber) {
        int maxBlockCount = context.options().runSegmentBlockCount();
        List<LayerImage> layerImages = new ArrayList<>();
        for (LayerTree.FrozenLayer layer : layers) {
            RunWriter writer = new RunWriter(indexFile);
            for (MergeScan scan = new MergeScan(context, layer.memtables(), 0, END_ADDRESS); !scan.isFinished(); ) {
                writer.writeReferences(scan.advance(maxBlockCount, maxBlockCount));
            }
            layerImages.add(layer.image().withNewerRuns(writer.finishReferenceRun(endSegmentNumber)));
        }
        List<Memtable> memtables =
                layers.stream().flatMap(layer -> layer.memtables().stream()).toList();
        GroupImage image = new GroupImage(
                group.getGroupId(),
                appliedIndex,
                machineState,
                base,
                layerImages,
                log.writeArchives(context, output),
                null,
                holesVerified,
                changeHistory == null ? null : changeHistory.writeIntervals(context, memtables, changeFile),
                stagedCopy,
                copyId);
        return new Result(this, image, image.encode(), image.listFiles());
    }
}
