package dev.custody.storage;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One replica of a group. After a restart, the layers, applied index and machine state are those of the last
 * checkpoint, and the log holds the later entries, which are applied again once they are known to be committed.
 */
public interface GroupStore {
    GroupLog getLog();

    Layers getLayers();

    /** Returns whether the tree has the layer now. Replicas drop and merge unretained layers at different times. */
    boolean containsLayer(long layerId);

    long getAppliedIndex();

    /** Records that the entry at {@code index}, which is committed and durable here, has been applied. */
    void setAppliedIndex(long index);

    /** Returns the state machine's state as of the checkpoint that was loaded; empty for a new replica. */
    byte[] getLoadedMachineState();

    /** Sets how a checkpoint obtains the state machine's state at the applied index. */
    void setMachineStateSource(Supplier<byte[]> source);

    /**
     * Captures the replica at its applied index, for a copy. It omits what the first usable one of {@code bases} holds. Not to
     * be called while an entry is being applied.
     */
    ReplicaExport startExport(List<CopyBasis> bases);

    CopyStaging getStaging();

    Changes getChanges();

    /** Returns the size of the applied entries after {@code index} if it is far above that of their changes, and otherwise 0. */
    long estimateAvoidableLogBytes(long index);
    /** Returns an upper bound on the block data in a copy, without any I/O. */
    long estimateCopyBytes();

    /** Starts to repair {@code damage}, which has {@link CorruptDataException#getDamagedBlocks}. The caller closes it. */
    BlockRepair startRepair(CorruptDataException damage);

    /**
     * Reads the sorted {@code ranges} of all layers from the device, without reporting damage. It passes on the parts that
     * are damaged or that it has given up, never inside this call.
     */
    void verifyRanges(List<AddressRange> ranges, Consumer<List<AddressRange>> onDamagedRanges);

    /** Reads the first blocks of {@code range} in each layer from the device, and reports their damage to the shard's listener. */
    void scrubRange(AddressRange range);

    /** Calls the shard's damage listener at once, so that no checkpoint has the entry being applied without its effect. */
    void requestRebuild(CorruptDataException cause);

    /**
     * Returns a random ID of this copy, which any image and any wipe changes.
     *
     * @param isStored whether the ID outlasts a restart after the next checkpoint, which 0.4.0 could not read
     */
    long getCopyId(boolean isStored);

    HoleCheck getHoleCheck();
}
