package dev.custody.mirror.link;

import dev.custody.mirror.link.LinkMessage.CreditGrant;
import dev.custody.mirror.link.LinkMessage.DemandReport;
import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reports one shard's demand to the link coordinator, and spends the credit that it grants. Idle without flows. */
public final class FlowScheduler {
    /** The control delay while no node of the peer region is reachable. */
    public static final long UNREACHABLE_MILLIS = Long.MAX_VALUE;

    private static final long MIN_REPORT_INTERVAL_MILLIS = 10;

    /** Repairs a lost message, and reveals a lost coordinator. */
    private static final Duration MAX_REPORT_INTERVAL = Duration.ofMillis(250);

    private final EventLoop loop;
    private final Network regionNetwork;
    private final CoordinatorChoice coordinator;
    private final Set<Flow> flows = new LinkedHashSet<>();
    private final List<ClassQueue> queues;
    private final FairSelector<ClassQueue> queueSelector = new FairSelector<>();
    private final CoalescedTask sendTask;
    private final LongSupplier ceilingBytesPerSecond;
    private final ResourceMeter meter;
    private final FlowOrder order;
    private LinkStatus status;
    private int chunkBytes = LinkCapacity.MIN_CHUNK_BYTES;
    private long deliveredBytes;
    private long deliveredByteMillis;
    private long controlDelayMillis;
    private @Nullable Long minLatencyMillis;
    private @Nullable Long minChunkLatencyMillis;
    private long reportSequence;
    private long nextReportMillis;
    private boolean isReportScheduled;
    private boolean isRefreshScheduled;

    FlowScheduler(int shardIndex, EventLoop loop, Network regionNetwork, LongSupplier ceilingBytesPerSecond) {
        this.loop = loop;
        this.regionNetwork = regionNetwork;
        this.coordinator = new CoordinatorChoice(regionNetwork);
        this.meter = new ResourceMeter(regionNetwork.getLocalNode().name(), shardIndex);
        this.order = new FlowOrder(meter);
        this.queues = TrafficClass.ALL.stream()
                .map(trafficClass -> new ClassQueue(trafficClass, flows, order))
                .toList();
        this.sendTask = new CoalescedTask(loop, this::startChunk);
        this.ceilingBytesPerSecond = ceilingBytesPerSecond;
        this.status = new LinkStatus(0, false, LinkDelay.MAX_WINDOW_MILLIS, Long.MAX_VALUE, 0, false);
        this.nextReportMillis = loop.getMonotonicMillis();
    }

    /** Returns what the coordinator said last, which is current while this shard has flows. */
    public LinkStatus getLinkStatus() {
        return status;
    }

    /** Returns the most that the whole region may send. */
    public long getCeilingBytesPerSecond() {
        return ceilingBytesPerSecond.getAsLong();
    }

    public boolean hasFlows() {
        return !flows.isEmpty();
    }

    /** Sets the round trip of control messages to the fastest node of the peer region, or 0 if it is not being measured. */
    public void setControlDelayMillis(long delayMillis) {
        controlDelayMillis = delayMillis;
    }

    public void addFlow(Flow flow) {
        flows.add(flow);
        meter.addFlow(flow, loop.getMonotonicMillis());
        handleFlowChange();
    }

    /** Names the nodes of the peer region that store the data of {@code flow}, which must have been added. */
    public void addPeerNodes(Flow flow, List<String> nodeNames) {
        meter.addPeerNodes(flow, nodeNames);
    }

    public void removeFlow(Flow flow) {
        flows.remove(flow);
        meter.removeFlow(flow);
        queues.forEach(queue -> queue.removeFlow(flow));
        handleFlowChange();
    }

    /** Adds {@code byteCount}, which may be negative, to what {@link Flow#startChunk} returned. */
    public void adjustCharge(TrafficClass trafficClass, long byteCount) {
        queues.get(trafficClass.getIndex()).adjustCharge(byteCount);
        handleFlowChange();
    }

    public void recordDelivery(long byteCount, long latencyMillis) {
        minLatencyMillis = minLatencyMillis == null ? latencyMillis : Math.min(minLatencyMillis, latencyMillis);
        if (byteCount >= ChunkLatency.MIN_SAMPLE_BYTES) {
            minChunkLatencyMillis =
                    minChunkLatencyMillis == null ? latencyMillis : Math.min(minChunkLatencyMillis, latencyMillis);
        }
        deliveredBytes += byteCount;
        deliveredByteMillis += byteCount * latencyMillis;
        handleFlowChange();
    }

    /** Records that the peer region has committed {@code byteCount} uncompressed bytes of {@code flow}. */
    public void recordCommit(Flow flow, long byteCount) {
        meter.recordCommit(flow, loop.getMonotonicMillis(), byteCount);
    }

    /** Returns whether {@code flow} has rarely waited for link credit in the last seconds, so that its rate is its nodes'. */
    public boolean isNodeLimited(Flow flow) {
        return meter.isNodeLimited(flow);
    }

    public void handleFlowChange() {
        sendTask.scheduleRun();
        if (!isReportScheduled) {
            isReportScheduled = true;
            loop.schedule(
                    Duration.ofMillis(Math.max(0, nextReportMillis - loop.getMonotonicMillis())), this::sendReport);
        }
    }

    void handleGrant(String senderName, CreditGrant grant) {
        if (coordinator.acceptAnswer(senderName)) {
            queues.forEach(queue -> queue.applyGrant(grant));
            order.applyGrant(grant);
            chunkBytes = grant.chunkBytes();
            status = grant.status();
            sendTask.scheduleRun();
        }
    }

    /** Starts one chunk per task, so that disk requests on this loop wait for one chunk at most. */
    private void startChunk() {
        ClassQueue queue = queueSelector.selectNext(queues, ClassQueue::canSend);
        if (queue != null) {
            int byteCount = queue.startChunk(loop.getMonotonicMillis(), chunkBytes);
            queueSelector.recordService(
                    queue, byteCount, queue.getTrafficClass().getWeight());
            handleFlowChange();
        }
    }

    private void sendReport() {
        long nowMillis = loop.getMonotonicMillis();
        isReportScheduled = false;
        nextReportMillis = nowMillis + MIN_REPORT_INTERVAL_MILLIS;
        DemandReport report = new DemandReport(
                ++reportSequence,
                flows.stream().mapToLong(Flow::getInFlightBytes).sum(),
                deliveredBytes,
                queues.stream().map(queue -> queue.describeDemand(nowMillis)).toList(),
                minLatencyMillis,
                flows.stream()
                        .map(Flow::getNodeLimitedBytesPerSecond)
                        .filter(rate -> rate > 0)
                        .toList(),
                meter.listLoads(flows, nowMillis),
                minChunkLatencyMillis,
                deliveredByteMillis,
                controlDelayMillis);
        minLatencyMillis = null;
        minChunkLatencyMillis = null;
        regionNetwork.send(coordinator.chooseCoordinator(nowMillis), report);
        if (!flows.isEmpty() && !isRefreshScheduled) {
            isRefreshScheduled = true;
            loop.schedule(MAX_REPORT_INTERVAL, () -> {
                isRefreshScheduled = false;
                handleFlowChange();
            });
        }
    }
}
