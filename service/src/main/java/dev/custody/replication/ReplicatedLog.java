package dev.custody.replication;

import dev.custody.model.BlockBatch;
import dev.custody.model.RepairProgress;
import dev.custody.storage.CorruptDataException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A primary's access to its group's log for one term. Each method's callbacks run on the event loop in call order.
 * Those still pending when the primary stops are dropped.
 */
public interface ReplicatedLog {
    long getTerm();

    /** Returns the index of the last entry appended, committed or not. */
    long getLastIndex();

    /** Returns the space for block data that the group has if it continues on its two members with the most. */
    long getAvailableBytes();

    /** Returns the space for block data on the fullest replica that commits wait for. */
    long getMinAvailableBytes();

    /** Like {@link #getMinAvailableBytes}, for {@link dev.custody.storage.ShardStore#getExtendedBytes}. */
    long getMinExtendedBytes();

    /**
     * Returns whether {@code byteCount} of block data fit on every replica that commits wait for. If not, the members
     * without that space leave the in-sync set, provided that two others remain, so a later call may succeed.
     */
    boolean requestSpace(long byteCount);

    /** Appends and replicates an entry at {@code getLastIndex() + 1}. It is never applied inside this call. */
    void append(byte[] command, @Nullable BlockBatch blocks);

    /**
     * Stores {@code payload} on the replicas, and then runs {@code onReady}. If that appends an entry with the same
     * {@link BlockBatch} instance, the followers get only a reference. Otherwise the payload is discarded. No entry waits
     * for a payload meanwhile. The caller must bound their bytes.
     */
    void replicatePayload(Payload payload, Runnable onReady);

    /** Returns the payload size that suits the credit of every follower. */
    int getMaxPayloadBytes();

    /** Lists the nodes for a {@link PayloadSharing}: this one, then the followers that take shared payloads now. */
    List<String> listEntryNodes();

    /** Lists the live, undamaged in-sync followers, which can take the primary role. */
    List<String> listSuccessorNodes();

    /** Lists those followers, and this node unless its replica is damaged. It omits the nodes whose rebuild is requested. */
    List<String> listIntactNodes();

    /** Records that an entry will mark the replicas of {@code nodeNames} as damaged once they have applied it. */
    void recordRebuildRequest(List<String> nodeNames);

    /** Lists the nodes whose running replicas are marked as damaged. */
    List<String> listDamagedNodes();

    /** Lists the repairs of the running replicas that are not in sync. */
    List<RepairProgress> listRepairs();

    /** Returns whether a running replica would find space for an image if only {@code sourceName} stayed in sync. */
    boolean hasSpaceForSecondCopy(String sourceName);

    /** Moves the primary role to one of {@code nodeNames} as soon as one can take it. An empty list cancels the request. */
    void requestHandover(List<String> nodeNames);

    /**
     * Runs {@code callback} as soon as all the entries appended so far are committed and applied, before any later entry
     * is applied. If they already are, it runs inside this call.
     */
    void runAfterCommit(Runnable callback);

    /**
     * Runs {@code callback} once the applied state is known to include everything committed before this call: inside
     * this call while the primary holds its lease, and otherwise once it has confirmed its term or regained the lease.
     */
    void runUnderLease(Runnable callback);

    /** Returns whether the in-sync replicas' leases show that this node is still the primary. */
    boolean holdsLease();

    /** Like {@link #runUnderLease}, but confirms the term with the in-sync replicas instead of relying on clocks. */
    void confirmTerm(Runnable callback);

    /**
     * Reports that reading this replica failed. Later, never inside this call, the damaged blocks are fetched from
     * another replica. If that fails, the primary role moves to an undamaged replica and this one is rebuilt.
     *
     * @return whether the failed request may succeed when its client resends it
     */
    boolean reportDamage(CorruptDataException cause);

    /** Returns whether a repair of the first block of {@code range} has found it damaged on every running replica. */
    boolean isLost(CorruptDataException.DamagedBlocks range);

    /** Like {@link #isLost}, and no replica is absent. Only such a block may be stored as lost in a copy. */
    boolean isLostOnAllReplicas(CorruptDataException.DamagedBlocks range);
}
