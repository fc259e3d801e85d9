package dev.custody.simulation;

import dev.custody.model.BlockBuffer;
import dev.custody.model.NodeId;
import dev.custody.node.NodeMessages;
import dev.custody.runtime.flow.Flow;
import dev.custody.transport.Message;
import dev.custody.transport.Network;
import dev.custody.transport.WireCodec;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Connects simulated nodes, whose names are unique. Two regions need three fabrics: one for each region, and one for
 * the link, in which every node addresses the nodes of the other region.
 */
public final class NetworkFabric {
    private static final long REACHABILITY_TIMEOUT_MILLIS = 3000;
    private static final long EARLY_TIMEOUT_MILLIS = 2000;
    private static final long BULK_STALL_TIMEOUT_MILLIS = 18_000;
    private static final long BATCH_INTERVAL_MILLIS = 500;
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);
    private static final Duration MAX_REORDERING_DELAY = Duration.ofMillis(300);

    /** The state of the traffic from one node name to another. It outlives restarts. */
    private static final class Route {
        boolean isInsideRegion;
        boolean blocked;
        boolean dropsMessages;
        boolean dropsBulkMessages;
        long bulkStallMillis = Long.MAX_VALUE;
        final Map<OrderKey, Long> lastDeliveryMicros = new HashMap<>();
    }

    /** Only messages with equal keys keep their order. */
    private record OrderKey(Flow flow, int stripeIndex) {
        /** A null {@code message} is a transport heartbeat. */
        static OrderKey createFor(Message message) {
            return message == null
                    ? new OrderKey(Flow.CONTROL, 0)
                    : new OrderKey(message.getFlow(), message.getStripeIndex());
        }
    }

    /** A node's slow network interface, which several fabrics can share. */
    public static final class InboundQueue {
        private static final long PACKET_OVERHEAD_BYTES = 64;

        private final WireCodec codec = new WireCodec(NodeMessages.TYPES);
        private final long bytesPerSecond;
        private final boolean delaysHeartbeats;
        private final ConnectionQueues connectionQueues;
        private long busyUntilMicros;
        private long otherTrafficMicros;

        /**
         * With {@code delaysHeartbeats}, all bytes wait in one FIFO queue in the network. Otherwise they wait in the queues of
         * the senders' connections, which share the rate equally, and which the heartbeat connection passes.
         */
        public InboundQueue(long bytesPerSecond, boolean delaysHeartbeats) {
            this.delaysHeartbeats = delaysHeartbeats;
            this.bytesPerSecond = bytesPerSecond;
            connectionQueues = new ConnectionQueues(bytesPerSecond);
        }

        /** Adds a standing queue of traffic that the simulation does not contain. */
        public void setOtherTrafficDelay(Duration delay) {
            otherTrafficMicros = TimeUnit.MICROSECONDS.convert(delay);
        }

        /** Runs {@code delivery} when {@code message}, which is null for a transport heartbeat, leaves the queue. */
        private void enqueueMessage(
                Scheduler scheduler, Route route, long arrivalMicros, Message message, Runnable delivery) {
            if (!delaysHeartbeats && (message == null || message instanceof BatchedMessage)) {
                scheduler.scheduleAt(arrivalMicros, delivery);
                return;
            }
            Message content = message instanceof BatchedMessage batched ? batched.content() : message;
            long byteCount = PACKET_OVERHEAD_BYTES + (content == null ? 0 : codec.encodeMessage(content).length);
            long standingDelayMicros = otherTrafficMicros;
            if (delaysHeartbeats) {
                busyUntilMicros = Math.max(busyUntilMicros, arrivalMicros) + byteCount * 1_000_000 / bytesPerSecond;
                scheduler.scheduleAt(busyUntilMicros + standingDelayMicros, delivery);
                return;
            }
            var connection = new ConnectionKey(route, message.getFlow().isControl(), message.getStripeIndex());
            scheduler.scheduleAt(
                    arrivalMicros,
                    () -> connectionQueues.addMessage(
                            scheduler,
                            connection,
                            message.getFlow(),
                            byteCount,
                            () -> scheduler.scheduleAt(scheduler.getTimeMicros() + standingDelayMicros, delivery)));
        }
    }

    private record ConnectionKey(Route route, boolean isControl, int stripeIndex)
            implements ConnectionQueues.Connection {
        @Override
        public boolean interleavesFrames() {
            return route.isInsideRegion && !isControl && stripeIndex == 0;
        }
    }

    private record BatchedMessage(Message content) implements Message {}

    private record RouteKey(String sender, String receiver) {}

    private final Scheduler scheduler;
    private final WriteCreditOracle writeCreditOracle = new WriteCreditOracle();
    private final PayloadCreditOracle payloadCreditOracle = new PayloadCreditOracle();
    private final Map<String, Endpoint> endpoints = new TreeMap<>();
    private final Map<RouteKey, Route> routes = new LinkedHashMap<>();
    private final Map<String, InboundQueue> inboundQueuesByNode = new HashMap<>();
    private Duration minDelay = Duration.ofNanos(100_000);
    private Duration maxDelay = Duration.ofMillis(1);
    private double lossProbability;
    private double duplicationProbability;
    private double reorderingProbability;
    private Predicate<Message> dropFilter = _ -> false;
    private UnaryOperator<Message> messageTransform = UnaryOperator.identity();
    private Predicate<Message> lateDuplicateFilter = _ -> false;
    private Duration lateDuplicateDelay = Duration.ZERO;
    private WireCodec codec;
    private long sentMessageCount;

    private Executor bulkSentExecutor = Runnable::run;

    public NetworkFabric(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Connects one run of a node, which replaces any earlier run with the same name. */
    public Network attachNode(NodeId node, SimulatedEventLoop loop, Collection<String> addressableNodes) {
        var endpoint =
                new Endpoint(node, loop, addressableNodes.stream().sorted().toList());
        endpoints.put(node.name(), endpoint);
        loop.execute(endpoint::sendHeartbeats);
        loop.scheduleRepeatedly(HEARTBEAT_INTERVAL, endpoint::sendHeartbeats);
        return endpoint;
    }

    /** Sets the bounds of the one-way delay. */
    public void setDelay(Duration minimum, Duration maximum) {
        minDelay = minimum;
        maxDelay = maximum;
    }

    /** Sets the probability of each fault per message. A loss by this fault changes no connection generation. */
    public void setFaultProbabilities(double loss, double duplication, double reordering) {
        lossProbability = loss;
        duplicationProbability = duplication;
        reorderingProbability = reordering;
    }

    /** Drops the messages that match {@code filter}, which sees every message sent. */
    public void setDropFilter(Predicate<Message> filter) {
        dropFilter = filter;
    }

    /** Replaces each message that is sent by the result of {@code transform}. */
    public void setMessageTransform(UnaryOperator<Message> transform) {
        messageTransform = transform;
    }

    /** Sends each message that matches {@code filter} a second time after {@code delay}, so whole exchanges are replayed. */
    public void setLateDuplicates(Predicate<Message> filter, Duration delay) {
        lateDuplicateFilter = filter;
        lateDuplicateDelay = delay;
    }

    /** Encodes and decodes every message with {@code messageCodec}, which also enables the byte counter. */
    public void setCodec(WireCodec messageCodec) {
        codec = messageCodec;
    }

    /** Silently drops the traffic in one direction, including messages in flight. */
    public void blockRoute(String sender, String receiver) {
        getRoute(sender, receiver).blocked = true;
    }

    /** Drops the messages in one direction for good, but not the heartbeats, which have a connection of their own. */
    public void dropMessages(String sender, String receiver) {
        getRoute(sender, receiver).dropsMessages = true;
    }

    /** Drops the bulk messages in one direction for good, as a wrong MTU does. The sender notices that after its first. */
    public void dropBulkMessages(String sender, String receiver) {
        getRoute(sender, receiver).dropsBulkMessages = true;
    }

    /** {@code executor} receives the tasks of {@link Network#runAfterSent}, so it can model full sockets. */
    public void setBulkSentExecutor(Executor executor) {
        bulkSentExecutor = executor;
    }

    public void setInboundQueue(String receiver, InboundQueue queue) {
        inboundQueuesByNode.put(receiver, queue);
    }

    public void partitionNodes(Collection<String> firstSide, Collection<String> secondSide) {
        for (String first : firstSide) {
            for (String second : secondSide) {
                blockRoute(first, second);
                blockRoute(second, first);
            }
        }
    }

    /** Unblocks every route. The nodes at both ends of a blocked route see a new connection generation. */
    public void healPartitions() {
        routes.forEach((key, route) -> {
            if (route.blocked) {
                route.blocked = false;
                resetConnection(key.sender(), key.receiver());
                resetConnection(key.receiver(), key.sender());
            }
        });
    }

    /** Ignores the drop filter. */
    public boolean mayLoseMessages() {
        return lossProbability > 0 || routes.values().stream().anyMatch(route -> route.blocked || route.dropsMessages);
    }

    public long countSentPayloads(String nodeName) {
        return payloadCreditOracle.countUsedGrants(nodeName);
    }

    public long getSentMessageCount() {
        return sentMessageCount;
    }

    private void resetConnection(String nodeName, String peerName) {
        if (endpoints.containsKey(nodeName)) {
            endpoints.get(nodeName).connectedBootIds.remove(peerName);
        }
    }

    private Route getRoute(String sender, String receiver) {
        return routes.computeIfAbsent(new RouteKey(sender, receiver), _ -> new Route());
    }

    private boolean drawFault(double probability) {
        return probability > 0 && scheduler.getRandom().nextDouble() < probability;
    }

    private long drawDeliveryMicros(Route route, Message message) {
        long timeMicros =
                scheduler.getTimeMicros() + TimeUnit.MICROSECONDS.convert(scheduler.drawDuration(minDelay, maxDelay));
        if (drawFault(reorderingProbability)) {
            return timeMicros
                    + TimeUnit.MICROSECONDS.convert(scheduler.drawDuration(Duration.ZERO, MAX_REORDERING_DELAY));
        }
        return route.lastDeliveryMicros.merge(OrderKey.createFor(message), timeMicros, Math::max);
    }

    private Message copyThroughCodec(Message message) {
        if (codec == null) {
            return message;
        }
        byte[] bytes = codec.encodeMessage(message);
        return codec.decodeMessage(bytes);
    }

    private final class Endpoint implements Network {
        private final NodeId node;
        private final SimulatedEventLoop loop;
        private final List<String> addressableNodes;
        private final Map<Class<?>, BiConsumer<NodeId, Message>> handlers = new LinkedHashMap<>();
        private final Queue<Runnable> batchedDeliveries = new ArrayDeque<>();
        private final Map<String, Long> lastArrivalMillis = new HashMap<>();
        private final Map<String, Long> connectedBootIds = new HashMap<>();
        private final Map<String, Long> connectionGenerations = new HashMap<>();

        Endpoint(NodeId node, SimulatedEventLoop loop, List<String> addressableNodes) {
            this.node = node;
            this.loop = loop;
            this.addressableNodes = addressableNodes;
        }

        @Override
        public NodeId getLocalNode() {
            return node;
        }

        @Override
        public void send(String nodeName, Message message) {
            sendCopy(nodeName, message, UnaryOperator.identity());
        }

        @Override
        public void runAfterSent(String nodeName, Flow flow, Runnable task) {
            bulkSentExecutor.execute(task);
        }

        @Override
        public void sendBatched(String nodeName, Message message) {
            long delayMillis = Math.floorMod(node.bootId() - scheduler.getTimeMillis(), BATCH_INTERVAL_MILLIS);
            loop.schedule(Duration.ofMillis(delayMillis), () -> sendCopy(nodeName, message, BatchedMessage::new));
        }

        @Override
        public void deliverBatchedMessages() {
            while (!batchedDeliveries.isEmpty()) {
                batchedDeliveries.remove().run();
            }
        }

        private void sendCopy(String nodeName, Message message, UnaryOperator<Message> wrapper) {
            sentMessageCount++;
            writeCreditOracle.recordMessage(node, message);
            payloadCreditOracle.recordMessage(node.name(), nodeName, message);
            // No receiver gets this copy, so none would recycle its buffer.
            Message copy = copyThroughCodec(WireCodec.copyIfDetached(
                    messageTransform.apply(message),
                    byteCount -> BlockBuffer.wrapUnpooled(ByteBuffer.allocate(byteCount))));
            if (dropFilter.test(copy) || drawFault(lossProbability)) {
                return;
            }
            transmit(nodeName, wrapper.apply(copy));
            if (lateDuplicateFilter.test(copy)) {
                loop.schedule(lateDuplicateDelay, () -> transmit(nodeName, wrapper.apply(copy)));
            }
            if (drawFault(duplicationProbability)) {
                transmit(nodeName, wrapper.apply(copy));
            }
        }

        @Override
        public int openStripes(String nodeName, int stripeCount) {
            return stripeCount;
        }

        @Override
        public <T extends Message> void registerHandler(Class<T> protocol, BiConsumer<NodeId, T> handler) {
            if (handlers.put(protocol, (sender, message) -> handler.accept(sender, protocol.cast(message))) != null) {
                throw new IllegalStateException("protocol=%s already has a handler".formatted(protocol.getName()));
            }
        }

        @Override
        public List<String> listNodes() {
            return addressableNodes;
        }

        @Override
        public boolean isReachable(String nodeName) {
            return isHeardWithin(nodeName, REACHABILITY_TIMEOUT_MILLIS);
        }

        @Override
        public boolean hasRecentHeartbeat(String nodeName) {
            return isHeardWithin(nodeName, EARLY_TIMEOUT_MILLIS);
        }

        @Override
        public boolean isBulkPathStalled(String nodeName) {
            Route route = routes.get(new RouteKey(node.name(), nodeName));
            return route != null && scheduler.getTimeMillis() >= route.bulkStallMillis;
        }

        private boolean isHeardWithin(String nodeName, long timeoutMillis) {
            Long arrivalMillis = lastArrivalMillis.get(nodeName);
            return nodeName.equals(node.name())
                    || (arrivalMillis != null && scheduler.getTimeMillis() - arrivalMillis < timeoutMillis);
        }

        @Override
        public boolean isConnected(String nodeName) {
            return isReachable(nodeName) && !getRoute(node.name(), nodeName).blocked;
        }

        @Override
        public long getConnectionGeneration(String nodeName) {
            return connectionGenerations.getOrDefault(nodeName, 0L);
        }

        void sendHeartbeats() {
            addressableNodes.forEach(nodeName -> transmit(nodeName, null));
        }

        /** A null {@code message} is a transport heartbeat. */
        private void transmit(String nodeName, Message message) {
            Endpoint receiver = endpoints.get(nodeName);
            Route route = getRoute(node.name(), nodeName);
            if (receiver == null
                    || route.blocked
                    || (route.dropsMessages && message != null)
                    || !addressableNodes.contains(nodeName)) {
                return;
            }
            if (route.dropsBulkMessages && message != null && !message.getFlow().isControl()) {
                route.bulkStallMillis =
                        Math.min(route.bulkStallMillis, scheduler.getTimeMillis() + BULK_STALL_TIMEOUT_MILLIS);
                return;
            }
            long arrivalMicros = drawDeliveryMicros(route, message);
            InboundQueue queue = nodeName.equals(node.name()) ? null : inboundQueuesByNode.get(nodeName);
            Runnable delivery = () -> {
                if (!route.blocked) {
                    receiver.loop.execute(() -> receiver.receive(node, message));
                }
            };
            if (queue == null) {
                scheduler.scheduleAt(arrivalMicros, delivery);
            } else {
                route.isInsideRegion = addressableNodes.contains(node.name());
                queue.enqueueMessage(scheduler, route, arrivalMicros, message, delivery);
            }
        }

        private void receive(NodeId sender, Message message) {
            lastArrivalMillis.put(sender.name(), scheduler.getTimeMillis());
            Long previousBootId = connectedBootIds.put(sender.name(), sender.bootId());
            if (previousBootId == null || previousBootId != sender.bootId()) {
                connectionGenerations.merge(sender.name(), 1L, Long::sum);
            }
            if (message instanceof BatchedMessage(Message content)) {
                batchedDeliveries.add(() -> dispatchMessage(sender, content));
            } else if (message != null) {
                dispatchMessage(sender, WireCodec.copyIfDetached(message, loop::allocateBuffer));
            }
        }

        private void dispatchMessage(NodeId sender, Message message) {
            handlers.forEach((protocol, handler) -> {
                if (protocol.isInstance(message)) {
                    handler.accept(sender, message);
                }
            });
        }
    }
}
