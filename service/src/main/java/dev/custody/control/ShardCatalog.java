package dev.custody.control;

import dev.custody.model.Names;
import dev.custody.model.Placement;
import dev.custody.model.Shards;
import dev.custody.replication.Catalog;
import dev.custody.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/** One shard's {@link Catalog}. Proposals are pipelined one by one, so a conflict of one does not fail the others. */
final class ShardCatalog implements Catalog {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    /**
     * A session's reads queue behind its writes. Without a window, a node that proposes thousands of changes would learn
     * of a new term only after all of them.
     */
    private static final int MAX_IN_FLIGHT_PROPOSAL_COUNT = 32;

    private final int shardIndex;
    private final EventLoop loop;
    private final CuratorFramework curator;
    private final RegionCaches caches;
    private final GroupCreator groupCreator;
    private final RecoveryFence fence;
    private final StopOrder stopOrder;
    private final FailingDisks failingDisks;
    private final Map<UUID, Placement> placements = new LinkedHashMap<>();
    /** Of all shards. The cache's thread writes it. */
    private final Set<String> placedNames = ConcurrentHashMap.newKeySet();

    private final List<Consumer<Placement>> listeners = new ArrayList<>();

    /** The version of each group's undecided proposal. A second proposal for that version would add nothing. */
    private final Map<UUID, Integer> proposedVersions = new HashMap<>();

    private final Queue<Placement> queuedProposals = new ArrayDeque<>();

    /** Includes the proposals that wait to be sent again. */
    private int inFlightProposalCount;

    ShardCatalog(
            int shardIndex,
            EventLoop loop,
            CuratorFramework curator,
            RegionCaches caches,
            GroupCreator groupCreator,
            RecoveryFence fence,
            StopOrder stopOrder,
            FailingDisks failingDisks) {
        this.shardIndex = shardIndex;
        this.loop = loop;
        this.curator = curator;
        this.caches = caches;
        this.groupCreator = groupCreator;
        this.fence = fence;
        this.stopOrder = stopOrder;
        this.failingDisks = failingDisks;
    }

    /** Tasks that are queued on the loop after this call see all the placements that {@code cache} holds now. */
    void followCache(ZnodeCache<Placement> cache) {
        cache.addListener((groupName, placement) -> {
            if (placement != null) {
                placedNames.add(groupName);
                if (RecoveryFence.isUnfencedChange(
                        placement, cache.getModificationZxid(Znodes.getGroupPath(groupName)))) {
                    return;
                }
            }
            if (Shards.getShardIndex(Names.deriveGroupId(groupName)) == shardIndex) {
                loop.execute(() -> acceptPlacement(groupName, placement));
            }
        });
    }

    @Override
    public @Nullable Placement findPlacement(UUID groupId) {
        return placements.get(groupId);
    }

    @Override
    public Collection<Placement> listPlacements() {
        return Collections.unmodifiableCollection(placements.values());
    }

    @Override
    public void synchronizeView(Consumer<Boolean> callback) {
        var _ = caches.placements()
                .synchronizeValues()
                .whenComplete((_, failure) -> loop.execute(() -> callback.accept(failure == null)));
    }

    @Override
    public int getFeatureLevel() {
        return caches.getRegionState().featureLevel();
    }

    @Override
    public Collection<String> listStorageNodes() {
        return caches.listStorageNodes();
    }

    @Override
    public boolean isNodeListConfirmed(long generation) {
        return fence.getNodeList().isConfirmed(generation);
    }

    @Override
    public List<String> listFailingNodes() {
        return failingDisks.listFailingNodes();
    }

    @Override
    public void reportFailingDisk(boolean isFailing) {
        failingDisks.recordReport(shardIndex, isFailing);
    }

    @Override
    public boolean isConnected() {
        return curator.getZookeeperClient().isConnected();
    }

    @Override
    public boolean isPlaced(String groupName) {
        return placedNames.contains(groupName);
    }

    @Override
    public void predictPlacement(String groupName, Consumer<Prediction> callback) {
        var _ = groupCreator
                .predictPlacement(groupName)
                .exceptionally(_ -> new Prediction(List.of(), List.of()))
                .thenAccept(prediction -> loop.execute(() -> callback.accept(prediction)));
    }

    @Override
    public void addListener(Consumer<Placement> listener) {
        listeners.add(listener);
        placements.values().forEach(listener);
    }

    @Override
    public void proposePlacement(Placement proposal) {
        Integer proposedVersion = proposedVersions.get(proposal.groupId());
        if (proposedVersion == null || proposedVersion < proposal.version()) {
            proposedVersions.put(proposal.groupId(), proposal.version());
            queuedProposals.add(proposal);
            sendQueuedProposals();
        }
    }

    @Override
    public void requestPlacement(String groupName) {
        groupCreator.requestGroup(groupName);
    }

    private void acceptPlacement(String groupName, @Nullable Placement placement) {
        Placement previous = placements.get(Names.deriveGroupId(groupName));
        if (placement == null || (previous != null && placement.version() <= previous.version())) {
            // Only a forced recovery loses commits. Replication relies on monotonic versions within one process.
            throw new IllegalStateException("the placement of group=%s went back from %s to %s; restart this node"
                    .formatted(groupName, previous, placement));
        }
        placements.put(placement.groupId(), placement);
        List.copyOf(listeners).forEach(listener -> listener.accept(placement));
    }

    private void sendQueuedProposals() {
        while (inFlightProposalCount < MAX_IN_FLIGHT_PROPOSAL_COUNT && !queuedProposals.isEmpty()) {
            inFlightProposalCount++;
            sendProposal(queuedProposals.remove());
        }
    }

    private void sendProposal(Placement proposal) {
        ZooKeeper handle = StoreClient.findConnectedHandle(curator);
        Long generation = fence.findConfirmedGeneration();
        // While the region stops, a node that exits first must stay in the in-sync sets.
        if (handle == null || generation == null || stopOrder.isReceived()) {
            scheduleResend(proposal);
            return;
        } else if (proposal.recovery().generation() < generation) {
            // The fence supersedes this version. The task keeps a long queue of such proposals from recursing.
            loop.execute(() -> handleResult(proposal, Code.BADVERSION));
            return;
        }
        handle.setData(
                Znodes.getGroupPath(proposal.groupName()),
                Znodes.CBOR.encode(proposal),
                proposal.version(),
                (code, _, _, _) -> loop.execute(() -> handleResult(proposal, Code.get(code))),
                null);
    }

    private void handleResult(Placement proposal, Code code) {
        if (code == Code.OK || code == Code.BADVERSION || code == Code.NONODE) {
            proposedVersions.remove(proposal.groupId(), proposal.version());
            inFlightProposalCount--;
            sendQueuedProposals();
        } else {
            scheduleResend(proposal);
        }
    }

    private void scheduleResend(Placement proposal) {
        loop.schedule(RETRY_INTERVAL, () -> sendProposal(proposal));
    }
}
