package dev.custody.group;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.CustodyRecord;
import dev.custody.custody.Demotion;
import dev.custody.custody.PeerRecord;
import dev.custody.custody.RegionCustody;
import dev.custody.group.GroupReply.HistoryEvent;
import dev.custody.mirror.Layout;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain;
import dev.custody.mirror.SnapshotChain.LayerEditor;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.model.Backup;
import dev.custody.model.Cbor;
import dev.custody.model.GroupSpec;
import dev.custody.storage.Layers;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a group's log determines except its blocks. The fields are the stored form, so renaming one changes
 * the on-disk format.
 */
final class GroupState {
    static final Cbor CODEC = new Cbor(List.of(GroupCommand.class));
    private static final int FORMAT_VERSION = 2;

    /** A disk's only writing session, and the sequence number of its last write. */
    record Writer(long sessionId, long sequence) {
        static final Writer NONE = new Writer(0, 0);
    }

    private int formatVersion = FORMAT_VERSION;
    private long logIndex;
    private boolean enforcing;
    private RegionCustody custody = RegionCustody.UNCREATED;
    private @Nullable HistoryEvent creation;
    private final SnapshotChain chain = new SnapshotChain();
    private final RequestTable requests = new RequestTable();
    private final Map<Integer, Writer> writers = new TreeMap<>();
    private final Map<String, StoredBackup> backups = new LinkedHashMap<>();
    private final Map<UUID, Retained> pinnedSnapshots = new LinkedHashMap<>();
    private final NavigableMap<Long, AuditedChange> unconfirmedChanges = new TreeMap<>();

