package dev.custody.mirror.link;

import dev.custody.mirror.link.LinkMessage.CreditGrant;
import dev.custody.mirror.link.LinkMessage.CreditRequest;
import dev.custody.mirror.link.LinkMessage.Demand;
import dev.custody.runtime.flow.RateEstimator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One shard's credit in one traffic class, and the order in which its flows spend it. */
final class ClassQueue {
    /** A shard holds credit for about this much of its own sending, which covers the wait for the next grant. */
    private static final long CREDIT_MILLIS = 100;

    private static final long MIN_CREDIT_BYTES = 2 << 20;
    private static final int MAX_REQUEST_COUNT = 32;

    private final TrafficClass trafficClass;
    private final Collection<Flow> flows;
    private final FairSelector<Flow> selector = new FairSelector<>();
    private final RateEstimator recentSends = new RateEstimator(CREDIT_MILLIS);
    private final Comparator<Flow> flowOrder =
            Comparator.<Flow>comparingInt(flow -> flow.getPrecedence().rank()).thenComparingLong(this::getSortKey);
    private final FlowOrder order;
    private long sentBytes;
    private long limitBytes;

    /** {@code flows} is a view of all the shard's flows, whose classes change while they run. */
    ClassQueue(TrafficClass trafficClass, Collection<Flow> flows, FlowOrder order) {
        this.order = order;
        this.trafficClass = trafficClass;
        this.flows = flows;
    }

    TrafficClass getTrafficClass() {
        return trafficClass;
    }

    void applyGrant(CreditGrant grant) {
        limitBytes = grant.limitBytes().get(trafficClass.getIndex());
    }

    void adjustCharge(long byteCount) {
        sentBytes += byteCount;
    }

    void removeFlow(Flow flow) {
        selector.removeCandidate(flow);
    }

    boolean canSend() {
        return sentBytes < limitBytes && flows.stream().anyMatch(this::isReady);
    }

    /** Starts the next flow's chunk, and returns the bytes charged. */
    int startChunk(long nowMillis, int maxBytes) {
        Flow flow = findNextFlow();
        if (flow == null) {
            return 0;
        }
        int byteCount = flow.startChunk(trafficClass, maxBytes);
        sentBytes += byteCount;
        recentSends.addBytes(nowMillis, byteCount);
        selector.recordService(flow, byteCount, flow.getPrecedence().weight());
        return byteCount;
    }

    Demand describeDemand(long nowMillis) {
        List<Flow> waitingFlows = flows.stream().filter(this::hasDemand).toList();
        long maxCreditBytes = MIN_CREDIT_BYTES + recentSends.getBytes(nowMillis);
        long unsentBytes = flows.stream()
                .filter(flow -> trafficClass.includes(flow.getPrecedence()))
                .mapToLong(Flow::getUnsentBytes)
                .sum();
        double weight = waitingFlows.stream()
                .mapToDouble(flow -> flow.getPrecedence().weight())
                .sum();
        if (trafficClass.isOrdered() || waitingFlows.isEmpty()) {
            return new Demand(sentBytes, unsentBytes, weight, listOrderedRequests(waitingFlows, maxCreditBytes));
        }
        long sendableBytes =
                waitingFlows.stream().mapToLong(Flow::getSendableBytes).sum();
        return new Demand(
                sentBytes,
                unsentBytes,
                weight,
                List.of(new CreditRequest(0, 0, Math.min(sendableBytes, maxCreditBytes))));
    }

    private List<CreditRequest> listOrderedRequests(List<Flow> waitingFlows, long maxCreditBytes) {
        List<CreditRequest> requests = new ArrayList<>();
        long remainingBytes = maxCreditBytes;
        for (Flow flow : waitingFlows.stream().sorted(flowOrder).toList()) {
            if (remainingBytes == 0 || requests.size() == MAX_REQUEST_COUNT) {
                break;
            }
            long byteCount = Math.min(flow.getSendableBytes(), remainingBytes);
            requests.add(new CreditRequest(flow.getPrecedence().rank(), getSortKey(flow), byteCount));
            remainingBytes -= byteCount;
        }
        return requests;
    }

    private @Nullable Flow findNextFlow() {
        return trafficClass.isOrdered()
                ? flows.stream().filter(this::isReady).min(flowOrder).orElse(null)
                : selector.selectNext(flows, this::isReady);
    }

    private long getSortKey(Flow flow) {
        return order.computeSortKey(flow);
    }

    private boolean hasDemand(Flow flow) {
        return trafficClass.includes(flow.getPrecedence()) && !order.isSuspended(flow) && flow.getSendableBytes() > 0;
    }

    private boolean isReady(Flow flow) {
        return hasDemand(flow) && flow.isReady();
    }
}
