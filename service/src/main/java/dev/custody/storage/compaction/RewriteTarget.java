package dev.custody.storage.compaction;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.layer.LayerTree;
import java.util.Collection;
import java.util.List;

/** A replica whose runs are folded and compacted. */
public interface RewriteTarget {
    LayerTree getTree();

    RewritePlanner getPlanner();

    boolean isRetired();

    boolean allowsFolds();

    /** Returns the layer of an incomplete delta, or {@link Layers#EMPTY}. */
    long getStagingLayerId();

    /** Returns whether that layer is the fold target too. */
    boolean foldsStagingLayer();

    /** Precedes every change, so that the next checkpoint captures the group. */
    void markDirty();

    /** Keeps a rewrite's output until a checkpoint finds that the tree no longer has it. */
    void holdFiles(Collection<String> fileNames);

    void reportDamage(CorruptDataException damage);

    /** Reports the blocks that a rewrite found damaged, in whichever layers read them now. */
    void verifyAddresses(List<Long> addresses);
}
