package dev.custody.mirror.link;

import dev.custody.model.NodeId;
import dev.custody.model.Shards;
import dev.custody.node.NodeMessages;
import dev.custody.runtime.flow.RateEstimator;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The production schedulers of a region's shards, sending flows without content over a FIFO link. */
final class ModelRegion {
    private static final long ROUND_TRIP_MICROS = 80_000;

    final Scheduler scheduler = new Scheduler(1);
    final List<NetworkFabric> fabrics = new ArrayList<>();
    private final List<SimulatedEventLoop> nodeLoops = new ArrayList<>();
    private final List<FlowScheduler> shards = new ArrayList<>();
    private final long startMicros;
    private long linkBytesPerSecond;
    private long linkBusyUntilMicros;
    private int flowCount;

    ModelRegion(int nodeCount, long ceilingBytesPerSecond, long linkBytesPerSecond) {
        this.linkBytesPerSecond = linkBytesPerSecond;
        List<String> nodeNames = IntStream.range(0, nodeCount)
                .mapToObj(ModelRegion::formatNodeName)
                .toList();
        IntStream.range(0, Shards.COUNT).forEach(_ -> fabrics.add(new NetworkFabric(scheduler)));
        for (String nodeName : nodeNames) {
            var loop = new SimulatedEventLoop(scheduler);
            var coordinator = new LinkCoordinator(loop, () -> ceilingBytesPerSecond);
            nodeLoops.add(loop);
            for (int shardIndex = 0; shardIndex < Shards.COUNT; shardIndex++) {
                shards.add(coordinator.attachShard(
                        shardIndex,
                        loop,
                        NodeMessages.createRelayingNetwork(
                                loop, fabrics.get(shardIndex).attachNode(new NodeId(nodeName, 1), loop, nodeNames))));
            }
        }
        scheduler.runFor(Duration.ofSeconds(1));
        startMicros = scheduler.getTimeMicros();
    }

    static String formatNodeName(int nodeIndex) {
        return "node-%02d".formatted(nodeIndex);
    }

    /** Shards are numbered across the region, node by node. */
    ModelFlow startFlow(int shardNumber, long byteCount, Precedence precedence) {
        var flow = new ModelFlow(shardNumber, byteCount, precedence);
        flow.loop.execute(() -> flow.shard.addFlow(flow));
        return flow;
    }

    void setLinkRate(long bytesPerSecond) {
        linkBytesPerSecond = bytesPerSecond;
    }

    void killNode(int nodeIndex) {
        nodeLoops.get(nodeIndex).kill();
    }

    double getQueueSeconds() {
        return Math.max(0, linkBusyUntilMicros - scheduler.getTimeMicros()) / 1e6;
    }

    long countMessages() {
        return fabrics.stream().mapToLong(NetworkFabric::getSentMessageCount).sum();
    }

    void runUntilDelivered(List<ModelFlow> flows) {
        scheduler.runUntil(
                "all flows are delivered", () -> flows.stream().allMatch(ModelFlow::isDelivered), Duration.ofHours(1));
    }

    /** Runs for {@code seconds}, and returns the delivery rate of each flow in bytes per second. */
    List<Long> measureRates(int seconds, ModelFlow... flows) {
        List<Long> initialBytes =
                List.of(flows).stream().map(flow -> flow.deliveredBytes).toList();
        scheduler.runFor(Duration.ofSeconds(seconds));
        return IntStream.range(0, flows.length)
                .mapToObj(index -> (flows[index].deliveredBytes - initialBytes.get(index)) / seconds)
                .toList();
    }

    final class ModelFlow implements Flow {
        final long totalBytes;
        Precedence precedence;

        /** The rate at which the flow's shard can produce chunks. */
        long sourceBytesPerSecond = Long.MAX_VALUE;

        /** From the start of the model. */
        double completionSeconds;

        private final String sourceName = "source-" + flowCount++;
        private final SimulatedEventLoop loop;
        private final FlowScheduler shard;
        private final RateEstimator deliveries = new RateEstimator(30_000);
        private long sentBytes;
        private long deliveredBytes;
        private long readyMicros;

        private ModelFlow(int shardNumber, long totalBytes, Precedence precedence) {
            this.loop = nodeLoops.get(shardNumber / Shards.COUNT);
            this.shard = shards.get(shardNumber);
            this.totalBytes = totalBytes;
            this.precedence = precedence;
        }

        CompletionForecast.Transfer describeTransfer() {
            return new CompletionForecast.Transfer(
                    DeltaBacklog.createWithoutWrites(totalBytes - deliveredBytes, shard.isNodeLimited(this)),
                    RateHistory.fromEstimator(deliveries, scheduler.getTimeMillis()),
                    List.of(sourceName));
        }

        LinkStatus getLinkStatus() {
            return shard.getLinkStatus();
        }

        /** Reports the receipt of an empty chunk that has not waited in the link's queue. */
        void recordSmallDelivery() {
            loop.execute(() -> shard.recordDelivery(0, ROUND_TRIP_MICROS / 1000));
        }

        boolean isDelivered() {
            return deliveredBytes == totalBytes;
        }

        @Override
        public Precedence getPrecedence() {
            return precedence;
        }

        @Override
        public long getUnsentBytes() {
            return totalBytes - sentBytes;
        }

        @Override
        public long getSendableBytes() {
            return getUnsentBytes();
        }

        @Override
        public long getInFlightBytes() {
            return sentBytes - deliveredBytes;
        }

        @Override
        public boolean isReady() {
            return scheduler.getTimeMicros() >= readyMicros;
        }

        @Override
        public long getNodeLimitedBytesPerSecond() {
            return isReady() ? 0 : sourceBytesPerSecond;
        }

        @Override
        public int startChunk(TrafficClass trafficClass, int maxBytes) {
            int byteCount = (int) Math.min(maxBytes, getUnsentBytes());
            long nowMicros = scheduler.getTimeMicros();
            sentBytes += byteCount;
            readyMicros = nowMicros + byteCount * 1_000_000L / sourceBytesPerSecond;
            scheduler.scheduleAt(readyMicros, () -> loop.execute(shard::handleFlowChange));
            linkBusyUntilMicros =
                    Math.max(linkBusyUntilMicros, nowMicros) + byteCount * 1_000_000L / linkBytesPerSecond;
            scheduler.scheduleAt(
                    linkBusyUntilMicros + ROUND_TRIP_MICROS,
                    () -> loop.execute(() -> acknowledgeChunk(byteCount, nowMicros)));
            return byteCount;
        }

        private void acknowledgeChunk(int byteCount, long sendMicros) {
            deliveredBytes += byteCount;
            deliveries.addBytes(scheduler.getTimeMillis(), byteCount);
            shard.setControlDelayMillis((scheduler.getTimeMicros() - sendMicros) / 1000);
            shard.recordCommit(this, byteCount);
            shard.recordDelivery(byteCount, (scheduler.getTimeMicros() - sendMicros) / 1000);
            if (isDelivered()) {
                completionSeconds = (scheduler.getTimeMicros() - startMicros) / 1e6;
                shard.removeFlow(this);
            }
        }
    }
}
