package dev.custody.mirror.link;

import dev.custody.mirror.link.LinkMessage.CreditGrant;
import dev.custody.mirror.link.LinkMessage.DemandReport;
import dev.custody.mirror.link.LinkMessage.ResourceStatus;
import dev.custody.model.NodeId;
import dev.custody.runtime.EventLoop;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Divides the region's sending direction among the shards that report to this node. It grants bytes rather than rates: a
 * shard that cannot keep up stops asking, and the link goes to the next in order instead of idling.
 */
final class CreditAllocator {
    /** Bounds the coordinator's work however many shards report. */
    private static final long ROUND_INTERVAL_MILLIS = 4;

    private static final long SATURATION_MILLIS = 500;

    /** Long, because background flows send a burst from every shard each time that this expires too early. */
    private static final long NODE_LIMITED_MILLIS = 5_000;

    record ShardId(NodeId node, int shardIndex) {}

    private final EventLoop loop;
    private final LinkCapacity capacity;
    private final Map<ShardId, ShardAccounts> shards = new LinkedHashMap<>();
    private final FairSelector<TrafficClass> classSelector = new FairSelector<>();
    private final Map<TrafficClass, FairSelector<ShardAccounts>> shardSelectors = new EnumMap<>(TrafficClass.class);
    private final CriticalPath criticalPath = new CriticalPath();
    private final Bottlenecks bottlenecks;
    private int nodeCount = 1;

    /** Until then the flows of groups count as limited by their nodes, since all their requests were granted. */
    private long nodeLimitedUntilMillis;

    private long nextRoundMillis;
    private long saturatedUntilMillis;
    private boolean isRoundScheduled;

    CreditAllocator(EventLoop loop) {
        this.loop = loop;
        this.nextRoundMillis = loop.getMonotonicMillis();
        this.saturatedUntilMillis = nextRoundMillis;
        this.nodeLimitedUntilMillis = nextRoundMillis;
        this.bottlenecks = new Bottlenecks(nextRoundMillis);
        this.capacity = new LinkCapacity(nextRoundMillis);
    }

    void handleReport(
            ShardId shardId,
            DemandReport report,
            long ceilingBytesPerSecond,
            int nodeCount,
            Consumer<CreditGrant> grantSender) {
        capacity.setCeiling(ceilingBytesPerSecond);
        capacity.setNodeCount(nodeCount);
        this.nodeCount = nodeCount;
        shards.computeIfAbsent(shardId, _ -> new ShardAccounts(report, grantSender))
                .applyReport(report, loop.getMonotonicMillis(), capacity);
        scheduleRound();
    }

    private void scheduleRound() {
        if (!isRoundScheduled) {
            isRoundScheduled = true;
            loop.schedule(Duration.ofMillis(Math.max(0, nextRoundMillis - loop.getMonotonicMillis())), this::runRound);
        }
    }

    private void runRound() {
        long nowMillis = loop.getMonotonicMillis();
        isRoundScheduled = false;
        removeExpiredShards(nowMillis);
        criticalPath.recordRates(
                shards.values().stream()
                        .flatMap(shard -> shard.getNodeLimitedRates().stream())
                        .toList(),
                nowMillis - nextRoundMillis + ROUND_INTERVAL_MILLIS);
        nextRoundMillis = nowMillis + ROUND_INTERVAL_MILLIS;
        capacity.advanceTime(nowMillis);
        capacity.recordInFlightBytes(shards.values().stream()
                .mapToLong(ShardAccounts::getInFlightBytes)
                .sum());
        if (!grantRequests()) {
            saturatedUntilMillis = nowMillis + SATURATION_MILLIS;
            scheduleRound();
        }
        LinkStatus status = capacity.describeLink(nowMillis < saturatedUntilMillis);
        long criticalBytes = CriticalPath.computeCriticalBytes(
                countBacklogBytes(), criticalPath.estimateParallelFlowCount(status.deliveredBytesPerSecond()));
        ResourceStatus resources = updateResources(nowMillis, status);
        shards.values()
                .forEach(shard -> shard.sendGrantIfDue(capacity.getChunkBytes(), criticalBytes, status, resources));
    }

    private ResourceStatus updateResources(long nowMillis, LinkStatus status) {
        if (!hasRequest(TrafficClass.PROTECTED) && !hasRequest(TrafficClass.UNPROTECTED)) {
            nodeLimitedUntilMillis = nowMillis + NODE_LIMITED_MILLIS;
        }
        bottlenecks.updateIfDue(
                nowMillis,
                shards.values().stream().flatMap(shard -> shard.getLoads().stream()),
                nodeCount,
                status.deliveredBytesPerSecond());
        return bottlenecks.describeResources(nowMillis >= nodeLimitedUntilMillis);
    }

    private long countBacklogBytes() {
        return shards.values().stream()
                .mapToLong(shard -> shard.getAccount(TrafficClass.UNPROTECTED).getUnsentBytes())
                .sum();
    }

    private void removeExpiredShards(long nowMillis) {
        shards.values().removeIf(shard -> {
            boolean hasExpired = shard.hasExpired(nowMillis);
            if (hasExpired) {
                shardSelectors.values().forEach(selector -> selector.removeCandidate(shard));
            }
            return hasExpired;
        });
    }

    /** Grants one chunk at a time while the link has room. Returns whether every request was granted. */
    private boolean grantRequests() {
        long outstandingBytes = shards.values().stream()
                .mapToLong(ShardAccounts::getOutstandingBytes)
                .sum();
        List<GrantQueue> queues = TrafficClass.ALL.stream()
                .map(trafficClass -> new GrantQueue(
                        trafficClass,
                        shardSelectors.computeIfAbsent(trafficClass, _ -> new FairSelector<>()),
                        shards.values()))
                .toList();
        while (true) {
            TrafficClass trafficClass = classSelector.selectNext(
                    TrafficClass.ALL,
                    candidate -> queues.get(candidate.getIndex()).hasRequest());
            if (trafficClass == null || !capacity.hasRoom(outstandingBytes)) {
                return trafficClass == null;
            }
            long byteCount = queues.get(trafficClass.getIndex()).grantChunk(capacity.getChunkBytes());
            capacity.chargeTokens(byteCount);
            classSelector.recordService(trafficClass, byteCount, trafficClass.getWeight());
            outstandingBytes += byteCount;
        }
    }

    private boolean hasRequest(TrafficClass trafficClass) {
        return shards.values().stream()
                .anyMatch(shard -> shard.getAccount(trafficClass).findNextRequest() != null);
    }
}
