package dev.custody.storage.layer;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.storage.Layers;
import dev.custody.storage.file.StorageContext;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** A sorted set of writes. A layer is a list of sources in which the later one wins. */
public sealed interface BlockSource permits Memtable, Run, Base, Reversal, Intersection {
    interface Cursor {
        /** Returns a mapping that contains {@code address}, which never decreases from one call to the next. */
        Mapping findMapping(long address);

        /** Returns where {@link #findMapping} can continue after it has found damage at {@code address}. */
        default long findDamageEnd(long address) {
            return END_ADDRESS;
        }
    }

    /** Opens a cursor for addresses below {@code endAddress}. It does no I/O until it is used. */
    Cursor openCursor(StorageContext context, long endAddress);

    Layers.ChangeEstimate estimateChanges();

    Collection<String> listFiles();

    static List<String> listFiles(Collection<? extends BlockSource> sources) {
        return sources.stream().flatMap(source -> source.listFiles().stream()).toList();
    }

    /** Returns the content of {@code sources}, with zeroes for their gaps, wherever {@code selection} has a write. */
    static BlockSource selectContent(List<BlockSource> selection, List<BlockSource> sources) {
        return new Reversal(selection, sources);
    }

    /** Like {@link #selectContent}, but the gaps of {@code sources} remain gaps. */
    static BlockSource selectWrites(List<BlockSource> selection, List<BlockSource> sources) {
        return new Intersection(selection, sources);
    }

    /** Returns zeroes wherever {@code sources} have a write. It never reads what a {@link Reversal} restores. */
    static BlockSource selectAddresses(List<BlockSource> sources) {
        return new Reversal(
                sources.stream()
                        .flatMap(source ->
                                source instanceof Reversal reversal ? reversal.changes().stream() : Stream.of(source))
                        .toList(),
                List.of());
    }

    /** Returns upper bounds for the merge of {@code sources}. */
    static Layers.ChangeEstimate estimateMerge(List<? extends BlockSource> sources) {
        long blockCount = 0;
        long dataBlockCount = 0;
        long extentCount = 0;
        for (BlockSource source : sources) {
            Layers.ChangeEstimate changes = source.estimateChanges();
            blockCount = Math.min(blockCount + changes.blockCount(), END_ADDRESS);
            dataBlockCount += changes.dataBlockCount();
            // Each newer extent can also split an older one in two.
            extentCount += changes.extentCount() * (extentCount == 0 ? 1 : 2);
        }
        return new Layers.ChangeEstimate(blockCount, dataBlockCount, Math.min(extentCount, blockCount));
    }
}
