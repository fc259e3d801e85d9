package dev.custody.storage;

import dev.custody.model.LogPosition;
import java.util.List;

/** A copy being received. A crash before {@link #install} is durable leaves the previous replica as it was. */
public interface ReplicaImport {
    /**
     * Queues the export's next chunk, and runs {@code callback} once it is written; in order, never inside this call.
     *
     * @throws IllegalArgumentException if {@code chunk} is out of sequence or fails its checksums; nothing changes
     */
    void writeChunk(ReplicaChunk chunk, Runnable callback);

    /**
     * Replaces the group's replica, whose {@link GroupStore} is then unusable, once the callback of the last chunk has
     * run. The new log is empty and follows the header's applied index. The replacement and {@code replicaState} become
     * durable together, through {@link ShardStore#sync}.
     */
    GroupStore install(byte[] replicaState);

    /** Returns the last entry that the copy contains. */
    LogPosition getPosition();

    /** Returns whether the copy has only changes. The replica must then apply no entry until the import ends. */
    boolean extendsReplica();

    /** Lists the ranges in which an extending copy keeps nothing of the replica. */
    List<AddressRange> listReplacedRanges();

    /** Returns whether a chunk had {@link ReplicaChunk#unreadableRanges}. Reads of them fail in the copy too. */
    boolean hasUnreadableRanges();

    /**
     * Returns whether the import has aborted itself, because the replica may have an intact copy of a block that a chunk has lost.
     * If the replica can read that copy and prove its version, the import takes it instead.
     */
    boolean mayHoldLostBlock();

    /** Discards the chunks after the last saved position, and drops pending callbacks. It does nothing after {@link #install} or a previous call. */
    void abort();

    /** Returns whether it has been installed or aborted. It aborts itself after a failed read of its own files. */
    boolean isClosed();
}
