package dev.custody.mirror.link;

import static java.util.Objects.requireNonNull;

import dev.custody.mirror.link.LinkMessage.ResourceLoad;
import dev.custody.runtime.flow.RateEstimator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Measures the backlog and the rate of one shard's unprotected flows on each resource that they use. A flow's resources
 * are its shard, its node, and each of its replicas in the peer region.
 */
final class ResourceMeter {
    private static final long RATE_INTERVAL_MILLIS = 500;

    /** Most deltas of protected groups end sooner. There is always one, so background flows cannot wait for them all. */
    private static final long PROTECTED_RESERVATION_DELAY_MILLIS = 1_000;

    /** A flow without a commit for this long is stalled or queued, and reserves nothing. */
    private static final long RESERVATION_TIMEOUT_MILLIS = 2_000;

    private static final double CREDIT_WAIT_SMOOTHING_MILLIS = 2_000;

    /** A flow that has had the link to itself for about 3 s falls below this. */
    private static final double MAX_NODE_LIMITED_WAIT_RATIO = 0.25;

    private static final class Registration {
        private final List<String> resources;
        private final long startMillis;
        private long progressMillis;
        private long sampleMillis;

        /** The smoothed fraction of the time for which the flow has waited for link credit. */
        private double creditWaitRatio = 1;

        Registration(List<String> resources, long startMillis) {
            this.resources = resources;
            this.startMillis = startMillis;
            this.progressMillis = startMillis;
            this.sampleMillis = startMillis;
        }

        void recordCreditWait(boolean isWaiting, long nowMillis) {
            double weight = Math.min(1, (nowMillis - sampleMillis) / CREDIT_WAIT_SMOOTHING_MILLIS);
            creditWaitRatio += weight * ((isWaiting ? 1 : 0) - creditWaitRatio);
            sampleMillis = nowMillis;
        }
    }

    private final List<String> localResources;
    private final Map<Flow, Registration> registrations = new HashMap<>();
    private final Map<String, RateEstimator> commitsByResource = new HashMap<>();
    private List<ResourceLoad> loads = List.of();
    private long nextUpdateMillis = Long.MIN_VALUE;

    ResourceMeter(String nodeName, int shardIndex) {
        this.localResources = List.of("node/" + nodeName, "shard/" + nodeName + "/" + shardIndex);
    }

    void addFlow(Flow flow, long nowMillis) {
        registrations.put(flow, new Registration(new ArrayList<>(localResources), nowMillis));
    }

    void addPeerNodes(Flow flow, List<String> nodeNames) {
        nodeNames.forEach(
                nodeName -> requireNonNull(registrations.get(flow)).resources.add("peer/" + nodeName));
    }

    /** Returns an empty list for a flow that has been removed. */
    List<String> listResources(Flow flow) {
        Registration registration = registrations.get(flow);
        return registration == null ? List.of() : registration.resources;
    }

    void removeFlow(Flow flow) {
        registrations.remove(flow);
    }

    boolean isNodeLimited(Flow flow) {
        Registration registration = registrations.get(flow);
        return registration != null && registration.creditWaitRatio < MAX_NODE_LIMITED_WAIT_RATIO;
    }

    void recordCommit(Flow flow, long nowMillis, long byteCount) {
        Registration registration = registrations.get(flow);
        if (registration == null || byteCount == 0) {
            return;
        }
        registration.progressMillis = nowMillis;
        if (TrafficClass.UNPROTECTED.includes(flow.getPrecedence())) {
            for (String resource : listResources(flow)) {
                commitsByResource
                        .computeIfAbsent(resource, _ -> new RateEstimator(RATE_INTERVAL_MILLIS))
                        .addBytes(nowMillis, byteCount);
            }
        }
    }

    /** Recomputes the loads at most once per {@link Bottlenecks#UPDATE_INTERVAL_MILLIS}, unless {@code flows} is empty. */
    List<ResourceLoad> listLoads(Collection<Flow> flows, long nowMillis) {
        if (nowMillis >= nextUpdateMillis || flows.isEmpty()) {
            nextUpdateMillis = nowMillis + Bottlenecks.UPDATE_INTERVAL_MILLIS;
            loads = flows.isEmpty() ? List.of() : computeLoads(flows, nowMillis);
        }
        return loads;
    }

    private List<ResourceLoad> computeLoads(Collection<Flow> flows, long nowMillis) {
        Map<String, ResourceLoad> loadsByResource = new TreeMap<>();
        commitsByResource.values().removeIf(commits -> commits.getBytes(nowMillis) == 0);
        commitsByResource.forEach((resource, commits) -> loadsByResource.put(
                resource, new ResourceLoad(resource, 0, 0, commits.getBytesPerSecond(nowMillis), false)));
        for (Flow flow : flows) {
            requireNonNull(registrations.get(flow))
                    .recordCreditWait(flow.getSendableBytes() > 0 && flow.isReady(), nowMillis);
            long unsentBytes = TrafficClass.UNPROTECTED.includes(flow.getPrecedence()) ? flow.getUnsentBytes() : 0;
            boolean reserves = reservesResources(flow, nowMillis);
            if (unsentBytes > 0 || reserves) {
                for (String resource : listResources(flow)) {
                    loadsByResource.merge(
                            resource,
                            new ResourceLoad(resource, unsentBytes, unsentBytes, 0, reserves),
                            ResourceLoad::addLoad);
                }
            }
        }
        return List.copyOf(loadsByResource.values());
    }

    private boolean reservesResources(Flow flow, long nowMillis) {
        Registration registration = requireNonNull(registrations.get(flow));
        boolean isEligible = switch (flow.getPrecedence().trafficClass()) {
            case PROTECTED -> nowMillis - registration.startMillis >= PROTECTED_RESERVATION_DELAY_MILLIS;
            case UNPROTECTED, AGING -> true;
            case BACKGROUND -> false;
        };
        return isEligible
                && flow.getUnsentBytes() > 0
                && nowMillis - registration.progressMillis < RESERVATION_TIMEOUT_MILLIS;
    }

    /** Every flow uses exactly one shard, so the loads of all shards add up to that of the link. */
    static boolean isShard(String resource) {
        return resource.startsWith("shard/");
    }
}
