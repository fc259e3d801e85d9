package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.RepairBlocks;
import dev.custody.replication.ReplicationMessage.RepairRequest;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.GroupStore;
import dev.custody.storage.Layers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces damaged blocks with those of another replica, and has the whole replica rebuilt if that fails. Any replica in
 * any role may supply them, because the store accepts only blocks that match its recorded checksums.
 */
final class BlockRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(BlockRepairer.class);
    private static final int MAX_RANGE_COUNT = 64;
    private static final int MAX_REPLY_BLOCK_COUNT = 256;
    private static final int RETRY_TICKS = 2;
    private static final int MAX_ATTEMPT_COUNT = 8;

    private static final class Repair {
        final CorruptDataException cause;
        long nextAttemptTick;
        int attemptCount;

        Repair(CorruptDataException cause) {
            this.cause = cause;
        }
    }

    private final ReplicationContext context;
    private final Replica replica;
    private final Map<DamagedBlocks, Repair> repairs = new LinkedHashMap<>();

    BlockRepairer(ReplicationContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
    }

    /** Returns whether the blocks are being fetched. Otherwise the replica needs a rebuild or has no live peer. */
    boolean startRepair(CorruptDataException cause) {
        DamagedBlocks range = cause.getDamagedBlocks();
        if (range == null || replica.getCopy().isDamaged() || repairs.size() >= MAX_RANGE_COUNT) {
            requestRebuild(cause);
            return false;
        }
        repairs.putIfAbsent(range, new Repair(cause));
        reconcileState();
        return !repairs.isEmpty() && !listLivePeers().isEmpty();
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
        if (!getStore().containsLayer(range.layerId())) {
            return;
        }
        try {
            Layers.BlockSlice slice = getStore()
                    .getLayers()
                    .readChanges(
                            Layers.EMPTY,
                            range.layerId(),
                            range.startAddress(),
                            range.endAddress(),
                            MAX_REPLY_BLOCK_COUNT);
            context.outbox()
                    .send(sender, new RepairBlocks(replica.getGroupId(), range, slice.endAddress(), slice.blocks()));
        } catch (CorruptDataException exception) {
            startRepair(exception);
        }
    }

    void receiveBlocks(NodeId sender, RepairBlocks reply) {
        DamagedBlocks range = reply.range();
        Repair repair = repairs.get(range);
        var prefix = new DamagedBlocks(range.layerId(), range.startAddress(), reply.endAddress());
        if (repair == null || !getStore().repairBlocks(prefix, reply.blocks())) {
            return;
        }
        LOG.info("group={}: repaired {} from node={}", replica.getPlacement().groupName(), prefix, sender.name());
        repairs.remove(range);
        if (reply.endAddress() < range.endAddress()) {
            repairs.put(
                    new DamagedBlocks(range.layerId(), reply.endAddress(), range.endAddress()),
                    new Repair(repair.cause));
            reconcileState();
        }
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
