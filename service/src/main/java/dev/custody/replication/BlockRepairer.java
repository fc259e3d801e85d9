package dev.custody.replication;

import static java.util.Objects.requireNonNull;

import dev.custody.model.FeatureLevels;
import dev.custody.model.LogPosition;
import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.RepairBlocks;
import dev.custody.replication.ReplicationMessage.RepairDelay;
import dev.custody.replication.ReplicationMessage.RepairRefusal;
import dev.custody.replication.ReplicationMessage.RepairRequest;
import dev.custody.storage.BlockRepair;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.GroupLog;
import dev.custody.storage.GroupStore;
import dev.custody.storage.Layers;
import dev.custody.storage.LostBlockException;
import dev.custody.storage.RebuildRequestException;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces damaged blocks with those of another replica, and has the whole replica rebuilt if that fails, unless the
 * others have lost them too. Any replica in any role may supply them, from a prefix of the local log in which they have
 * the local version.
 */
final class BlockRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(BlockRepairer.class);
    private static final int MAX_RANGE_COUNT = 64;
    private static final int MAX_REPLY_BLOCK_COUNT = 256;
    private static final int RETRY_TICKS = 2;
    private static final int MAX_ATTEMPT_COUNT = 8;
    private static final int RECHECK_TICKS = 40;

    private static final class Repair {
        final CorruptDataException cause;
        final BlockRepair blocks;
        final Set<NodeId> refusingPeers = new HashSet<>();

        /** The refusing peers whose copy of the request's first block matches neither its local checksum nor its data. */
        final Set<NodeId> mismatchingPeers = new HashSet<>();

        /** At most one for each peer. Each waits until the local replica has applied as much as its sender had. */
        final Map<NodeId, RepairBlocks> replies = new LinkedHashMap<>();

        BlockRepair.@Nullable Request request;
        long nextAttemptTick;
        int attemptCount;
        boolean needsRangeCopy;

        /** The refusing peers that could not read their copy of that block. */
        final Set<String> unreadPeerNames = new HashSet<>();

        Repair(CorruptDataException cause, BlockRepair blocks) {
            this.cause = cause;
            this.blocks = blocks;
        }
    }

    private record PendingReply(NodeId requester, long startAddress) {}

    private final ReplicationContext context;
    private final Replica replica;

    /** The keys are the ranges that were reported. */
    private final Map<DamagedBlocks, Repair> repairs = new LinkedHashMap<>();

    private final LostBlocks lostBlocks = new LostBlocks();
    private final Set<PendingReply> pendingReplies = new HashSet<>();

    /** The blocks whose repair has failed since the copy was last undamaged. */
    private final Set<Long> abandonedAddresses = new HashSet<>();

    private long nextRecheckTick;

    BlockRepairer(ReplicationContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
    }

    /** Returns whether the blocks are being fetched. Otherwise they are lost, or a rebuild or a live peer is needed. */
    boolean startRepair(CorruptDataException cause) {
        if (cause instanceof LostBlockException) {
            return false;
        }
        replica.markUnsettled();
        DamagedBlocks range = cause.getDamagedBlocks();
        if (range != null && isLost(range)) {
            recheckLostBlocks(range, cause);
            return false;
        }
        // A marked replica repairs blocks too: it may be the only source, and must learn which blocks are lost.
        if (range == null || (repairs.size() >= MAX_RANGE_COUNT && !repairs.containsKey(range))) {
            replica.getCopy().markDamaged(cause);
            if (cause instanceof RebuildRequestException
                    && context.catalog().getFeatureLevel() >= FeatureLevels.SECOND) {
                replica.getCopy().markRebuildRequested();
            }
            return false;
        }
        addRepair(range, cause);
        // A read that outlasts its layer never names one in which the block is known to be lost.
        boolean isProbablyLost =
                !getStore().containsLayer(range.layerId()) && lostBlocks.containsAddress(range.startAddress());
        boolean needsImage = replica.getCopy().isDamaged() && abandonedAddresses.contains(range.startAddress());
        return !isProbablyLost && !needsImage && !listLivePeers().isEmpty();
    }

    /** Returns whether every current peer has answered that it cannot supply the first block of {@code range}. */
    boolean isLost(DamagedBlocks range) {
        return lostBlocks.containsFirstBlock(range, listCurrentPeers());
    }

    /** Like {@link #isLost}, but false while a replica that may hold the block is down, is out of sync, or could not read it. */
    boolean isLostOnAllReplicas(DamagedBlocks range) {
        return isLost(range)
                && coversOtherReplicas(listCurrentPeers())
                && !lostBlocks.isUnreadOnPeer(range.startAddress());
    }

    boolean isIdle() {
        return repairs.isEmpty() && lostBlocks.isEmpty();
    }

    void reconcileState() {
        if (repairs.isEmpty()) {
            return;
        }
        for (Repair repair : List.copyOf(repairs.values())) {
            advanceRepair(repair);
            if (repairs.isEmpty()) {
                return;
            }
        }
    }

    /** A replica that trails does not answer, and is asked again. One that awaits an image would trail forever. */
    void answerRequest(NodeId sender, RepairRequest request) {
        DamagedBlocks range = request.range();
        long appliedIndex = replica.getCopy().getAppliedIndex();
        if (pendingReplies.contains(new PendingReply(sender, range.startAddress()))) {
            context.outbox().send(sender, new RepairDelay(replica.getGroupId(), range));
        } else if (appliedIndex >= request.minAppliedIndex() && getStore().containsLayer(range.layerId())) {
            sendIntactBlocks(sender, range, range.endAddress());
        } else if (appliedIndex == 0 || replica.isReceivingImage()) {
            context.outbox().send(sender, new RepairRefusal(replica.getGroupId(), range, false));
        }
    }

    void receiveBlocks(NodeId sender, RepairBlocks reply) {
        listRepairs(reply.range()).forEach(repair -> repair.replies.putIfAbsent(sender, reply));
        reconcileState();
    }

    void receiveRefusal(NodeId sender, RepairRefusal refusal) {
        for (Repair repair : listRepairs(refusal.range())) {
            if (refusal.isUnread()) {
                repair.unreadPeerNames.add(sender.name());
            }
            recordRefusal(repair, sender, refusal.range());
        }
        reconcileState();
    }

    /** A peer's slow disk is no reason for a rebuild. */
    void receiveDelay(DamagedBlocks range) {
        listRepairs(range).forEach(repair -> repair.attemptCount = 0);
    }

    LostBlocks getLostBlocks() {
        return lostBlocks;
    }

    private void recordRefusal(Repair repair, NodeId sender, DamagedBlocks range) {
        repair.refusingPeers.add(sender);
        if (!repair.mismatchingPeers.isEmpty() && coversOtherReplicas(repair.refusingPeers)) {
            // No replica has a block that matches the local checksum.
            repair.needsRangeCopy = true;
        } else if (repair.refusingPeers.containsAll(listCurrentPeers())
                && lostBlocks.addFirstBlock(
                        range,
                        repair.refusingPeers,
                        repair.unreadPeerNames,
                        repair.cause.isUnread(range.startAddress()))) {
            repair.blocks.skipBlock(range.startAddress());
            repair.request = null;
        }
    }

    /** Returns whether every other replica is a current peer, and among {@code peers}. */
    private boolean coversOtherReplicas(Collection<NodeId> peers) {
        List<NodeId> nodes = Stream.concat(
                        Stream.of(context.localNode()),
                        listCurrentPeers().stream().filter(peers::contains))
                .toList();
        return Placements.coversReplicas(replica.getPlacement(), nodes);
    }

    /** A peer may have returned with the block. The rate is limited, because each request makes the peers ask too. */
    private void recheckLostBlocks(DamagedBlocks range, CorruptDataException cause) {
        if (context.getTickCount() >= nextRecheckTick) {
            nextRecheckTick = context.getTickCount() + RECHECK_TICKS;
            addRepair(range, cause);
        }
    }

    /** Sends the blocks from the start of {@code range} to {@code endAddress}, or to the first one damaged here. */
    private void sendIntactBlocks(NodeId requester, DamagedBlocks range, long endAddress) {
        GroupStore store = getStore();
        LogPosition applied = replica.getCopy().getAppliedPosition();
        var query = new Layers.Query(
                Layers.EMPTY,
                range.layerId(),
                range.startAddress(),
                endAddress,
                MAX_REPLY_BLOCK_COUNT,
                MAX_REPLY_BLOCK_COUNT);
        var pendingReply = new PendingReply(requester, range.startAddress());
        pendingReplies.add(pendingReply);
        Consumer<Layers.BlockSlice> sendSlice = slice -> {
            pendingReplies.remove(pendingReply);
            context.outbox()
                    .send(
                            requester,
                            new RepairBlocks(
                                    replica.getGroupId(),
                                    range,
                                    slice.endAddress(),
                                    slice.blocks(),
                                    applied.index(),
                                    applied.term()));
        };
        store.getLayers().readChangesInBackground(query, _ -> {}, sendSlice, damage -> {
            pendingReplies.remove(pendingReply);
            // The store reports the damage to its listener, which starts the repair here.
            DamagedBlocks damaged = damage.getDamagedBlocks();
            if (damaged != null && damaged.startAddress() == range.startAddress()) {
                boolean isUnread = damage.isUnread(range.startAddress());
                context.outbox().send(requester, new RepairRefusal(replica.getGroupId(), range, isUnread));
            } else if (damaged != null && store.equals(getStore()) && store.containsLayer(range.layerId())) {
                sendIntactBlocks(requester, range, damaged.startAddress());
            }
        });
    }

    private void addRepair(DamagedBlocks range, CorruptDataException cause) {
        repairs.computeIfAbsent(range, _ -> new Repair(cause, getStore().startRepair(cause)));
        reconcileState();
    }

    private List<Repair> listRepairs(DamagedBlocks requestedRange) {
        return repairs.values().stream()
                .filter(repair ->
                        repair.request != null && repair.request.range().equals(requestedRange))
                .toList();
    }

    private void advanceRepair(Repair repair) {
        BlockRepair.Request request = repair.blocks.isBusy() ? null : repair.blocks.findRequest(this::reconcileState);
        if (repair.blocks.isBusy()) {
            return;
        }
        updateRequest(repair, request);
        if (repair.request == null) {
            repair.blocks.close();
            repairs.values().remove(repair);
        } else if (repair.needsRangeCopy) {
            abandonRepair(repair);
        } else if (!startWrite(repair) && context.getTickCount() >= repair.nextAttemptTick) {
            sendRequest(repair, repair.request);
        }
    }

    /** The attempts for one block are counted across layers, so that damage that no peer can mend ends in a rebuild. */
    private static void updateRequest(Repair repair, BlockRepair.@Nullable Request request) {
        if (Objects.equals(request, repair.request)) {
            return;
        }
        if (request == null
                || repair.request == null
                || request.range().startAddress() != repair.request.range().startAddress()) {
            repair.attemptCount = 0;
        }
        repair.request = request;
        repair.nextAttemptTick = 0;
        repair.refusingPeers.clear();
        repair.mismatchingPeers.clear();
        repair.needsRangeCopy = false;
        repair.unreadPeerNames.clear();
        repair.replies.clear();
    }

    private void sendRequest(Repair repair, BlockRepair.Request request) {
        List<NodeId> peers = listLivePeers();
        if (peers.isEmpty()) {
            return;
        }
        // A mismatching peer may have wrong data, and could become the source of the rebuild.
        if (repair.mismatchingPeers.isEmpty() && repair.attemptCount++ == MAX_ATTEMPT_COUNT) {
            abandonRepair(repair);
            return;
        }
        repair.nextAttemptTick = context.getTickCount() + RETRY_TICKS;
        var message = new RepairRequest(replica.getGroupId(), request.range(), request.minAppliedIndex());
        peers.forEach(peer -> context.outbox().send(peer, message));
    }

    /** Returns whether a reply was usable. */
    private boolean startWrite(Repair repair) {
        for (NodeId sender : List.copyOf(repair.replies.keySet())) {
            RepairBlocks reply = requireNonNull(repair.replies.get(sender));
            if (reply.appliedIndex() <= getStore().getAppliedIndex()) {
                repair.replies.remove(sender);
                if (hasAppliedEntry(reply.appliedIndex(), reply.appliedTerm())) {
                    repair.blocks.writeBlocks(
                            reply.blocks(),
                            reply.endAddress(),
                            reply.appliedIndex(),
                            outcome -> recordOutcome(repair, sender, reply, outcome));
                    return true;
                }
            }
        }
        return false;
    }

    private void recordOutcome(Repair repair, NodeId sender, RepairBlocks reply, BlockRepair.Outcome outcome) {
        DamagedBlocks range = reply.range();
        boolean isCurrent = listRepairs(range).contains(repair);
        if (outcome == BlockRepair.Outcome.REPAIRED) {
            var prefix = new DamagedBlocks(range.layerId(), range.startAddress(), reply.endAddress());
            LOG.info(
                    "group={}: repaired {} from node={}", replica.getPlacement().groupName(), prefix, sender.name());
            lostBlocks.removeRange(prefix, getStore()::containsLayer);
        } else if ((outcome == BlockRepair.Outcome.CHECKSUM_DAMAGED || outcome == BlockRepair.Outcome.UNWRITABLE)
                && isCurrent) {
            repair.needsRangeCopy = true;
        } else if (outcome == BlockRepair.Outcome.MISMATCHED && isCurrent) {
            repair.mismatchingPeers.add(sender);
            recordRefusal(repair, sender, range);
        }
        reconcileState();
    }

    /** A replica may have applied entries that a recovery has abandoned since. One term has only one log. */
    boolean hasAppliedEntry(long index, long term) {
        GroupLog log = getStore().getLog();
        return log.getTerm(Math.max(index, log.getFirstIndex() - 1)) == term;
    }

    /** Lists the live in-sync peers or, if there is none, all live peers. One that lags may lack the layer. */
    List<NodeId> listCurrentPeers() {
        List<NodeId> peers = listLivePeers();
        List<NodeId> members =
                peers.stream().filter(replica.getPlacement().inSync()::contains).toList();
        return members.isEmpty() ? peers : members;
    }

    private void abandonRepair(Repair repair) {
        if (!replica.getCopy().isDamaged()) {
            abandonedAddresses.clear();
        }
        repair.cause.listLocations().forEach(location -> abandonedAddresses.add(location.address()));
        replica.getCopy().markDamaged(repair.cause);
        repair.blocks.close();
        repairs.values().remove(repair);
    }

    private GroupStore getStore() {
        return replica.getCopy().getStore();
    }

    List<NodeId> listLivePeers() {
        return Placements.listInvolvedNodes(replica.getPlacement()).stream()
                .map(context.detector()::findLiveBoot)
                .filter(Objects::nonNull)
                .filter(node -> !node.equals(context.localNode()))
                .toList();
    }
}
