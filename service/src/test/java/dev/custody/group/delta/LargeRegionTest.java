package dev.custody.group.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.link.Flow;
import dev.custody.mirror.link.FlowScheduler;
import dev.custody.mirror.link.LinkCoordinator;
import dev.custody.mirror.link.Precedence;
import dev.custody.mirror.link.TrafficClass;
import dev.custody.model.NodeId;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The production scheduler and send windows of 64 slow nodes, on a FIFO link just below its configured rate. */
class LargeRegionTest {
    private static final int NODE_COUNT = 64;
    private static final long CEILING_BYTES_PER_SECOND = 1_250_000_000;
    private static final long LINK_BYTES_PER_SECOND = 1_200_000_000;
    private static final long FLOW_BYTES_PER_SECOND = 30_000_000;
    private static final long ONE_WAY_MICROS = 40_000;

    private record Sender(SimulatedEventLoop loop, Network network, FlowScheduler flows) {}

    private final Scheduler scheduler = new Scheduler(1);
    private long linkBusyUntilMicros;
    private int completedCount;

    @Test
    void endsASkewedStormAtTheLinkLimit() {
        List<Sender> senders = createSenders();
        var random = new Random(2);
        double[] weights = DoubleStream.generate(() -> Math.exp(random.nextGaussian()))
                .limit(600)
                .toArray();
        double limitSeconds = 30;
        double bytesPerWeight =
                limitSeconds * LINK_BYTES_PER_SECOND / DoubleStream.of(weights).sum();
        long startMicros = scheduler.getTimeMicros();

        for (double weight : weights) {
            Sender sender = senders.get(random.nextInt(NODE_COUNT));
            sender.flows().addFlow(new SlowFlow(sender, (long) (weight * bytesPerWeight)));
        }
        scheduler.runUntil("all flows are delivered", () -> completedCount == weights.length, Duration.ofHours(1));

        assertThat((scheduler.getTimeMicros() - startMicros) / 1e6).isBetween(limitSeconds, 1.05 * limitSeconds + 2);
    }

    private List<Sender> createSenders() {
        List<String> nodeNames =
                IntStream.range(0, NODE_COUNT).mapToObj("node-%02d"::formatted).toList();
        var fabric = new NetworkFabric(scheduler);
        List<Sender> senders = new ArrayList<>();
        for (String nodeName : nodeNames) {
            var loop = new SimulatedEventLoop(scheduler);
            Network network = fabric.attachNode(new NodeId(nodeName, 1), loop, nodeNames);
            var coordinator = new LinkCoordinator(loop, () -> CEILING_BYTES_PER_SECOND);
            senders.add(new Sender(loop, network, coordinator.attachShard(0, loop, network)));
        }
        scheduler.runFor(Duration.ofSeconds(1));
        return senders;
    }

    /** Its chunks queue for the link, and then for its own receiver. */
    private final class SlowFlow implements Flow {
        private final Sender sender;
        private final long totalBytes;
        private final SendWindow window;
        private long sentBytes;
        private long receiverBusyUntilMicros;

        SlowFlow(Sender sender, long totalBytes) {
            this.sender = sender;
            this.totalBytes = totalBytes;
            // The path takes only the node count from the network, and both regions have the same.
            var path = new PeerPath(sender.network(), "peer", PeerPath.MAX_UNACKNOWLEDGED_BYTES);
            window = new SendWindow(sender.loop(), sender.flows(), path, getPrecedence());
        }

        @Override
        public Precedence getPrecedence() {
            return Precedence.createUnprotected(5, true);
        }

        @Override
        public long getUnsentBytes() {
            return totalBytes - sentBytes;
        }

        @Override
        public long getSendableBytes() {
            return Math.clamp(window.getAvailableBytes(), 0, getUnsentBytes());
        }

        @Override
        public long getInFlightBytes() {
            return window.getInFlightBytes();
        }

        @Override
        public boolean isReady() {
            return true;
        }

        @Override
        public long getNodeLimitedBytesPerSecond() {
            return window.getNodeLimitedBytesPerSecond(getUnsentBytes(), false);
        }

        @Override
        public int startChunk(TrafficClass trafficClass, int maxBytes) {
            int byteCount = (int) Math.min(maxBytes, getUnsentBytes());
            sentBytes += byteCount;
            long endAddress = sentBytes;
            window.addChunk(new SendWindow.SentChunk(
                    endAddress, 0, byteCount, byteCount, 0, sender.loop().getMonotonicMillis()));
            linkBusyUntilMicros = Math.max(linkBusyUntilMicros, scheduler.getTimeMicros())
                    + byteCount * 1_000_000L / LINK_BYTES_PER_SECOND;
            receiverBusyUntilMicros = Math.max(receiverBusyUntilMicros, linkBusyUntilMicros + ONE_WAY_MICROS)
                    + byteCount * 1_000_000L / FLOW_BYTES_PER_SECOND;
            scheduler.scheduleAt(
                    receiverBusyUntilMicros + ONE_WAY_MICROS,
                    () -> sender.loop().execute(() -> acknowledgeChunk(endAddress, byteCount)));
            return byteCount;
        }

        private void acknowledgeChunk(long endAddress, int byteCount) {
            sender.flows().recordCommit(this, byteCount);
            window.acknowledgeChunks(endAddress);
            if (endAddress == totalBytes) {
                completedCount++;
                sender.flows().removeFlow(this);
            }
        }
    }
}
