package dev.custody.group.state;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.PeerRecord;
import dev.custody.mirror.Layout;
import dev.custody.mirror.SnapshotChain;
import dev.custody.mirror.SnapshotChain.LayerEditor;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.model.Backup;
import dev.custody.model.Blocks;
import dev.custody.model.LostRange;
import dev.custody.model.Outcome;
import dev.custody.model.Stored;
import dev.custody.storage.Layers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The copies of a group's backups that are crossing the link. A copy is the difference between the backup and a base
 * snapshot that both regions retained when it began. It is part of {@link GroupState}.
 */
public final class BackupCopies {
    /**
     * The snapshots from the fork to a stand-down's backup. They are retained because the peer's branch is one of them.
     *
     * @param reseeded whether the peer's copies of them may differ
     */
    public record SealedHistory(
            @Stored("snapshots") List<Retained> snapshots,
            @Stored("reseeded") boolean reseeded) {
        static final SealedHistory NONE = new SealedHistory(List.of(), false);

        public List<UUID> listSnapshotIds() {
            return snapshots.stream().map(retained -> retained.snapshot().id()).toList();
        }

        public @Nullable Retained findSnapshot(@Nullable UUID snapshotId) {
            int index = snapshotId == null ? -1 : listSnapshotIds().indexOf(snapshotId);
            return index < 0 ? null : snapshots.get(index);
        }

        /** Returns the snapshot in the branch of {@code peer}, if a copy can start from it. */
        public @Nullable Retained findBranchBase(@Nullable PeerRecord peer) {
            return peer == null || reseeded ? null : findSnapshot(peer.branchSnapshotId());
        }

        public SealedHistory withoutSnapshot(Retained removed) {
            return new SealedHistory(
                    snapshots.stream()
                            .filter(retained -> !retained.equals(removed))
                            .toList(),
                    reseeded);
        }
    }

    /**
     * A copy that this region has queued.
     *
     * @param copyId changes with the base, so that the receiver never mixes chunks against two bases
     * @param restoreRequestId the peer's restore in place that needs the copy, if any
     */
    public record Outgoing(
            @Stored("requestId") String requestId,
            @Stored("backupId") String backupId,
            @Stored("copyId") UUID copyId,
            @Stored("baseSnapshotId") UUID baseSnapshotId,
            @Stored("baseLayerId") long baseLayerId,
            @Stored("history") SealedHistory history,
            @Stored("restoreRequestId") @Nullable String restoreRequestId) {

        public Outgoing {
            history = Objects.requireNonNullElse(history, SealedHistory.NONE);
        }

        /** Returns whether a seal or a recovery point queued the copy, so that no request waits for it. */
        public boolean isAutomatic() {
            return requestId.equals(formatAutomaticKey(backupId));
        }
    }

    /** The blocks below {@code endAddress} are in the backup's layer. */
    public record Incoming(
            @Stored("copyId") UUID copyId,
            @Stored("backup") StoredBackup backup,
            @Stored("endAddress") long endAddress,
            @Stored("timeMillis") long timeMillis,
            @Stored("automatic") boolean automatic) {}

    /**
     * A complete incoming copy that its sender may still offer. It outlives the backup, so that a deleted copy is not sent
     * again.
     */
    public record Arrival(@Stored("copyId") UUID copyId) {}

    @Stored("arrivalsByBackupId")
    private final Map<String, Arrival> arrivalsByBackupId = new LinkedHashMap<>();

    @Stored("outgoingByRequestId")
    private final Map<String, Outgoing> outgoingByRequestId = new LinkedHashMap<>();

    @Stored("incoming")
    private @Nullable Incoming incoming;

    /** Oldest first. */
    public List<Outgoing> listOutgoing() {
        return List.copyOf(outgoingByRequestId.values());
    }

    public @Nullable Incoming getIncoming() {
        return incoming;
    }

    public @Nullable Incoming findIncoming(UUID copyId) {
        return incoming != null && incoming.copyId().equals(copyId) ? incoming : null;
    }

    public @Nullable Arrival findArrival(String backupId) {
        return arrivalsByBackupId.get(backupId);
    }

    public boolean hasArrivals() {
        return !arrivalsByBackupId.isEmpty();
    }

    public List<Outgoing> listOutgoing(String backupId) {
        return outgoingByRequestId.values().stream()
                .filter(copy -> copy.backupId().equals(backupId))
                .toList();
    }

    void recordGroupDeletion(Layout liveLayout) {
        if (incoming != null) {
            incoming = new Incoming(
                    incoming.copyId(),
                    incoming.backup().withGroupEnd(liveLayout),
                    incoming.endAddress(),
                    incoming.timeMillis(),
                    incoming.automatic());
        }
    }

    public SealedHistory findHistory(String backupId) {
        Outgoing copy = outgoingByRequestId.get(formatAutomaticKey(backupId));
        return copy == null ? SealedHistory.NONE : copy.history();
    }

    public List<UUID> listSealedSnapshotIds() {
        return outgoingByRequestId.values().stream()
                .flatMap(copy -> copy.history().listSnapshotIds().stream())
                .distinct()
                .toList();
    }

    void queueAutomaticCopy(String backupId, UUID copyId, Retained base, SealedHistory history) {
        String key = formatAutomaticKey(backupId);
        outgoingByRequestId.put(
                key, new Outgoing(key, backupId, copyId, base.snapshot().id(), base.layerId(), history, null));
    }

