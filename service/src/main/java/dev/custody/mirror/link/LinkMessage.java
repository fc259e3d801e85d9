package dev.custody.mirror.link;

import dev.custody.model.Wire;
import dev.custody.transport.Message;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Messages between a shard and its region's link coordinator. Each holds the sender's whole state in cumulative
 * counters, so the next one repairs a loss, and a new coordinator needs nothing from the previous one.
 */
public sealed interface LinkMessage extends Message {
    @Override
    default boolean isRelayable() {
        return true;
    }

    /**
     * A shard's state, with one {@link Demand} for each {@link TrafficClass}. A grant answers it.
     *
     * @param minLatencyMillis of the receipts since the previous report; null if there was none
     * @param minChunkLatencyMillis the same, among the large chunks
     * @param deliveredByteMillis the sum of each delivered chunk's bytes times its latency. It can wrap around
     * @param nodeLimitedRates the positive values of {@link Flow#getNodeLimitedBytesPerSecond}
     * @param controlDelayMillis see {@link FlowScheduler#setControlDelayMillis}
     */
    @Wire(13)
    record DemandReport(
            @Wire(1) long sequence,
            @Wire(2) long inFlightBytes,
            @Wire(3) long deliveredBytes,
            @Wire(4) List<Demand> demands,
            @Wire(5) @Nullable Long minLatencyMillis,
            @Wire(6) List<Long> nodeLimitedRates,
            @Wire(7) List<ResourceLoad> loads,
            @Wire(8) @Nullable Long minChunkLatencyMillis,
            @Wire(9) long deliveredByteMillis,
            @Wire(70) long controlDelayMillis)
            implements LinkMessage {
        public DemandReport {
            demands = copyPerClass(demands);
            nodeLimitedRates = List.copyOf(nodeLimitedRates);
            loads = List.copyOf(loads);
        }
    }

    /**
     * The shard may start chunks of {@code chunkBytes} in a class while it has sent less than the class's limit.
     *
     * @param criticalBytes a flow with this much left would finish after the link has sent all else, so it goes first
     */
    @Wire(14)
    record CreditGrant(
            @Wire(1) List<Long> limitBytes,
            @Wire(2) int chunkBytes,
            @Wire(3) long criticalBytes,
            @Wire(4) LinkStatus status,
            @Wire(5) ResourceStatus resources)
            implements LinkMessage {
        public CreditGrant {
            limitBytes = copyPerClass(limitBytes);
        }
    }

    /**
     * A shard's demand in one class.
     *
     * @param unsentBytes the sum over all the class's flows
     * @param weight the sum over the flows that can send
     * @param requests the credit that the shard could use next, in its own send order
     */
    record Demand(
            @Wire(1) long sentBytes,
            @Wire(2) long unsentBytes,
            @Wire(3) double weight,
            @Wire(4) List<CreditRequest> requests) {
        public Demand {
            requests = List.copyOf(requests);
        }
    }

    /** Asks for {@code byteCount} on behalf of one flow. Within a rank, the lowest {@code sortKey} goes first. */
    record CreditRequest(
            @Wire(1) int rank,
            @Wire(2) long sortKey,
            @Wire(3) long byteCount) {
        static final Comparator<CreditRequest> ORDER =
                Comparator.comparingInt(CreditRequest::rank).thenComparingLong(CreditRequest::sortKey);
    }

    /**
     * The unprotected flows that use one {@linkplain ResourceMeter resource}, and the rate of their commits.
     *
     * @param reserved whether a flow that background flows must not slow is using the resource
     */
    record ResourceLoad(
            @Wire(1) String resource,
            @Wire(2) long unsentBytes,
            @Wire(3) long largestFlowBytes,
            @Wire(4) long bytesPerSecond,
            @Wire(5) boolean reserved) {
        ResourceLoad addLoad(ResourceLoad other) {
            return new ResourceLoad(
                    resource,
                    unsentBytes + other.unsentBytes,
                    Math.max(largestFlowBytes, other.largestFlowBytes),
                    bytesPerSecond + other.bytesPerSecond,
                    reserved || other.reserved);
        }
    }

    /**
     * The coordinator's conclusions from the loads of all shards.
     *
     * @param bottlenecks the resources whose largest flows go first
     * @param reservedResources those that background flows must not use, because they may be limiting unprotected flows
     */
    record ResourceStatus(
            @Wire(1) List<ResourceLoad> bottlenecks,
            @Wire(2) List<String> reservedResources) {
        public ResourceStatus {
            bottlenecks = List.copyOf(bottlenecks);
            reservedResources = List.copyOf(reservedResources);
        }
    }

    private static <T> List<T> copyPerClass(List<T> values) {
        if (values.size() != TrafficClass.ALL.size()) {
            throw new IllegalArgumentException(
                    "a list has size=%d, expected %d".formatted(values.size(), TrafficClass.ALL.size()));
        }
        return List.copyOf(values);
    }
}
