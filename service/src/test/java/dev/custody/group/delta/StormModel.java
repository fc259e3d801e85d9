package dev.custody.group.delta;

import dev.custody.mirror.MirrorMessage.ChunkCredit;
import dev.custody.mirror.link.Arrivals;
import dev.custody.mirror.link.CompletionForecast;
import dev.custody.mirror.link.CompletionRange;
import dev.custody.mirror.link.DeltaBacklog;
import dev.custody.mirror.link.Flow;
import dev.custody.mirror.link.FlowScheduler;
import dev.custody.mirror.link.LinkCoordinator;
import dev.custody.mirror.link.Precedence;
import dev.custody.mirror.link.RateHistory;
import dev.custody.mirror.link.TrafficClass;
import dev.custody.model.NodeId;
import dev.custody.model.Shards;
import dev.custody.runtime.flow.IntakeCredit;
import dev.custody.runtime.flow.LinkCredit;
import dev.custody.runtime.flow.RateEstimator;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.function.DoubleFunction;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The production scheduler and send windows, with flows that have no content. A chunk queues at its sender, at the link,
 * and at each of three replicas in turn. The first replica sends the receipt, and the last the acknowledgement.
 */
final class StormModel {
    private static final long CEILING_BYTES_PER_SECOND = 1_250_000_000;
    private static final long INITIAL_CONGESTION_WINDOW_BYTES = 14_600;
    private static final long ONE_WAY_MICROS = 40_000;
    private static final long MAX_UNCOMMITTED_BYTES = 20 << 20;

    /** Whether the link has one queue, or one for each connection. */
    enum Queueing {
        FIFO,
        FAIR
    }

    record Prediction(
            double actualSeconds,
            @Nullable Double forecastSeconds,
            @Nullable CompletionRange range) {
        boolean isCovered() {
            return range != null && range.minSeconds() <= actualSeconds && actualSeconds <= range.maxSeconds();
        }
    }

    private record Sender(SimulatedEventLoop loop, Network network, FlowScheduler flows, Server server) {}

    /** What the flows from one shard to one node share. */
    private record Route(PeerPath path, Map<Integer, Connection> connectionsByStripe) {}

    private final Map<Object, Route> routes = new HashMap<>();
    private final Scheduler scheduler = new Scheduler(1);
    private final List<Sender> senders = new ArrayList<>();
    private final List<Server> receivers = new ArrayList<>();
    private final List<Double> completionSeconds = new ArrayList<>();
    private final Server link;
    private final Queueing queueing;
    private final long startMicros;
    private final List<WindowedFlow> flows = new ArrayList<>();

    StormModel(int nodeCount, long linkBytesPerSecond, Queueing queueing, LongSupplier nodeBytesPerSecond) {
        this.queueing = queueing;
        link = new Server(linkBytesPerSecond);
        List<String> nodeNames =
                IntStream.range(0, nodeCount).mapToObj("node-%02d"::formatted).toList();
        var fabric = new NetworkFabric(scheduler);
        for (String nodeName : nodeNames) {
            var loop = new SimulatedEventLoop(scheduler);
            Network network = fabric.attachNode(new NodeId(nodeName, 1), loop, nodeNames);
            FlowScheduler flowScheduler =
                    new LinkCoordinator(loop, () -> CEILING_BYTES_PER_SECOND).attachShard(0, loop, network);
            senders.add(new Sender(loop, network, flowScheduler, new Server(nodeBytesPerSecond.getAsLong())));
            receivers.add(new Server(nodeBytesPerSecond.getAsLong()));
        }
        scheduler.runFor(Duration.ofSeconds(1));
        startMicros = scheduler.getTimeMicros();
    }

    /** Starts a flow between nodes that {@code random} chooses. The result gives its duration in seconds, once it has ended. */
    DoubleSupplier startFlow(long byteCount, Random random, Precedence precedence) {
        int senderIndex = random.nextInt(senders.size());
        return startFlow(
                byteCount,
                senderIndex,
                random.ints(0, receivers.size()).distinct().limit(3).boxed().toList(),
                precedence);
    }

