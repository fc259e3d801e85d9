package dev.custody.witness;

import java.util.function.UnaryOperator;

/** A node's access to its region's {@link RegionWitness}. Thread-safe. */
public interface WitnessStore {
    /** Reads a cache, which may lag. */
    RegionWitness getEntry();

    /** Returns whether a quorum of the store has recently confirmed the cache. */
    boolean hasQuorum();

    /** Counts the running storage nodes that report no hung disk. It reads a cache. */
    int countWorkingNodes();

    /** Blocks until the cache holds the result of an atomic {@code update}. Returns false if the store does not answer. */
    boolean tryUpdateEntry(UnaryOperator<RegionWitness> update);
}
