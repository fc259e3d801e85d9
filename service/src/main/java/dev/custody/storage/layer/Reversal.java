package dev.custody.storage.layer;

import dev.custody.storage.Layers;
import dev.custody.storage.file.StorageContext;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Wherever {@code changes} have a write: what {@code original} holds, or else zeroes. */
record Reversal(List<BlockSource> changes, List<BlockSource> original) implements BlockSource {
    @Override
    public Cursor openCursor(StorageContext context, long endAddress) {
        return combineCursors(
                new MergedCursor(context, changes, endAddress), new MergedCursor(context, original, endAddress));
    }

    static Cursor combineCursors(Cursor changeCursor, Cursor originalCursor) {
        return address -> {
            Mapping change = changeCursor.findMapping(address);
            if (change instanceof Mapping.Gap) {
                return change;
            }
            Mapping content = originalCursor.findMapping(address);
            long limit = Math.min(change.endAddress(), content.endAddress());
            return content instanceof Mapping.Gap ? new Mapping.Zero(address, limit) : content.slice(address, limit);
        };
    }

    @Override
    public Layers.ChangeEstimate estimateChanges() {
        Layers.ChangeEstimate changed = BlockSource.estimateMerge(changes);
        Layers.ChangeEstimate content = BlockSource.estimateMerge(original);
        return new Layers.ChangeEstimate(
                changed.blockCount(),
                Math.min(changed.blockCount(), content.dataBlockCount()),
                Math.min(changed.blockCount(), changed.extentCount() + 2 * content.extentCount()));
    }

    @Override
    public Collection<String> listFiles() {
        return BlockSource.listFiles(
                Stream.concat(changes.stream(), original.stream()).toList());
    }
}
