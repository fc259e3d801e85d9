package dev.custody.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receives copies beside one replica, and keeps the durable part of an interrupted one. */
public interface CopyStaging {
    /** Returns whether the previous import has ended, and the replica can be a basis. It starts the checkpoint that this needs. */
    boolean prepareImport();

    /**
     * Lists what an export need not send, the best first.
     *
     * @param damagedRanges where the replica is damaged, or null if no basis may depend on it
     */
    List<CopyBasis> listBases(@Nullable List<AddressRange> damagedRanges);

    /**
     * Starts receiving a copy. The replica is unaffected until {@link ReplicaImport#install}.
     *
     * @throws IllegalArgumentException if another import has not ended, or the header's basis is no longer listed
     */
    ReplicaImport startImport(ReplicaHeader header);

    /** Returns the block data that an interrupted copy has stored. */
    long getStagedBytes();

    /** Deletes that data, unless an import is using it. */
    void discardCopy();
}