    DoubleSupplier startFlow(long byteCount, int senderIndex, List<Integer> receiverIndexes, Precedence precedence) {
        Sender sender = senders.get(senderIndex);
        List<Server> replicas = receiverIndexes.stream().map(receivers::get).toList();
        // A path takes only the node count from the network, and both regions have the same.
        Route route = routes.computeIfAbsent(
                List.of(sender, flows.size() % Shards.COUNT, replicas.getFirst()),
                _ -> new Route(
                        new PeerPath(sender.network(), "peer", TransferOptions.DEFAULT.bytesPerStripe()),
                        new HashMap<>()));
        var flow = new WindowedFlow(sender, route, replicas, byteCount, precedence);
        flows.add(flow);
        sender.flows().addFlow(flow);
        sender.flows().addPeerNodes(flow, flow.listPeerNodes());
        long flowStartMicros = scheduler.getTimeMicros();
        return () -> (flow.endMicros - flowStartMicros) / 1e6;
    }

    void runFor(Duration duration) {
        scheduler.runFor(duration);
    }

    void setReceiverRate(int nodeIndex, long bytesPerSecond) {
        receivers.get(nodeIndex).bytesPerSecond = bytesPerSecond;
    }

    /** The node serves no chunk for {@code duration}. */
    void stallReceiver(int nodeIndex, Duration duration) {
        receivers.get(nodeIndex).stallEndMicros = scheduler.getTimeMicros() + duration.toNanos() / 1000;
    }

    /** Returns the predictions of each second, from when a fifth has arrived until 5 s before the end. */
    List<Prediction> recordPredictions(Runnable everySecond) {
        long totalBytes = flows.stream().mapToLong(flow -> flow.totalBytes).sum();
        List<DoubleFunction<Prediction>> predictions = new ArrayList<>();
        for (int seconds = 1; completionSeconds.size() < flows.size(); seconds++) {
            everySecond.run();
            scheduler.runFor(Duration.ofSeconds(1));
            long committedBytes =
                    flows.stream().mapToLong(flow -> flow.committedBytes).sum();
            if (5 * committedBytes >= totalBytes) {
                predictions.add(predictEnd(seconds));
            }
        }
        return predictions.stream()
                .map(prediction -> prediction.apply(completionSeconds.getLast()))
                .filter(prediction -> prediction.actualSeconds() >= 5)
                .toList();
    }

    /** The result takes the time at which the storm ended. */
    private DoubleFunction<Prediction> predictEnd(int nowSeconds) {
        int intervalSeconds = Math.clamp(nowSeconds / 2, 1, 30);
        List<CompletionRange.Sample> samples =
                flows.stream().map(flow -> flow.describeSample(intervalSeconds)).toList();
        Double forecastSeconds = CompletionForecast.predictSeconds(
                samples.stream().map(CompletionRange.Sample::transfer).toList(), intervalSeconds);
        CompletionRange range = CompletionRange.predictRange(samples, intervalSeconds);
        return endSeconds -> new Prediction(endSeconds - nowSeconds, forecastSeconds, range);
    }

    /** Returns each flow's time to completion in seconds, in ascending order. */
    List<Double> runUntilDelivered() {
        scheduler.runUntil(
                "all flows are delivered", () -> completionSeconds.size() == flows.size(), Duration.ofHours(1));
        return completionSeconds;
    }

    /** Returns the time for which the link or the busiest node was in use, whichever is longer. */
    double computeBoundSeconds() {
        return Stream.concat(senders.stream().map(Sender::server), receivers.stream())
                        .mapToLong(server -> server.busyMicros)
                        .reduce(link.busyMicros, Math::max)
                / 1e6;
    }

    double computeMeanLinkQueueSeconds() {
        return link.waitMicros / 1e6 / link.chunkCount;
    }

    private void runAfterPropagation(Runnable task) {
        scheduler.scheduleAt(scheduler.getTimeMicros() + ONE_WAY_MICROS, task);
    }

    /** Self-clocked fair queueing among connections, each of which is FIFO. */
    private final class Server {
        private record Entry(long finishTag, long serviceMicros, long arrivalMicros, Runnable onCompletion) {}

        private long bytesPerSecond;
        private final Queue<Entry> entries = new PriorityQueue<>(Comparator.comparingLong(Entry::finishTag));
        private final Map<Object, Long> finishTagByConnection = new HashMap<>();
        private final IntakeCredit intake = new IntakeCredit();
        private long currentTag;
        private boolean isBusy;
        private long busyMicros;
        private long waitMicros;
        private long stallEndMicros;
        private int chunkCount;

