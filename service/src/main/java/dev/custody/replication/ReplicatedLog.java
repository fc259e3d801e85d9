package dev.custody.replication;

import dev.custody.model.BlockBatch;
import org.jspecify.annotations.Nullable;

/**
 * A primary's access to its group's log for one term. Callbacks run on the event loop in the order of their calls.
 * Those still pending when the primary stops are dropped.
 */
public interface ReplicatedLog {
    long getTerm();

    /** Returns the index of the last entry appended, committed or not. */
    long getLastIndex();

    /** Appends and replicates an entry at {@code getLastIndex() + 1}. It is never applied inside this call. */
    void append(byte[] command, @Nullable BlockBatch blocks);

    /**
     * Runs {@code callback} as soon as all the entries appended so far are committed and applied, before any later entry
     * is applied. If they already are, it runs inside this call.
     */
    void runAfterCommit(Runnable callback);

    /**
     * Runs {@code callback} once the applied state is known to include everything committed before this call: inside
     * this call while the primary holds its lease, and otherwise once it holds it again.
     */
    void runUnderLease(Runnable callback);

    /** Like {@link #runUnderLease}, but confirms the term with the in-sync replicas instead of relying on clocks. */
    void confirmTerm(Runnable callback);
}