    static GroupState decode(byte[] bytes) {
        GroupState state = bytes.length == 0 ? new GroupState() : CODEC.decode(bytes, GroupState.class);
        if (state.formatVersion != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "group state has formatVersion=%d, expected %d".formatted(state.formatVersion, FORMAT_VERSION));
        }
        return state;
    }

    byte[] encode() {
        return CODEC.encode(this);
    }

    long getLogIndex() {
        return logIndex;
    }

    /** Returns whether writes wait rather than take the lag past the recovery point objective. */
    boolean isEnforcing() {
        return enforcing;
    }

    RegionCustody getCustody() {
        return custody;
    }

    SnapshotChain getChain() {
        return chain;
    }

    RequestTable getRequests() {
        return requests;
    }

    Writer getWriter(int diskNumber) {
        return writers.getOrDefault(diskNumber, Writer.NONE);
    }

    Collection<StoredBackup> listBackups() {
        return backups.values();
    }

    @Nullable
    StoredBackup findBackup(String backupId) {
        return backups.get(backupId);
    }

    @Nullable
    Retained findPinnedSnapshot(UUID snapshotId) {
        return pinnedSnapshots.get(snapshotId);
    }

    List<UUID> listPinnedSnapshotIds() {
        return List.copyOf(pinnedSnapshots.keySet());
    }

    /** Returns the changes that the audit trail may lack, by log index. */
    NavigableMap<Long, AuditedChange> getUnconfirmedChanges() {
        return unconfirmedChanges;
    }

    List<HistoryEvent> listHistory() {
        return Stream.concat(Stream.ofNullable(creation), requests.listCustodyChanges().stream())
                .toList();
    }

    PeerRecord toPeerRecord() {
        Demotion demotion = custody.demotion();
        if (demotion != null && demotion.reseed()) {
            return new PeerRecord(logIndex, custody.current(), List.of(Snapshot.INITIAL.id()), true);
        }
        return new PeerRecord(logIndex, custody.current(), chain.listSnapshotIds(), custody.atFork());
    }

    /**
     * Returns the fork by the last peer record or, if that may be too old to show it, the oldest candidate. Returns null
     * if the region holds custody and the peer is known to retain none of its snapshots.
     */
    @Nullable
    Retained findLikelyFork() {
        PeerRecord peer = custody.peer();
        Retained oldest = chain.getOldest();
        if (peer == null || custody.current().isStandby()) {
            return oldest;
        }
        // A sender's record from the epoch of the oldest snapshot may predate that snapshot.
        boolean mayBeOutdated = !peer.custody().isStandby()
                && !peer.atFork()
                && peer.custody().epoch() <= oldest.snapshot().epoch();
        Retained fork = chain.findSnapshot(peer.findFork(chain.listSnapshotIds()));
        return fork == null && mayBeOutdated ? oldest : fork;
    }

    Set<Long> listRetainedLayerIds() {
        Set<Long> layerIds = new TreeSet<>();
        chain.collectLayerIds(layerIds);
        for (StoredBackup backup : backups.values()) {
            layerIds.add(backup.layerId());
            layerIds.add(backup.forkLayerId());
        }
        pinnedSnapshots.values().forEach(pinned -> layerIds.add(pinned.layerId()));
        layerIds.remove(Layers.EMPTY);
        return layerIds;
    }

    void apply(long index, GroupCommand command, LayerEditor editor) {
        CustodyRecord before = custody.current();
        applyCommand(index, command, editor);
        AuditedChange change = AuditedChange.describeCommand(command, before, custody.current());
        if (change != null) {
            unconfirmedChanges.put(index, change);
        }
    }

    private void applyCommand(long index, GroupCommand command, LayerEditor editor) {
        logIndex = index;
        switch (command) {
            case GroupCommand.WriteBlocks(int diskNumber, long sequence, long timeMillis) -> {
                writers.put(diskNumber, new Writer(getWriter(diskNumber).sessionId(), sequence));
                chain.writeHead(timeMillis, editor);
            }
            case GroupCommand.ReplaceWriter(int diskNumber, long sessionId) ->
                writers.put(diskNumber, new Writer(sessionId, 0));
            case GroupCommand.Create create -> {
                custody = custody.create(create.epoch(), create.takeoverId());
                creation = new HistoryEvent("create", create.epoch(), create.timeMillis(), "", "");
                chain.openHead(index, editor);
                chain.changeSpec(create.spec(), create.timeMillis());
            }
            case GroupCommand.ChangeSpec(GroupSpec spec, long timeMillis) -> chain.changeSpec(spec, timeMillis);
            case GroupCommand.TakeOver(RequestTable.Entry request, UUID takeoverId) -> {
                requests.putEntry(request);
                if (!custody.current().isActive()) {
                    chain.openHead(index, editor);
                }
                custody = custody.takeOver(
                        request.result().epoch(),
                        takeoverId,
                        request.requestId(),
                        chain.getNewest().snapshot().id());
            }
            case GroupCommand.Release(RequestTable.Entry request, UUID finalSnapshotId) -> {
                requests.putEntry(request);
                chain.freezeHead(finalSnapshotId, custody.current().epoch(), request.timeMillis());
                custody = custody.release(request.requestId());
            }
            case GroupCommand.BeginStandDown(RequestTable.Entry request, Demotion demotion) -> {
                requests.putEntry(request);
                custody = custody.beginDemotion(demotion);
            }
            case GroupCommand.Seal seal -> applySeal(seal, editor);
            case GroupCommand.CloseAttempt(RequestTable.Entry request) -> requests.putEntry(request);
            case GroupCommand.ObservePeer observation -> applyPeerRecord(observation.peer());
            case GroupCommand.ConfirmAudit confirmation ->
                unconfirmedChanges.headMap(confirmation.logIndex(), true).clear();
            case GroupCommand.SetEnforcement enforcement -> enforcing = enforcement.enforcing();
            case GroupCommand.TakeSnapshot(UUID snapshotId, long timeMillis) -> {
                chain.freezeHead(snapshotId, custody.current().epoch(), timeMillis);
                chain.openHead(index, editor);
            }
            case GroupCommand.StageChunk chunk -> {
                chain.stageChunk(index, chunk.delta(), chunk.endAddress(), chunk.completed(), editor);
                if (chunk.completed() != null) {
                    custody = custody.follow(chunk.delta().epoch(), false);
                }
            }
            case GroupCommand.PinSnapshot(UUID snapshotId) ->
                pinnedSnapshots.put(snapshotId, requireNonNull(chain.findSnapshot(snapshotId)));
            case GroupCommand.UnpinSnapshot(UUID snapshotId) -> pinnedSnapshots.remove(snapshotId);
            case GroupCommand.RecordComparison(String backupId, long divergedBytes, long differingBytes) ->
                backups.computeIfPresent(backupId, (_, backup) -> backup.withSizes(divergedBytes, differingBytes));
        }
    }

    private void applyPeerRecord(PeerRecord peer) {
        boolean wasStandby = custody.current().isStandby();
        custody = custody.observePeer(peer, chain.listSnapshotIds());
        chain.discardForgottenStaging(peer.snapshotIds());
        if (peer.custody().isStandby()) {
            chain.acknowledge(peer.snapshotIds().getLast());
        } else if (!wasStandby && custody.current().isStandby()) {
            chain.resetTo(chain.getNewest());
        }
    }

    private void applySeal(GroupCommand.Seal seal, LayerEditor editor) {
        Demotion demotion = requireNonNull(custody.demotion(), "seal without a point of no return");
        Retained fork = requireNonNull(chain.findBase(demotion.forkSnapshotId()), "fork snapshot is not retained");
        Layout layout = requireNonNull(chain.getLayout(), "a region that stands down has a spec");
        Backup label = new Backup(
                demotion.backupId(),
                layout.spec().name(),
                seal.region(),
                custody.current().epoch(),
                custody.heldEpochs().stream()
                        .filter(epoch -> epoch >= fork.snapshot().epoch())
                        .toList(),
                fork.snapshot().id(),
                fork.snapshot().timeMillis(),
                seal.request().timeMillis(),
                demotion.requestId(),
                demotion.operator(),
                layout.spec(),
                0,
                null);
        backups.put(label.id(), new StoredBackup(label, layout, chain.getHeadLayerId(), fork.layerId()));
        requests.putEntry(seal.request());
        if (fork.layerId() == Layers.EMPTY) {
            chain.eraseAll(logIndex, editor);
        } else {
            chain.resetTo(fork);
        }
        custody = custody.follow(demotion.peerEpoch(), true);
    }
}
