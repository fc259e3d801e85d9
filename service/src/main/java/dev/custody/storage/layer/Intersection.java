package dev.custody.storage.layer;

import dev.custody.storage.Layers;
import dev.custody.storage.file.StorageContext;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** The writes of {@code sources} at the addresses where {@code selection} has a write too. */
record Intersection(List<BlockSource> selection, List<BlockSource> sources) implements BlockSource {
    @Override
    public Cursor openCursor(StorageContext context, long endAddress) {
        Cursor selectionCursor = new MergedCursor(context, selection, endAddress);
        Cursor sourceCursor = new MergedCursor(context, sources, endAddress);
        return address -> {
            Mapping selected = selectionCursor.findMapping(address);
            if (selected instanceof Mapping.Gap) {
                return selected;
            }
            Mapping content = sourceCursor.findMapping(address);
            return content instanceof Mapping.Gap
                    ? content
                    : content.slice(address, Math.min(selected.endAddress(), content.endAddress()));
        };
    }

    @Override
    public Layers.ChangeEstimate estimateChanges() {
        return new Reversal(selection, sources).estimateChanges();
    }

    @Override
    public Collection<String> listFiles() {
        return BlockSource.listFiles(
                Stream.concat(selection.stream(), sources.stream()).toList());
    }
}
