package dev.custody.storage.layer;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import java.util.List;

/** Background work on consecutive runs of a group, which leaves every layer's content unchanged. */
public sealed interface RewriteTask {
    /** A scattered write takes a disk about as long as this many adjacent blocks. */
    int SEEK_BLOCK_COUNT = 16;

    List<Run> inputs();

    /** Newer runs of the same layer. What they have overwritten is not copied. */
    List<Run> masks();

    /** Returns an upper bound on the disk's work, in bytes of sequential writing. */
    default long estimateCostBytes() {
        long seekCount = this instanceof Fold
                ? inputs().stream()
                        .mapToLong(run -> run.changes().extentCount())
                        .sum()
                : 0;
        return Run.sumBytes(inputs()) + seekCount * SEEK_BLOCK_COUNT * BLOCK_BYTES;
    }

    /**
     * Writes the inputs into the base. Both the live root and the durable one start with them.
     *
     * @param baseCountCoversFiles false if an interrupted fold may have allocated blocks that the base does not count
     */
    record Fold(List<Run> inputs, List<Run> masks, Base base, boolean baseCountCoversFiles) implements RewriteTask {}

    /** Replaces the inputs by one packed run. */
    record Compaction(List<Run> inputs, List<Run> masks) implements RewriteTask {}

    /** Writes a {@link LayerTree.PathIndex}. The inputs stay. */
    record Indexing(long layerId, List<Run> inputs) implements RewriteTask {
        @Override
        public List<Run> masks() {
            return List.of();
        }
    }
}
