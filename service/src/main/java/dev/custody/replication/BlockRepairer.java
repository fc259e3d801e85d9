package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.RepairBlocks;
import dev.custody.replication.ReplicationMessage.RepairRefusal;
import dev.custody.replication.ReplicationMessage.RepairRequest;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.GroupStore;
import dev.custody.storage.Layers;
import dev.custody.storage.LostBlockException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces damaged blocks with those of another replica, and has the whole replica rebuilt if that fails, unless the
 * others have lost them too. Any replica in any role may supply them, because the store accepts only blocks that match
 * its recorded checksums.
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
        final Set<NodeId> refusingPeers = new HashSet<>();
        long nextAttemptTick;
        int attemptCount;

        Repair(CorruptDataException cause) {
            this.cause = cause;
        }
    }

    private final ReplicationContext context;
    private final Replica replica;
    private final Map<DamagedBlocks, Repair> repairs = new LinkedHashMap<>();
    private final LostBlocks lostBlocks = new LostBlocks();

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
        if (range == null || replica.getCopy().isDamaged() || repairs.size() >= MAX_RANGE_COUNT) {
            requestRebuild(cause);
            return false;
        }
        repairs.putIfAbsent(range, new Repair(cause));
        reconcileState();
        return !repairs.isEmpty() && !listLivePeers().isEmpty();
    }

    /** Returns whether every current peer has answered that it cannot supply the first block of {@code range}. */
    boolean isLost(DamagedBlocks range) {
        return lostBlocks.containsFirstBlock(range, listCurrentPeers());
    }

    /** Like {@link #isLost}, but false while a replica that may hold the block is down or out of sync. */
    boolean isLostOnAllReplicas(DamagedBlocks range) {
        List<NodeId> askedNodes = Stream.concat(Stream.of(context.localNode()), listCurrentPeers().stream())
                .toList();
        return isLost(range) && Placements.coversReplicas(replica.getPlacement(), askedNodes);
    }

    boolean isIdle() {
        return repairs.isEmpty();
    }

    void reconcileState() {
        if (repairs.isEmpty()) {
            return;
        }
        // Damage that has moved to another layer is found again by the next read or scrub.
        repairs.keySet().removeIf(range -> !getStore().containsLayer(range.layerId()));
        List<NodeId> peers = listLivePeers();
        for (Map.Entry<DamagedBlocks, Repair> entry : repairs.entrySet()) {
            Repair repair = entry.getValue();
            if (peers.isEmpty() || context.getTickCount() < repair.nextAttemptTick) {
                continue;
            }
            if (repair.attemptCount++ == MAX_ATTEMPT_COUNT) {
                requestRebuild(repair.cause);
                return;
            }
            repair.nextAttemptTick = context.getTickCount() + RETRY_TICKS;
            peers.forEach(peer -> context.outbox().send(peer, new RepairRequest(replica.getGroupId(), entry.getKey())));
        }
    }

    void answerRequest(NodeId sender, DamagedBlocks range) {
        if (replica.getCopy().getAppliedIndex() == 0) {
            context.outbox().send(sender, new RepairRefusal(replica.getGroupId(), range));
        } else if (getStore().containsLayer(range.layerId())) {
            sendIntactBlocks(sender, range, range.endAddress());
        }
    }

    void receiveBlocks(NodeId sender, RepairBlocks reply) {
        DamagedBlocks range = reply.range();
        var prefix = new DamagedBlocks(range.layerId(), range.startAddress(), reply.endAddress());
        if (repairs.containsKey(range) && getStore().repairBlocks(prefix, reply.blocks())) {
            LOG.info(
                    "group={}: repaired {} from node={}", replica.getPlacement().groupName(), prefix, sender.name());
            lostBlocks.removeRange(prefix);
            continueRepair(range, reply.endAddress());
        }
    }

    void receiveRefusal(NodeId sender, DamagedBlocks range) {
        Repair repair = repairs.get(range);
        if (repair == null) {
            return;
        }
        repair.refusingPeers.add(sender);
        if (repair.refusingPeers.containsAll(listCurrentPeers())
                && lostBlocks.addFirstBlock(range, repair.refusingPeers)) {
            continueRepair(range, range.startAddress() + 1);
        }
    }

    LostBlocks getLostBlocks() {
        return lostBlocks;
    }

    /** A peer may have returned with the block. The rate is limited, because each request makes the peers ask too. */
    private void recheckLostBlocks(DamagedBlocks range, CorruptDataException cause) {
        if (context.getTickCount() >= nextRecheckTick) {
            nextRecheckTick = context.getTickCount() + RECHECK_TICKS;
            repairs.putIfAbsent(range, new Repair(cause));
            reconcileState();
        }
    }

    /** Sends the blocks from the start of {@code range} to {@code endAddress}, or to the first one damaged here. */
    private void sendIntactBlocks(NodeId requester, DamagedBlocks range, long endAddress) {
        try {
            Layers.BlockSlice slice = getStore()
                    .getLayers()
                    .readChanges(
                            Layers.EMPTY, range.layerId(), range.startAddress(), endAddress, MAX_REPLY_BLOCK_COUNT);
            context.outbox()
                    .send(requester, new RepairBlocks(replica.getGroupId(), range, slice.endAddress(), slice.blocks()));
        } catch (CorruptDataException exception) {
            // The store reports the damage to its listener, which starts the repair here.
            DamagedBlocks damaged = exception.getDamagedBlocks();
            if (damaged != null && damaged.startAddress() > range.startAddress()) {
                sendIntactBlocks(requester, range, damaged.startAddress());
            } else if (damaged != null) {
                context.outbox().send(requester, new RepairRefusal(replica.getGroupId(), range));
            }
        }
    }

    private void continueRepair(DamagedBlocks range, long startAddress) {
        Repair repair = Objects.requireNonNull(repairs.remove(range));
        if (startAddress < range.endAddress()) {
            repairs.putIfAbsent(
                    new DamagedBlocks(range.layerId(), startAddress, range.endAddress()), new Repair(repair.cause));
            reconcileState();
        }
    }

    /** Lists the live in-sync peers or, if there is none, all live peers. One that lags may lack the layer. */
    private List<NodeId> listCurrentPeers() {
        List<NodeId> peers = listLivePeers();
        List<NodeId> members =
                peers.stream().filter(replica.getPlacement().inSync()::contains).toList();
        return members.isEmpty() ? peers : members;
    }

    private void requestRebuild(CorruptDataException cause) {
        repairs.clear();
        replica.getCopy().markDamaged(cause);
    }

    private GroupStore getStore() {
        return replica.getCopy().getStore();
    }

    private List<NodeId> listLivePeers() {
        return Placements.listInvolvedNodes(replica.getPlacement()).stream()
                .map(context.detector()::findLiveBoot)
                .filter(Objects::nonNull)
                .filter(node -> !node.equals(context.localNode()))
                .toList();
    }
}
