package dev.custody.storage;

import java.util.ArrayList;
import java.util.List;

/** One changed group's part of a checkpoint: captured on the event loop, then written in the background. */
record GroupCheckpoint(
        DiskGroupStore group,
        long appliedIndex,
        byte[] machineState,
        Base base,
        List<LayerTree.FrozenLayer> layers,
        DiskGroupLog.Capture log) {
    record Result(
            GroupCheckpoint capture,
            GroupImage image,
            byte[] encodedImage,
            OutputFiles output,
            List<Long> damagedAddresses) {}

    /** Writes one run for the memtables of each layer, and the archives. The files are not yet synced. */
    Result writeFiles(StorageContext context) {
        OutputFiles output = new OutputFiles(context);
        List<GroupImage.LayerImage> layerImages = new ArrayList<>();
        List<Long> damagedAddresses = new ArrayList<>();
        for (LayerTree.FrozenLayer layer : layers) {
            List<Run> runs = new ArrayList<>(layer.runs());
            if (!layer.memtables().isEmpty()) {
                RunWriter writer = new RunWriter(output);
                damagedAddresses.addAll(new BlockReader(context).copySources(layer.memtables(), writer::writeBlocks));
                runs.add(writer.finishRun());
            }
            layerImages.add(new GroupImage.LayerImage(layer.link(), runs));
        }
        GroupImage image = new GroupImage(
                group.getGroupId(), appliedIndex, machineState, base, layerImages, log.writeArchives(context, output));
        return new Result(this, image, image.encode(), output, damagedAddresses);
    }
}
