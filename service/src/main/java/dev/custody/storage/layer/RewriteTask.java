package dev.custody.storage.layer;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;
import static dev.custody.storage.Backlog.SEEK_BLOCK_COUNT;

import dev.custody.storage.file.StorageContext;
import java.util.List;
import java.util.stream.Stream;

/** Background work on consecutive runs of a group, which leaves every layer's content unchanged. */
public sealed interface RewriteTask {
    /** A scattered read is cheaper: it may be cached, and no sync of the log waits for it. */
    int READS_PER_SEEK = 8;

    List<Run> inputs();

    /** The task skips the addresses of these runs, which take precedence over its output. */
    List<Run> masks();

    /** Lists every run whose index or blocks the task reads. */
    default List<Run> listReadRuns() {
        List<Run> rootRuns = this instanceof CopyOut copyOut ? copyOut.root().runs() : List.of();
        return Stream.of(inputs(), masks(), rootRuns).flatMap(List::stream).toList();
    }

    /** Returns the cost of the base's accesses for {@code extentCount} extents, in scattered writes. */
    default long countSeeks(long extentCount) {
        return switch (this) {
            case Fold _ -> extentCount;
            case CopyOut _ -> extentCount / READS_PER_SEEK;
            case Compaction _ -> 0;
        };
    }

    /** Returns an upper bound on the disk's work, in bytes of sequential writing. */
    default long estimateCostBytes() {
        return Run.sumBytes(inputs())
                + countSeeks(Run.sumChanges(inputs()).extentCount()) * SEEK_BLOCK_COUNT * BLOCK_BYTES;
    }

    /**
     * Writes the inputs into the base. Both the live root and the durable one start with them.
     *
     * @param baseCountCoversFiles false if an interrupted fold may have allocated blocks that the base does not count
     */
    record Fold(List<Run> inputs, List<Run> masks, Base base, boolean baseCountCoversFiles) implements RewriteTask {}

    /** Replaces the inputs by one packed run. */
    record Compaction(List<Run> inputs, List<Run> masks) implements RewriteTask {}

    /**
     * Saves what {@code root} holds at the addresses of the inputs, so that they can move to the root and be folded. The
     * inputs are a layer's oldest runs and the output is an undo run, or the other way round if {@code isReverse}.
     */
    record CopyOut(List<Run> inputs, List<Run> masks, LayerTree.RootContent root, boolean isReverse)
            implements RewriteTask {
        /** Returns the mappings to save: the root's, wherever {@code inputCursor} has no gap. */
        public BlockSource.Cursor openCursor(StorageContext context, BlockSource.Cursor inputCursor) {
            List<BlockSource> sources = Stream.<BlockSource>concat(Stream.of(root.base()), root.runs().stream())
                    .toList();
            return Reversal.combineCursors(inputCursor, new MergedCursor(context, sources, END_ADDRESS));
        }
    }
}
