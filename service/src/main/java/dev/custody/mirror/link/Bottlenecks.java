package dev.custody.mirror.link;

import dev.custody.mirror.link.LinkMessage.ResourceLoad;
import dev.custody.mirror.link.LinkMessage.ResourceStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the resources whose backlog, at the highest rate that they have reached, would take longest and outlast the
 * link's. Their largest flows go first. That keeps a slow resource busy, and raises the peak rate of a fast one, which
 * then ceases to be a bottleneck (journal/link-bottlenecks.md).
 */
final class Bottlenecks {
    static final long UPDATE_INTERVAL_MILLIS = 50;

    /**
     * A resource is assumed to reach one node's share of the link's rate, times this over the backlog's age. So the
     * smallest flows go first, and no assumption remains in a long storm.
     */
    private static final double ASSUMED_RATE_MILLIS = 4_000;

    /** That time grows by this fraction of the link's, since a late start matters less in a long storm. */
    private static final double ASSUMED_RATE_TIME_RATIO = 0.02;

    /** Peak rates are inexact, so a resource within this fraction of the longest time is a bottleneck too. */
    private static final double MIN_TIME_RATIO = 0.8;

    private final Map<String, Long> peakRatesByResource = new HashMap<>();
    private List<ResourceLoad> bottlenecks = List.of();
    private List<String> reservedResources = List.of();
    private long backlogStartMillis;
    private long updateMillis;

    Bottlenecks(long nowMillis) {
        this.updateMillis = nowMillis;
    }

    void updateIfDue(long nowMillis, Stream<ResourceLoad> shardLoads, int nodeCount, long deliveredBytesPerSecond) {
        if (nowMillis - updateMillis < UPDATE_INTERVAL_MILLIS) {
            return;
        }
        if (peakRatesByResource.isEmpty() || nowMillis - updateMillis > ShardAccounts.TIMEOUT_MILLIS) {
            peakRatesByResource.clear();
            backlogStartMillis = nowMillis;
        }
        updateMillis = nowMillis;
        Map<String, ResourceLoad> loadsByResource = new TreeMap<>();
        shardLoads.forEach(load -> loadsByResource.merge(load.resource(), load, ResourceLoad::addLoad));
        ResourceLoad link = loadsByResource.values().stream()
                .filter(load -> ResourceMeter.isShard(load.resource()))
                .reduce(new ResourceLoad("link", 0, 0, 0, false), ResourceLoad::addLoad);
        reservedResources = loadsByResource.values().stream()
                .filter(load -> load.reserved() && !ResourceMeter.isShard(load.resource()))
                .map(ResourceLoad::resource)
                .toList();
        loadsByResource.values().removeIf(load -> load.unsentBytes() == 0);
        peakRatesByResource.keySet().retainAll(loadsByResource.keySet());
        List<ResourceLoad> loads = List.copyOf(loadsByResource.values());
        loads.forEach(load -> peakRatesByResource.merge(load.resource(), load.bytesPerSecond(), Math::max));
        // Deliveries count compressed bytes, and the commits omit the shards whose last flow has ended.
        long linkRate = Math.max(deliveredBytesPerSecond, link.bytesPerSecond());
        bottlenecks = linkRate == 0
                ? List.of()
                : findBottlenecks(
                        // No order of the flows relieves a resource that all of them use.
                        loads.stream()
                                .filter(load -> load.unsentBytes() < link.unsentBytes())
                                .toList(),
                        (double) link.unsentBytes() / linkRate,
                        (double) linkRate / nodeCount);
    }

    /** While {@code isLinkLimited}, the classes' weights alone keep background flows from delaying the others. */
    ResourceStatus describeResources(boolean isLinkLimited) {
        return new ResourceStatus(bottlenecks, isLinkLimited ? List.of() : reservedResources);
    }

    private List<ResourceLoad> findBottlenecks(
            List<ResourceLoad> loads, double linkSeconds, double nodeShareBytesPerSecond) {
        double assumedRate = nodeShareBytesPerSecond
                * (ASSUMED_RATE_MILLIS + ASSUMED_RATE_TIME_RATIO * linkSeconds * 1000)
                / (double) (updateMillis - backlogStartMillis + 1);
        double maxSeconds = loads.stream()
                .mapToDouble(load -> estimateSeconds(load, assumedRate))
                .max()
                .orElse(0);
        double minSeconds = Math.max(linkSeconds, MIN_TIME_RATIO * maxSeconds);
        return loads.stream()
                .filter(load -> estimateSeconds(load, assumedRate) > minSeconds)
                .toList();
    }

    private double estimateSeconds(ResourceLoad load, double assumedBytesPerSecond) {
        return load.unsentBytes()
                / Math.max(assumedBytesPerSecond, (double) peakRatesByResource.getOrDefault(load.resource(), 0L));
    }
}
