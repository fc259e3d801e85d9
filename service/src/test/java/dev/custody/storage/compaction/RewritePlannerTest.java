package dev.custody.storage.compaction;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaHeader.LayerLink;
import dev.custody.storage.layer.Base;
import dev.custody.storage.layer.LayerImage;
import dev.custody.storage.layer.LayerTree;
import dev.custody.storage.layer.RewriteTask;
import dev.custody.storage.layer.Run;
import java.util.List;
import org.junit.jupiter.api.Test;

class RewritePlannerTest {
    private static final long END_ADDRESS = 100;

    /** A checkpoint frees the start of each run file up to the lowest position that a needed run has. */
    @Test
    void needsWholeMaskOfClaimedTaskAfterAnotherRewriteHasConsumedItsStart() {
        Run input = createRun("1.run", 0);
        Run mask = createRun("2.run", 0);
        Run remainder = createRun("2.run", END_ADDRESS / 2);
        var root = new LayerImage(new LayerLink(Layers.INITIAL_LAYER_ID, Layers.EMPTY), List.of(input, mask));
        var tree = new LayerTree(Base.EMPTY, List.of(root));
        // Runs that the root has at the start may be partly folded, and a fold of those has no masks.
        var planner = new RewritePlanner(tree, List.of(new LayerImage(root.link(), List.of())), BLOCK_BYTES);
        planner.setDurableLayers(tree.listImages());
        RewriteTask fold = planner.planPackedRewrites(
                        input::equals, input::equals, _ -> true, RewritePlanner.MIN_COMPACTED_RUN_COUNT, Long.MAX_VALUE)
                .getFirst();
        assertThat(fold.masks()).containsExactly(mask);

        tree.replaceRuns(List.of(mask), List.of(remainder));
        planner.setDurableLayers(tree.listImages());

        assertThat(planner.listNeededRuns()).containsOnly(input, mask, remainder);
        planner.releaseClaim(fold);
        assertThat(planner.listNeededRuns()).containsOnly(input, remainder);
    }

    private static Run createRun(String fileName, long startAddress) {
        long blockCount = END_ADDRESS - startAddress;
        var changes = new Layers.ChangeEstimate(blockCount, blockCount, 1);
        return new Run(fileName, startAddress, END_ADDRESS, 1, 0, changes, null, startAddress * BLOCK_BYTES, null);
    }
}
