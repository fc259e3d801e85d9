package dev.custody.group;

import static java.util.Objects.requireNonNull;

import dev.custody.group.delta.ChunkDecoding;
import dev.custody.group.peer.ArrivalTimes;
import dev.custody.group.peer.WriteTimes;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.CommandCodec;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.PeerBranch;
import dev.custody.group.state.StateCompression;
import dev.custody.group.state.StateSize;
import dev.custody.group.state.ThinningRules;
import dev.custody.mirror.ChunkPayload;
import dev.custody.mirror.SnapshotChain;
import dev.custody.mirror.SnapshotChain.LayerEditor;
import dev.custody.model.BlockBatch;
import dev.custody.model.Placement;
import dev.custody.replication.PayloadEncoding;
import dev.custody.replication.ReplicatedLog;
import dev.custody.replication.StateMachine;
import dev.custody.runtime.Failpoint;
import dev.custody.runtime.flow.RateEstimator;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.storage.GroupStore;
import dev.custody.storage.Layers;
import dev.custody.storage.LogEntry;
import dev.custody.storage.RebuildRequestException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One replica of a group: applies committed entries to its state and layers, and hosts the primary when it is one. */
final class GroupReplica implements StateMachine {
    private final UUID groupId;
    private final Layers layers;
    private final GroupState state;
    private final WriteTimes writeTimes;
    private final ArrivalTimes arrivalTimes;
    private final ShardServices shard;

    /** Every replica counts, so that a resync's rate is known across a failover. */
    private final RateEstimator resyncDataBytes = new RateEstimator(GroupRequest.GetResyncProgress.MAX_INTERVAL_MILLIS);

    private @Nullable GroupPrimary primary;

    GroupReplica(UUID groupId, Layers layers, byte[] encodedState, ShardServices shard) {
        this.groupId = groupId;
        this.layers = layers;
        this.state = GroupState.decode(encodedState);
        this.writeTimes = new WriteTimes(shard.context().loop(), state);
        this.arrivalTimes = new ArrivalTimes(shard.context().loop());
        this.shard = shard;
        recordSize(encodedState);
        recordDiscardableSize();
        layers.setStagingLayerSource(() -> {
            SnapshotChain destination = state.findDeltaDestination();
            SnapshotChain.Staging staging = destination == null ? null : destination.getStaging();
            return staging == null ? Layers.EMPTY : staging.layerId();
        });
        layers.setFoldTargetSource(this::findFoldTarget);
    }

    GroupState getState() {
        return state;
    }

    Layers getLayers() {
        return layers;
    }

    @Override
    public void apply(LogEntry entry) {
        GroupCommand command = CommandCodec.decodeCommand(entry.command());
        if (command instanceof GroupCommand.StageChunk chunk
                && state.getResync().findRequestId() != null) {
            resyncDataBytes.addBytes(shard.context().loop().getMonotonicMillis(), chunk.dataBytes());
            if (state.getCustody().atFork()) {
                shard.branchBudget().recordResyncChunk();
            }
        }
        if (command instanceof GroupCommand.RebuildReplicas(List<String> nodeNames, var _)) {
            applyRebuild(nodeNames, entry.index());
        }
        notifyFailpoints(command);
        state.apply(entry.index(), command, new EntryEditor(layers, entry));
        Long arrivalMillis = arrivalTimes.pollArrivalMillis(entry);
        if (command instanceof GroupCommand.WriteBlocks) {
            writeTimes.recordWrite(arrivalMillis);
        } else if (command instanceof GroupCommand.RecordWriteAges ages) {
            writeTimes.recordAges(ages, arrivalMillis);
        } else {
            // The writes that a takeover recovers from a backup are older than its entry.
            writeTimes.recordChain(command instanceof GroupCommand.TakeOver ? null : arrivalMillis);
            layers.retainLayers(state.listRetainedLayerIds());
            recordDiscardableSize();
            if (addsOrDropsSpec(command)) {
                recordSize(state.encode());
            }
        }
        if (entry.blocks() != null) {
            shard.admission().recordWriter(groupId);
        }
        if (primary != null) {
            primary.handleCommit(command);
        }
    }

    @Override
    public void recordUncommittedEntry(LogEntry entry) {
        arrivalTimes.recordArrival(entry);
    }

    @Override
    public void decodePayload(PayloadEncoding encoding, boolean isBulk, Consumer<Optional<BlockBatch>> callback) {
        Set<Long> layerIds = state.listRetainedLayerIds();
        new ChunkDecoding(shard.context().loop(), ChunkPayload.fromEncoding(encoding), isBulk, callback)
                .readSources(
                        layers,
                        layerIds.contains(encoding.baseLayerId()) ? encoding.baseLayerId() : Layers.EMPTY,
                        layerIds.contains(encoding.stagingLayerId()) ? encoding.stagingLayerId() : Layers.EMPTY);
    }

