package dev.custody.mirror.link;

import dev.custody.mirror.link.LinkMessage.CreditGrant;
import dev.custody.mirror.link.LinkMessage.ResourceLoad;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Applies the coordinator's last grant to one shard's flows: which of them go first, and which must wait. */
final class FlowOrder {
    /** A bottleneck's largest flow may be limited elsewhere, so those down to this fraction of its size go first too. */
    private static final double MIN_SIZE_RATIO = 0.5;

    private final ResourceMeter meter;
    private long criticalBytes = Long.MAX_VALUE;
    private List<ResourceLoad> bottlenecks = List.of();
    private Set<String> reservedResources = Set.of();

    FlowOrder(ResourceMeter meter) {
        this.meter = meter;
    }

    void applyGrant(CreditGrant grant) {
        criticalBytes = grant.criticalBytes();
        bottlenecks = grant.resources().bottlenecks();
        reservedResources = Set.copyOf(grant.resources().reservedResources());
    }

    /** Returns whether {@code flow} is on the {@link CriticalPath}, or among the largest on one of the {@link Bottlenecks}. */
    private boolean isCritical(Flow flow) {
        if (flow.getPrecedence().trafficClass() == TrafficClass.BACKGROUND) {
            return false;
        }
        long unsentBytes = flow.getUnsentBytes();
        for (ResourceLoad bottleneck : bottlenecks) {
            if (unsentBytes >= MIN_SIZE_RATIO * bottleneck.largestFlowBytes()
                    && meter.listResources(flow).contains(bottleneck.resource())) {
                return true;
            }
        }
        return unsentBytes >= criticalBytes;
    }

    long computeSortKey(Flow flow) {
        return CriticalPath.computeSortKey(flow.getUnsentBytes(), isCritical(flow));
    }

    boolean isSuspended(Flow flow) {
        return flow.getPrecedence().trafficClass() == TrafficClass.BACKGROUND
                && !Collections.disjoint(reservedResources, meter.listResources(flow));
    }
}
