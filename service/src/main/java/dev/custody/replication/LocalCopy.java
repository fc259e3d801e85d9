package dev.custody.replication;

import dev.custody.model.Cbor;
import dev.custody.model.LogPosition;
import dev.custody.model.Stored;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupLog;
import dev.custody.storage.GroupStore;
import dev.custody.storage.LogEntry;
import dev.custody.storage.ReplicaImport;
import dev.custody.storage.ShardStore;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A group's stored data on this node, with its state machine and the replication state that survives a restart. */
final class LocalCopy {
    private static final Logger LOG = LoggerFactory.getLogger(LocalCopy.class);
    private static final Cbor CODEC = new Cbor(List.of());
    private static final int MAX_READ_BYTES = 1 << 20;

    /**
     * Part of the on-disk format.
     *
     * @param complete false from a wipe or the installation of a full copy until the replica has caught up
     * @param kept a placement has named this copy as kept, which a region recovery could forget
     */
    record DurableState(
            @Stored("term") long term,
            @Stored("complete") boolean complete,
            @Stored("damaged") boolean damaged,
            @Stored("kept") boolean kept) {}

    private final UUID groupId;
    private final GroupStore store;
    private final StateMachine.Factory factory;
    private final StateMachine stateMachine;
    private final Runnable damageListener;
    private final WriteRateMeter writeRateMeter = new WriteRateMeter();
    private DurableState state;
    private long retainedIndex = -1;

    LocalCopy(UUID groupId, GroupStore store, StateMachine.Factory factory, Runnable damageListener) {
        this.groupId = groupId;
        this.store = store;
        this.factory = factory;
        this.damageListener = damageListener;
        byte[] encodedState = store.getLog().getReplicaState();
        state = encodedState.length == 0
                ? new DurableState(0, false, false, false)
                : CODEC.decode(encodedState, DurableState.class);
        stateMachine = factory.create(groupId, store.getLayers(), store.getLoadedMachineState());
        store.setMachineStateSource(stateMachine::encodeState);
    }

    GroupStore getStore() {
        return store;
    }

    GroupLog getLog() {
        return store.getLog();
    }

    StateMachine getStateMachine() {
        return stateMachine;
    }

    long getAppliedIndex() {
        return store.getAppliedIndex();
    }

    LogPosition getAppliedPosition() {
        return new LogPosition(getLog().getTerm(getAppliedIndex()), getAppliedIndex());
    }

    LogPosition getLastPosition() {
        return new LogPosition(getLog().getTerm(getLog().getLastIndex()), getLog().getLastIndex());
    }

    long getTerm() {
        return state.term();
    }

    boolean isComplete() {
        return state.complete();
    }

    boolean isDamaged() {
        return state.damaged();
    }

    boolean isKept() {
        return state.kept();
    }

    StoredCopy describeStorage(Duration uptime) {
        return new StoredCopy(
                groupId, store.estimateCopyBytes(), isComplete() && !isDamaged(), writeRateMeter.measureRate(uptime));
    }

    void setKept(boolean kept) {
        if (kept != state.kept()) {
            saveState(new DurableState(state.term(), state.complete(), state.damaged(), kept));
        }
    }

    void setTerm(long term) {
        saveState(new DurableState(term, state.complete(), state.damaged(), state.kept()));
    }

    void markComplete() {
        saveState(new DurableState(state.term(), true, state.damaged(), state.kept()));
    }

    void markDamaged(CorruptDataException cause) {
        if (!state.damaged()) {
            LOG.error("groupId={}: the local replica is damaged and will be rebuilt: {}", groupId, cause.getMessage());
            saveState(new DurableState(state.term(), state.complete(), true, state.kept()));
            damageListener.run();
        }
    }

    /** Sets whether checkpoints keep the applied entries, for a replica that is absent or catching up. */
    void setLogRetained(boolean retained) {
        long index = retained ? 1 : GroupLog.NO_RETENTION;
        if (index != retainedIndex) {
            retainedIndex = index;
            getLog().retainFrom(index);
        }
        if (retained) {
            store.getChanges().pinAppliedIndex();
        }
    }

    /** Reads a bounded run of entries, which is empty if they are damaged. */
    List<LogEntry> readEntries(long firstIndex, long maxBytes) {
        try {
            return getLog().readEntries(firstIndex, (int) Math.min(maxBytes, MAX_READ_BYTES));
        } catch (CorruptDataException exception) {
            markDamaged(exception);
            return List.of();
        }
    }

    /**
     * Applies a bounded run of the entries up to {@code lastIndex}, which are committed and durable here.
     *
     * @return whether another call would apply more
     */
    boolean applyEntries(long lastIndex, Runnable afterEachEntry) {
        if (getAppliedIndex() >= lastIndex) {
            return false;
        }
        List<LogEntry> entries = readEntries(getAppliedIndex() + 1, MAX_READ_BYTES);
        for (LogEntry entry : entries) {
            if (entry.index() > lastIndex) {
                break;
            }
            if (entry.command().length > 0) {
                stateMachine.apply(entry);
            }
            if (entry.blocks() != null) {
                writeRateMeter.recordWrite(entry.blocks().getByteCount());
            }
            store.setAppliedIndex(entry.index());
            afterEachEntry.run();
        }
        return !entries.isEmpty() && getAppliedIndex() < lastIndex;
    }

    /** Replaces this copy, which is then unusable, and returns its successor. */
    LocalCopy installImport(ReplicaImport replicaImport) {
        // Changes advance a copy as the same entries would, and mend none of its damage.
        boolean isExtended = replicaImport.extendsReplica();
        boolean isDamaged = replicaImport.hasUnreadableRanges() || (isExtended && state.damaged());
        GroupStore installed = replicaImport.install(
                CODEC.encode(new DurableState(state.term(), isExtended && state.complete(), isDamaged, false)));
        return new LocalCopy(groupId, installed, factory, damageListener);
    }

    /** Like {@link #installImport}, with an empty and incomplete successor. */
    LocalCopy discardData(ShardStore shardStore) {
        shardStore.deleteGroup(groupId);
        var successor = new LocalCopy(groupId, shardStore.openGroup(groupId), factory, damageListener);
        successor.setTerm(state.term());
        return successor;
    }

    private void saveState(DurableState newState) {
        if (!newState.equals(state)) {
            state = newState;
            getLog().saveReplicaState(CODEC.encode(newState));
        }
    }
}