        Server(long bytesPerSecond) {
            this.bytesPerSecond = bytesPerSecond;
        }

        void enqueueChunk(Object connection, int byteCount, Runnable onCompletion) {
            long finishTag = Math.max(currentTag, finishTagByConnection.getOrDefault(connection, 0L)) + byteCount;
            finishTagByConnection.put(connection, finishTag);
            entries.add(new Entry(
                    finishTag, byteCount * 1_000_000L / bytesPerSecond, scheduler.getTimeMicros(), onCompletion));
            if (!isBusy) {
                serveNextEntry();
            }
        }

        private void serveNextEntry() {
            Entry entry = entries.poll();
            isBusy = entry != null;
            if (entry != null) {
                currentTag = entry.finishTag();
                waitMicros += scheduler.getTimeMicros() - entry.arrivalMicros();
                chunkCount++;
                busyMicros += entry.serviceMicros();
                scheduler.scheduleAt(
                        Math.max(scheduler.getTimeMicros(), stallEndMicros) + entry.serviceMicros(), () -> {
                            entry.onCompletion().run();
                            serveNextEntry();
                        });
            }
        }
    }

    /** TCP's slow start without loss: the congestion window grows by every acknowledged byte. */
    private final class Connection {
        private final Server senderServer;
        private final Queue<Segment> segments = new ArrayDeque<>();
        private long congestionWindowBytes = INITIAL_CONGESTION_WINDOW_BYTES;
        private long inFlightBytes;
        private long enqueuedBytes;

        private record Segment(int byteCount, Runnable onArrival) {}

        Connection(Server senderServer) {
            this.senderServer = senderServer;
        }

        /** Segments grow with the window, which keeps the number of events low. */
        void sendChunk(int byteCount, Runnable onArrival) {
            int remainingBytes = byteCount;
            while (remainingBytes > 0) {
                int segmentBytes = (int) Math.min(remainingBytes, INITIAL_CONGESTION_WINDOW_BYTES + enqueuedBytes);
                enqueuedBytes += segmentBytes;
                remainingBytes -= segmentBytes;
                segments.add(new Segment(segmentBytes, remainingBytes == 0 ? onArrival : () -> {}));
            }
            sendSegments();
        }

        private void sendSegments() {
            while (!segments.isEmpty() && inFlightBytes < congestionWindowBytes) {
                Segment segment = segments.remove();
                inFlightBytes += segment.byteCount();
                senderServer.enqueueChunk(
                        this,
                        segment.byteCount(),
                        () -> link.enqueueChunk(
                                queueing == Queueing.FAIR ? this : link,
                                segment.byteCount(),
                                () -> runAfterPropagation(() -> receiveSegment(segment))));
            }
        }

        private void receiveSegment(Segment segment) {
            segment.onArrival().run();
            runAfterPropagation(() -> {
                inFlightBytes -= segment.byteCount();
                congestionWindowBytes += segment.byteCount();
                sendSegments();
            });
        }
    }

    private final class WindowedFlow implements Flow {
        private final Sender sender;
        private final List<Server> replicas;
        private final UUID groupId = new UUID(0, flows.size());
        private final long totalBytes;
        private final Route route;
        private final SendWindow window;
        private final Queue<SendWindow.SentChunk> arrivals = new ArrayDeque<>();
        private final Map<Long, SendWindow.SentChunk> heldChunksByStartAddress = new HashMap<>();
        private final RateEstimator commits = new RateEstimator(30_000);
        private final CommitCredit commitCredit = new CommitCredit();
        private final Precedence precedence;
        private long endMicros;
        private long committedBytes;
        private long stagedAddress;
        private long sentBytes;
        private long uncommittedBytes;

        WindowedFlow(Sender sender, Route route, List<Server> replicas, long totalBytes, Precedence precedence) {
            this.precedence = precedence;
            this.sender = sender;
            this.replicas = replicas;
            this.totalBytes = totalBytes;
            this.route = route;
            window = new SendWindow(sender.loop(), sender.flows(), route.path(), precedence);
            window.setCredit(new ChunkCredit(
                    route.path().getLastCredit(window.getCreditClass()).link(), Integer.MAX_VALUE));
        }

