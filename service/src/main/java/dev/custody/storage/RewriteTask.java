package dev.custody.storage;

import java.util.List;

/** Background work on consecutive runs of a group, which leaves every layer's content unchanged. */
sealed interface RewriteTask {
    List<Run> inputs();

    /** Newer runs of the same layer. What they have overwritten is not copied. */
    List<Run> masks();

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