    void collectLayerIds(Set<Long> layerIds) {
        for (Outgoing copy : outgoingByRequestId.values()) {
            layerIds.add(copy.baseLayerId());
            copy.history().snapshots().forEach(retained -> layerIds.add(retained.layerId()));
        }
        if (incoming != null) {
            layerIds.add(incoming.backup().layerId());
            layerIds.add(incoming.backup().forkLayerId());
        }
    }

    void apply(long logIndex, GroupCommand.CopyCommand command, GroupState state, LayerEditor editor) {
        RequestTable requests = state.getRequests();
        PeerBranch branch = state.getBranch();
        switch (command) {
            case GroupCommand.BeginOutgoingCopy(RequestTable.Entry request, Outgoing copy) -> {
                requests.putEntry(request);
                outgoingByRequestId.put(copy.requestId(), copy);
            }
            case GroupCommand.RebaseOutgoingCopy(Outgoing copy) -> outgoingByRequestId.put(copy.requestId(), copy);
            case GroupCommand.EndOutgoingCopy(RequestTable.Entry request) -> {
                requests.putEntry(request);
                Outgoing ended = outgoingByRequestId.remove(request.requestId());
                if (ended != null && request.result().outcome() == Outcome.DONE) {
                    state.getBackups().endAwaitedCopy(ended.backupId());
                }
            }
            case GroupCommand.QueuePointCopy copy -> {
                Retained base = copy.baseBackupId() == null
                        ? state.getChain().getOldest()
                        : requireNonNull(state.findBackup(copy.baseBackupId())).toCopyBase();
                queueAutomaticCopy(copy.backupId(), copy.copyId(), base, SealedHistory.NONE);
                state.getBackups().endAwaitedCopy(copy.backupId());
            }
            case GroupCommand.EndAutomaticCopy(String backupId) ->
                outgoingByRequestId.remove(formatAutomaticKey(backupId));
            case GroupCommand.DeferPointCopy(String backupId) -> {
                outgoingByRequestId.remove(formatAutomaticKey(backupId));
                state.getBackups().awaitCopy(backupId);
            }
            case GroupCommand.BeginIncomingCopy begin -> {
                createLayer(logIndex, begin.baseLayerId(), state.getChain(), editor);
                beginIncoming(logIndex, begin);
                if (begin.replacesBranch()) {
                    branch.assignToBackup(begin.label().id());
                }
            }
            case GroupCommand.StageCopyChunk chunk -> stageChunk(chunk, state.getBackups(), branch, editor);
            case GroupCommand.DiscardIncomingCopy _ -> incoming = null;
            case GroupCommand.InheritHold hold -> state.getBackups().setHold(hold.backupId(), hold.held());
            case GroupCommand.ForgetArrivals _ -> arrivalsByBackupId.clear();
        }
    }

    /**
     * The base stands in for a fork that this region no longer retains, if the sender found that it hides no change.
     * Labels of earlier releases lack that finding, and only their replaced or deleted states do without the base.
     */
    private void beginIncoming(long logIndex, GroupCommand.BeginIncomingCopy begin) {
        Backup label = begin.label().withLostRanges(List.of()).withForkLostRanges(List.of());
        boolean listsAllData = label.replacedBy() != null
                || label.cause() == Backup.Cause.DELETE_GROUP
                || (begin.forkLayerId() == null
                        && label.changeList() != null
                        && label.changeList() != Backup.ChangeList.SUPERSET);
        long forkLayerId = Objects.requireNonNullElse(begin.forkLayerId(), begin.baseLayerId());
        var backup = new StoredBackup(
                label, begin.layout(), logIndex, listsAllData ? Layers.EMPTY : forkLayerId, begin.forkDiskNames());
        incoming = new Incoming(begin.copyId(), backup, 0, begin.timeMillis(), begin.automatic());
    }

    /** A layer needs a parent, so a full copy covers a snapshot with the entry's {@link SnapshotChain#ERASURE}. */
    private static void createLayer(long layerId, long baseLayerId, SnapshotChain chain, LayerEditor editor) {
        if (baseLayerId == Layers.EMPTY) {
            editor.createLayer(layerId, chain.getOldest().layerId());
            editor.writeBlocks(layerId);
        } else {
            editor.createLayer(layerId, baseLayerId);
        }
    }

    private void stageChunk(
            GroupCommand.StageCopyChunk chunk, BackupTable backups, PeerBranch branch, LayerEditor editor) {
        Incoming current = requireNonNull(incoming, "a chunk is staged after its copy has begun");
        editor.writeBlocks(current.backup().layerId());
        StoredBackup backup = current.backup();
        if (chunk.lostRanges() != null) {
            backup = backup.withLostRanges(LostRange.mergeRanges(backup.label().lostRanges(), chunk.lostRanges()));
        }
        incoming = new Incoming(current.copyId(), backup, chunk.endAddress(), chunk.timeMillis(), current.automatic());
        if (chunk.endAddress() == Blocks.END_ADDRESS && backup.label().cause() == Backup.Cause.FORK) {
            backups.addFork(backup);
            incoming = null;
        } else if (chunk.endAddress() == Blocks.END_ADDRESS) {
            backups.addBackup(chunk.held() == null ? backup : backup.withHold(chunk.held()));
            branch.closeIfReplacedBy(backup.label().id());
            if (chunk.recordsArrival()) {
                arrivalsByBackupId.put(backup.label().id(), new Arrival(current.copyId()));
                backups.inheritHoldFromPeer(backup.label().id());
            }
            if (chunk.holdRecord() != null) {
                backups.mergeHoldRecord(backup.label().id(), chunk.holdRecord());
            }
            incoming = null;
        }
    }

    /** No request ID has a space. */
    private static String formatAutomaticKey(String backupId) {
        return "automatic " + backupId;
    }
}
