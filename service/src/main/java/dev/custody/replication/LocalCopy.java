package dev.custody.replication;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.model.Cbor;
import dev.custody.model.LogPosition;
import dev.custody.model.Stored;
import dev.custody.storage.AddressRange;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupLog;
import dev.custody.storage.GroupStore;
import dev.custody.storage.LogEntry;
import dev.custody.storage.ReplicaImport;
import dev.custody.storage.ShardStore;
import dev.custody.storage.UnreadableSectorException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A group's stored data on this node, with its state machine and the replication state that survives a restart. */
final class LocalCopy {
    private static final Logger LOG = LoggerFactory.getLogger(LocalCopy.class);
    private static final Cbor CODEC = new Cbor(List.of());
    private static final int MAX_READ_BYTES = 1 << 20;
    private static final int MAX_DAMAGED_RANGE_COUNT = 128;

    /**
     * Part of the on-disk format.
     *
     * @param complete false from a wipe or the installation of a full or shorter copy until the replica has caught up
     * @param kept a placement has named this copy as kept, which a region recovery could forget
     * @param damagedRanges all the known damage; null if there is none or it needs a full copy; empty if it needs a full copy
     *     unless reading the whole copy shows less
     * @param lineage null below feature level 2, and until the copy has joined a history
     * @param rebuildRequested true if {@code group rebuild} has marked the copy at feature level 2, and otherwise null
     */
    record DurableState(
            @Stored("term") long term,
            @Stored("complete") boolean complete,
            @Stored("damaged") boolean damaged,
            @Stored("kept") boolean kept,
            @Stored("damagedRanges") @Nullable List<AddressRange> damagedRanges,
            @Stored("lineage") @Nullable Lineage lineage,
            @Stored("rebuildRequested") @Nullable Boolean rebuildRequested) {}

    private final UUID groupId;
    private final GroupStore store;
    private final StateMachine.Factory factory;
    private final StateMachine stateMachine;
    private final Runnable damageListener;
    private final WriteRateMeter writeRateMeter = new WriteRateMeter();
    private DurableState state;
    private long retainedIndex = -1;
    private long unlimitedDamageCount;

    /** Not null during a background read of the next entries to apply. */
    private @Nullable Runnable onLoaded;

    private List<LogEntry> loadedEntries = List.of();

    /** The ranges that this copy's import replaced. If their damage recurs, a full copy ends the loop. */
    private List<AddressRange> replacedRanges = List.of();

    LocalCopy(UUID groupId, GroupStore store, StateMachine.Factory factory, Runnable damageListener) {
        this.groupId = groupId;
        this.store = store;
        this.factory = factory;
        this.damageListener = damageListener;
        state = readState(store);
        stateMachine = factory.create(groupId, store.getLayers(), store.getLoadedMachineState());
        store.setMachineStateSource(stateMachine::encodeState);
    }

    static DurableState readState(GroupStore store) {
        byte[] encodedState = store.getLog().getReplicaState();
        return encodedState.length == 0
                ? new DurableState(0, false, false, false, null, null, null)
                : CODEC.decode(encodedState, DurableState.class);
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
        return state.complete() && !getLog().mayLackEntries();
    }

    boolean isDamaged() {
        return state.damaged();
    }

    /** Returns null if no part of the copy can be reused. */
    @Nullable
    List<AddressRange> listDamagedRanges() {
        if (!state.damaged()) {
            return List.of();
        }
        return needsFullVerification() ? null : state.damagedRanges();
    }

    /** Lists the ranges to which the damage is limited; none if there is no damage or no such limit. */
    List<AddressRange> listKnownRanges() {
        return requireNonNullElse(state.damagedRanges(), List.of());
    }

    /** Returns whether the whole copy counts as damaged, for causes that may have been temporary. */
    boolean needsFullVerification() {
        return List.of().equals(state.damagedRanges());
    }

    /** Counts the calls of {@link #markDamaged} whose cause has no ranges. */
    long getUnlimitedDamageCount() {
        return unlimitedDamageCount;
    }

