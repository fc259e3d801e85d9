package dev.custody.mirror.link;

import dev.custody.mirror.link.LinkMessage.CreditGrant;
import dev.custody.mirror.link.LinkMessage.DemandReport;
import dev.custody.model.NodeId;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * A node's part in scheduling the link. Every node answers the shards that report to it, and {@link CoordinatorChoice}
 * makes all shards choose the same node. A node to which nothing reports does no work.
 */
public final class LinkCoordinator {
    private final EventLoop allocatorLoop;
    private final CreditAllocator allocator;
    private final LongSupplier ceilingBytesPerSecond;

    /** {@code ceilingBytesPerSecond} is called on the shards' loops, and its value may change. */
    public LinkCoordinator(EventLoop allocatorLoop, LongSupplier ceilingBytesPerSecond) {
        this.allocatorLoop = allocatorLoop;
        this.allocator = new CreditAllocator(allocatorLoop);
        this.ceilingBytesPerSecond = ceilingBytesPerSecond;
    }

    /** Serves the reports that arrive on one shard, and returns that shard's scheduler. Call it on {@code shardLoop}. */
    public FlowScheduler attachShard(int shardIndex, EventLoop shardLoop, Network regionNetwork) {
        FlowScheduler scheduler = new FlowScheduler(shardIndex, shardLoop, regionNetwork, ceilingBytesPerSecond);
        regionNetwork.registerHandler(LinkMessage.class, (sender, message) -> {
            switch (message) {
                case CreditGrant grant -> scheduler.handleGrant(sender.name(), grant);
                case DemandReport report -> forwardReport(sender, shardIndex, report, shardLoop, regionNetwork);
            }
        });
        return scheduler;
    }

    private void forwardReport(
            NodeId sender, int shardIndex, DemandReport report, EventLoop shardLoop, Network regionNetwork) {
        long shareBytesPerSecond = computeShare(regionNetwork);
        int nodeCount = regionNetwork.listNodes().size();
        allocatorLoop.execute(() -> allocator.handleReport(
                new CreditAllocator.ShardId(sender, shardIndex),
                report,
                shareBytesPerSecond,
                nodeCount,
                grant -> shardLoop.execute(() -> regionNetwork.send(sender.name(), grant))));
    }

    /** The nodes beyond a partition have their own coordinator, so a minority takes only its proportion of the rate. */
    private long computeShare(Network regionNetwork) {
        List<String> nodeNames = regionNetwork.listNodes();
        long reachableCount = nodeNames.stream().filter(regionNetwork::hasRoute).count();
        long bytesPerSecond = ceilingBytesPerSecond.getAsLong();
        return 2 * reachableCount > nodeNames.size()
                ? bytesPerSecond
                : bytesPerSecond / nodeNames.size() * reachableCount;
    }
}