        CompletionRange.Sample describeSample(int intervalSeconds) {
            long recentBytes = commits.countRecentBytes(scheduler.getTimeMillis(), intervalSeconds * 1000L);
            return new CompletionRange.Sample(
                    describeTransfer(),
                    new Arrivals(committedBytes, committedBytes, recentBytes, recentBytes),
                    committedBytes < totalBytes);
        }

        private CompletionForecast.Transfer describeTransfer() {
            return new CompletionForecast.Transfer(
                    DeltaBacklog.createWithoutWrites(
                            totalBytes - committedBytes, sender.flows().isNodeLimited(this)),
                    RateHistory.fromEstimator(commits, scheduler.getTimeMillis()),
                    Stream.concat(Stream.of(sender.network().getLocalNode().name()), listPeerNodes().stream())
                            .toList());
        }

        @Override
        public Precedence getPrecedence() {
            return precedence;
        }

        List<String> listPeerNodes() {
            return replicas.stream()
                    .map(replica -> "peer-" + receivers.indexOf(replica))
                    .toList();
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
            int byteCount = (int) Math.min(window.prepareChunk(maxBytes, getUnsentBytes()), getUnsentBytes());
            sentBytes += byteCount;
            var chunk = new SendWindow.SentChunk(
                    sentBytes,
                    route.path().getStripes().chooseStripe(),
                    byteCount,
                    byteCount,
                    0,
                    sender.loop().getMonotonicMillis());
            window.addChunk(chunk);
            route.connectionsByStripe()
                    .computeIfAbsent(chunk.routeIndex(), _ -> new Connection(sender.server()))
                    .sendChunk(byteCount, () -> receiveChunk(chunk));
            return byteCount;
        }

        private void receiveChunk(SendWindow.SentChunk chunk) {
            replicas.getFirst().enqueueChunk(this, chunk.byteCount(), () -> {
                arrivals.add(chunk);
                stageChunks();
            });
        }

        private void stageChunks() {
            while (uncommittedBytes < MAX_UNCOMMITTED_BYTES) {
                SendWindow.SentChunk chunk = heldChunksByStartAddress.remove(stagedAddress);
                if (chunk == null) {
                    SendWindow.SentChunk arrival = arrivals.poll();
                    if (arrival == null) {
                        return;
                    }
                    heldChunksByStartAddress.put(arrival.endAddress() - arrival.byteCount(), arrival);
                    sendReceipt(arrival);
                    continue;
                }
                int byteCount = chunk.byteCount();
                stagedAddress = chunk.endAddress();
                uncommittedBytes += byteCount;
                CommitCredit.StagedChunk staging = commitCredit.recordStaging(scheduler.getTimeMillis(), byteCount);
                replicas.get(1)
                        .enqueueChunk(
                                this,
                                byteCount,
                                () -> replicas.get(2).enqueueChunk(this, byteCount, () -> commitChunk(chunk, staging)));
            }
        }

        /** The model has no fetches inside the region, so the followers do not limit the size of chunks. */
        private void sendReceipt(SendWindow.SentChunk chunk) {
            LinkCredit credit = replicas.getFirst()
                    .intake
                    .grantLinkCredit(
                            scheduler.getTimeMillis(),
                            new dev.custody.runtime.flow.Flow(window.getCreditClass(), groupId),
                            chunk.byteCount(),
                            chunk.endAddress() == totalBytes);
            runAfterPropagation(() -> {
                window.recordReceipt(chunk.endAddress(), 0);
                window.setCredit(new ChunkCredit(credit, Integer.MAX_VALUE));
            });
        }

        private void commitChunk(SendWindow.SentChunk chunk, CommitCredit.StagedChunk staging) {
            commitCredit.recordCommit(scheduler.getTimeMillis(), staging);
            long creditBytes = commitCredit.getCreditBytes();
            uncommittedBytes -= chunk.byteCount();
            committedBytes += chunk.byteCount();
            commits.addBytes(scheduler.getTimeMillis(), chunk.byteCount());
            stageChunks();
            runAfterPropagation(() -> {
                window.setCommitCredit(creditBytes);
                window.acknowledgeChunks(chunk.endAddress());
                sender.flows().recordCommit(this, chunk.byteCount());
                if (chunk.endAddress() == totalBytes) {
                    endMicros = scheduler.getTimeMicros();
                    completionSeconds.add((endMicros - startMicros) / 1e6);
                    sender.flows().removeFlow(this);
                }
            });
        }
    }
}