    /** Returns 0 unless the damage is limited to ranges. */
    long countDamagedBlocks() {
        List<AddressRange> ranges = state.damagedRanges();
        return ranges == null
                ? 0
                : ranges.stream().mapToLong(AddressRange::countBlocks).sum();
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
            saveState(new DurableState(
                    state.term(),
                    state.complete(),
                    state.damaged(),
                    kept,
                    state.damagedRanges(),
                    state.lineage(),
                    state.rebuildRequested()));
        }
    }

    @Nullable
    Lineage findLineage() {
        return state.lineage();
    }

    void setLineage(Lineage lineage) {
        saveState(new DurableState(
                state.term(),
                state.complete(),
                state.damaged(),
                state.kept(),
                state.damagedRanges(),
                lineage,
                state.rebuildRequested()));
    }

    void setTerm(long term) {
        saveState(new DurableState(
                term,
                state.complete(),
                state.damaged(),
                state.kept(),
                state.damagedRanges(),
                state.lineage(),
                state.rebuildRequested()));
    }

    void markComplete() {
        getLog().confirmEnd();
        saveState(new DurableState(
                state.term(),
                true,
                state.damaged(),
                state.kept(),
                state.damagedRanges(),
                state.lineage(),
                state.rebuildRequested()));
    }

    void markDamaged(CorruptDataException cause) {
        // Reading the copy again says nothing about an operator's request, or about a missing file.
        boolean isPermanent = cause.listRanges().isEmpty() && !(cause instanceof UnreadableSectorException);
        unlimitedDamageCount += cause.listRanges().isEmpty() ? 1 : 0;
        List<AddressRange> knownRanges = listDamagedRanges();
        if (knownRanges == null) {
            saveDamage(true, isPermanent ? null : state.damagedRanges());
            return;
        }
        List<AddressRange> ranges = AddressRange.mergeRanges(knownRanges, cause.listRanges());
        boolean needsFullCopy = ranges.size() > MAX_DAMAGED_RANGE_COUNT
                || omitContainedRanges(cause.listRanges(), replacedRanges).isEmpty();
        if (needsFullCopy || !state.damaged()) {
            LOG.error(
                    "groupId={}: the local replica is damaged and will be rebuilt{}: {}",
                    groupId,
                    needsFullCopy ? "" : " in part",
                    cause.getMessage());
            damageListener.run();
        }
        saveDamage(true, isPermanent ? null : needsFullCopy ? List.of() : ranges);
    }

    boolean isRebuildRequested() {
        return state.rebuildRequested() != null;
    }

    /** Call it after {@link #markDamaged}. Only a full image ends both marks. */
    void markRebuildRequested() {
        saveState(new DurableState(
                state.term(),
                state.complete(),
                state.damaged(),
                state.kept(),
                state.damagedRanges(),
                state.lineage(),
                true));
    }

    /** Ends the marks of {@code intactRanges}, which have been read correctly in all layers. */
    void unmarkRanges(List<AddressRange> intactRanges) {
        if (!listKnownRanges().isEmpty()) {
            limitDamage(AddressRange.subtractRanges(listKnownRanges(), intactRanges));
        }
    }

    /** Records that the log and all other addresses are intact. */
    void limitDamage(List<AddressRange> ranges) {
        if (ranges.isEmpty()) {
            LOG.info("groupId={}: the local replica reads correctly again", groupId);
            saveDamage(false, null);
        } else if (ranges.size() <= MAX_DAMAGED_RANGE_COUNT) {
            saveDamage(true, ranges);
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

    /**
     * Applies a bounded run of the entries up to {@code lastIndex}, which are committed and durable here.
     *
     * @param requestNextCall runs once another call would apply more, which can be after a read in the background
     */
    void applyEntries(long lastIndex, Runnable afterEachEntry, Runnable requestNextCall) {
        if (getAppliedIndex() >= lastIndex) {
            return;
        }
        List<LogEntry> entries = loadedEntries.isEmpty() && onLoaded == null
                ? getLog().readCachedEntries(getAppliedIndex() + 1, MAX_READ_BYTES)
                : loadedEntries;
        loadedEntries = List.of();
        if (entries.isEmpty()) {
            loadEntries(lastIndex, requestNextCall);
            return;
        }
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
        if (getAppliedIndex() < lastIndex) {
            requestNextCall.run();
        }
    }

    /** Replaces this copy, which is then unusable, and returns its successor. */
    LocalCopy installImport(ReplicaImport replicaImport) {
        // Changes advance a copy as the same entries would, and repair only the ranges that they replace.
        boolean isExtended = replicaImport.extendsReplica();
        List<AddressRange> knownRanges = isExtended ? listDamagedRanges() : List.of();
        List<AddressRange> ranges = knownRanges == null || replicaImport.hasUnreadableRanges()
                ? null
                : AddressRange.subtractRanges(knownRanges, replicaImport.listReplacedRanges());
        boolean isDamaged = ranges == null || !ranges.isEmpty();
        // The image discards the log, whose later entries an earlier primary may have acknowledged.
        boolean losesEntries = getLastPosition().isAfter(replicaImport.getPosition());
        GroupStore installed = replicaImport.install(CODEC.encode(new DurableState(
                state.term(),
                isExtended && isComplete() && !losesEntries,
                isDamaged,
                false,
                isDamaged ? ranges : null,
                isExtended ? state.lineage() : null,
                isExtended ? state.rebuildRequested() : null)));
        var successor = new LocalCopy(groupId, installed, factory, damageListener);
        successor.replacedRanges = replicaImport.listReplacedRanges();
        return successor;
    }

    /** Like {@link #installImport}, with an empty and incomplete successor. */
    LocalCopy discardData(ShardStore shardStore) {
        shardStore.deleteGroup(groupId);
        var successor = new LocalCopy(groupId, shardStore.openGroup(groupId), factory, damageListener);
        successor.setTerm(state.term());
        return successor;
    }

    /** Entries after {@code lastIndex} are dropped, because they may be truncated during the read. */
    private void loadEntries(long lastIndex, Runnable callback) {
        if (onLoaded == null) {
            getLog().readEntriesInBackground(
                            getAppliedIndex() + 1,
                            MAX_READ_BYTES,
                            entries -> {
                                loadedEntries = entries.stream()
                                        .filter(entry -> entry.index() <= lastIndex)
                                        .toList();
                                Runnable latestCallback = requireNonNull(onLoaded);
                                onLoaded = null;
                                latestCallback.run();
                            },
                            // The store reports the damage to its listener, which has this copy rebuilt.
                            _ -> onLoaded = null);
        }
        onLoaded = callback;
    }

    private static List<AddressRange> omitContainedRanges(List<AddressRange> ranges, List<AddressRange> containers) {
        return ranges.stream()
                .filter(range -> containers.stream().noneMatch(container -> container.containsRange(range)))
                .toList();
    }

    private void saveDamage(boolean damaged, @Nullable List<AddressRange> ranges) {
        saveState(new DurableState(
                state.term(),
                state.complete(),
                damaged,
                state.kept(),
                ranges,
                state.lineage(),
                state.rebuildRequested()));
    }

    private void saveState(DurableState newState) {
        if (!newState.equals(state)) {
            state = newState;
            getLog().saveReplicaState(CODEC.encode(newState));
        }
    }
}