    @Override
    public byte[] encodeState() {
        byte[] encodedState = state.encode();
        recordSize(encodedState);
        return StateCompression.compressState(encodedState);
    }

    @Override
    public void startPrimary(ReplicatedLog log) {
        Placement placement =
                requireNonNull(shard.context().catalog().findPlacement(groupId), "primary without a placement");
        var context = new PrimaryContext(
                placement,
                log,
                state,
                layers,
                shard.context(),
                shard.admission(),
                shard.scans(),
                shard.space().createGroupSpace(groupId, log),
                shard.store().getStateBudget());
        primary = new GroupPrimary(context, writeTimes, resyncDataBytes, shard);
        shard.primaries().put(groupId, primary);
    }

    @Override
    public void handleAdmission() {
        if (primary != null) {
            primary.logWriteAges();
        }
    }

    @Override
    public void stopPrimary() {
        if (primary != null) {
            shard.primaries().remove(groupId);
            primary.stop();
            primary = null;
        }
    }

    @Override
    public boolean mayYieldTo(String nodeName) {
        return primary == null || primary.hasEqualLink(nodeName);
    }

    @Override
    public TrafficClass getTrafficClass() {
        return state.getCustody().current().isActive() ? TrafficClass.FOREGROUND : TrafficClass.MIRROR;
    }

    private void notifyFailpoints(GroupCommand committed) {
        if (committed instanceof GroupCommand.BeginStandDown) {
            notifyOnPrimary(Failpoint.AFTER_POINT_OF_NO_RETURN);
        } else if (committed instanceof GroupCommand.Seal) {
            notifyOnPrimary(Failpoint.AFTER_SEAL);
        } else if (committed instanceof GroupCommand.StageChunk chunk) {
            notifyOnPrimary(chunk.completed() == null ? Failpoint.AFTER_STAGING : Failpoint.AFTER_DELTA_COMMIT);
        }
    }

    /** A follower can apply an entry first. The placement also names a new primary that does not serve yet. */
    private void notifyOnPrimary(Failpoint failpoint) {
        Placement placement = shard.context().catalog().findPlacement(groupId);
        if (placement != null && shard.context().regionNetwork().getLocalNode().equals(placement.primary())) {
            failpoint.notifyHandler(groupId);
        }
    }

    private void recordDiscardableSize() {
        PeerBranch branch = state.getBranch();
        long pointBytes = new ThinningRules(state.getPoints()).estimateMinFreedBytes(layers, state.getCopies());
        shard.space()
                .recordDiscardableBytes(
                        groupId,
                        pointBytes
                                + (branch.awaitsAdoption() || branch.belongsToBackup()
                                        ? 0
                                        : branch.estimateDataBytes(layers)));
    }

    private void recordSize(byte[] encodedState) {
        shard.store().getStateBudget().recordSize(groupId, StateSize.measureState(state, encodedState.length));
    }

    /** All other changes of the state's size are recorded at the next checkpoint. */
    private static boolean addsOrDropsSpec(GroupCommand command) {
        return switch (command) {
            case GroupCommand.Create _,
                    GroupCommand.CreateClone _,
                    GroupCommand.ChangeSpec _,
                    GroupCommand.BeginIncomingCopy _,
                    GroupCommand.DeleteBackup _ -> true;
            default -> false;
        };
    }

    private record EntryEditor(Layers layers, LogEntry entry) implements LayerEditor {
        @Override
        public void createLayer(long layerId, long parentLayerId) {
            layers.createLayer(layerId, parentLayerId);
        }

        @Override
        public void writeBlocks(long layerId) {
            layers.writeBlocks(layerId, entry);
        }
    }

    /** A first seeding can be folded before it is complete. The store recognizes it by its size, because its base is usually an empty snapshot. */
    private long findFoldTarget() {
        SnapshotChain.Retained oldest = state.getChain().getOldest();
        SnapshotChain.Staging staging = state.getChain().getStaging();
        if (staging != null && state.listRetainedLayerIds().equals(Set.of(oldest.layerId(), staging.layerId()))) {
            return staging.layerId();
        }
        return state.getCustody().atFork() ? Layers.EMPTY : oldest.layerId();
    }

    private void applyRebuild(List<String> nodeNames, long index) {
        GroupStore store = shard.store().openGroup(groupId);
        // An incremental image would take a named replica that is absent past this entry, with its wrong blocks.
        store.getChanges().restartAt(index);
        if (nodeNames.contains(shard.context().regionNetwork().getLocalNode().name())) {
            store.requestRebuild(new RebuildRequestException(index));
        }
    }
}
