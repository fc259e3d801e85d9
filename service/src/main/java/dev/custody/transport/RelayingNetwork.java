package dev.custody.transport;

import dev.custody.model.NodeId;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.Flow;
import dev.custody.transport.RelayMessage.Envelope;
import dev.custody.transport.RelayMessage.RouteProbe;
import dev.custody.transport.wire.ProtobufCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A region's network that sends {@link Message#isRelayable} messages through a third node while their destination has no
 * direct connection. A relay is probed for only while something needs it.
 */
public final class RelayingNetwork implements Network {
    private static final Logger LOG = LoggerFactory.getLogger(RelayingNetwork.class);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);

    /** After this silence, other relays are probed and may replace the current one. */
    private static final long RELAY_SUSPICION_MILLIS = 1_500;

    private static final long RELAY_TIMEOUT_MILLIS = 3_000;

    /** Above the longest interval at which a protocol resends, so that a pending call keeps its route. */
    private static final long IDLE_TIMEOUT_MILLIS = 15_000;

    private static final class Route {
        @Nullable
        String relayName;

        long confirmationMillis;
        long useMillis;
        long generation;
        int probeCount;
        boolean isProbing;
    }

    private final EventLoop loop;
    private final Network direct;
    private final ProtobufCodec<Message> codec;
    private final Map<Class<?>, BiConsumer<NodeId, Message>> handlers = new LinkedHashMap<>();
    private final Map<String, Route> routesByNode = new HashMap<>();
    private @Nullable IsolationDetector isolationDetector;

    public RelayingNetwork(EventLoop loop, Network direct, ProtobufCodec<Message> codec) {
        this.loop = loop;
        this.direct = direct;
        this.codec = codec;
        direct.registerHandler(RelayMessage.class, this::handleRelayMessage);
    }

    /** Call it once, on the shard's loop. */
    public IsolationDetector startIsolationDetector() {
        isolationDetector = new IsolationDetector(loop, direct);
        return isolationDetector;
    }

    static List<String> listRelayCandidates(Network direct) {
        return direct.listNodes().stream()
                .filter(name -> !name.equals(direct.getLocalNode().name()) && direct.isConnected(name))
                .toList();
    }

    @Override
    public void send(String nodeName, Message message) {
        String relayName = message.isRelayable() && !direct.isConnected(nodeName) ? requestRelay(nodeName) : null;
        if (relayName == null) {
            direct.send(nodeName, message);
        } else {
            direct.send(
                    relayName, new Envelope(getLocalNode(), nodeName, message.getFlow(), codec.encodeValue(message)));
        }
    }

    @Override
    public void runAfterSent(String nodeName, Flow flow, Runnable task) {
        String relayName = direct.isConnected(nodeName) ? null : requestRelay(nodeName);
        direct.runAfterSent(relayName == null ? nodeName : relayName, flow, task);
    }

    @Override
    public boolean hasRoute(String nodeName) {
        return direct.isConnected(nodeName) || requestRelay(nodeName) != null;
    }

    @Override
    public long getConnectionGeneration(String nodeName) {
        Route route = routesByNode.get(nodeName);
        return direct.getConnectionGeneration(nodeName) + (route == null ? 0 : route.generation);
    }

    @Override
    public <T extends Message> void registerHandler(Class<T> protocol, BiConsumer<NodeId, T> handler) {
        direct.registerHandler(protocol, handler);
        handlers.put(protocol, (sender, message) -> handler.accept(sender, protocol.cast(message)));
    }

    @Override
    public NodeId getLocalNode() {
        return direct.getLocalNode();
    }

    @Override
    public void sendBatched(String nodeName, Message message) {
        direct.sendBatched(nodeName, message);
    }

    @Override
    public void deliverBatchedMessages() {
        direct.deliverBatchedMessages();
    }

    @Override
    public int openStripes(String nodeName, int stripeCount) {
        return direct.openStripes(nodeName, stripeCount);
    }

    @Override
    public List<String> listNodes() {
        return direct.listNodes();
    }

    @Override
    public boolean isReachable(String nodeName) {
        return direct.isReachable(nodeName);
    }

    @Override
    public boolean isConnected(String nodeName) {
        return direct.isConnected(nodeName);
    }

    /** Starts or prolongs the probing, and returns the relay to {@code nodeName}, or null if none is known yet. */
    private @Nullable String requestRelay(String nodeName) {
        Route route = getRoute(nodeName);
        route.useMillis = loop.getMonotonicMillis();
        if (!route.isProbing) {
            probeRoute(nodeName, route);
        }
        return findRelay(route, RELAY_TIMEOUT_MILLIS);
    }

    private void probeRoute(String nodeName, Route route) {
        route.isProbing =
                !direct.isConnected(nodeName) && loop.getMonotonicMillis() - route.useMillis < IDLE_TIMEOUT_MILLIS;
        if (!route.isProbing) {
            return;
        }
        String currentRelay = findRelay(route, RELAY_SUSPICION_MILLIS);
        List<String> candidates = currentRelay != null ? List.of(currentRelay) : listRelayCandidates(direct);
        if (!candidates.isEmpty()) {
            direct.send(
                    candidates.get(Math.floorMod(route.probeCount++, candidates.size())),
                    new RouteProbe(getLocalNode(), nodeName, false));
        }
        loop.schedule(PROBE_INTERVAL, () -> probeRoute(nodeName, route));
    }

    private @Nullable String findRelay(Route route, long maxSilenceMillis) {
        return loop.getMonotonicMillis() - route.confirmationMillis < maxSilenceMillis ? route.relayName : null;
    }

    private void handleRelayMessage(NodeId sender, RelayMessage message) {
        if (!message.destination().equals(getLocalNode().name())) {
            if (direct.isConnected(message.destination())) {
                direct.send(message.destination(), message);
            }
            return;
        }
        switch (message) {
            case Envelope envelope -> deliverEnvelope(envelope);
            case RouteProbe probe
            when isolationDetector != null && probe.origin().name().equals(probe.destination()) ->
                isolationDetector.recordReturnedProbe();
            case RouteProbe probe -> handleProbe(sender.name(), probe);
        }
    }

    /** The probed node adopts the relay too, so that its first response to the origin is not lost. */
    private void handleProbe(String relayName, RouteProbe probe) {
        if (!direct.isConnected(relayName)) {
            return;
        }
        Route route = getRoute(probe.origin().name());
        if (findRelay(route, RELAY_SUSPICION_MILLIS) == null) {
            route.relayName = relayName;
            route.generation++;
        }
        if (relayName.equals(route.relayName)) {
            route.confirmationMillis = loop.getMonotonicMillis();
        }
        if (!probe.isAnswer()) {
            direct.send(relayName, new RouteProbe(getLocalNode(), probe.origin().name(), true));
        }
    }

    private void deliverEnvelope(Envelope envelope) {
        Message message;
        try {
            message = codec.decodeValue(envelope.body());
        } catch (IOException exception) {
            LOG.warn("dropping a relayed message from {}: {}", envelope.origin().name(), exception.getMessage());
            return;
        }
        handlers.forEach((protocol, handler) -> {
            if (protocol.isInstance(message) && message.isRelayable()) {
                handler.accept(envelope.origin(), message);
            }
        });
    }

    private Route getRoute(String nodeName) {
        return routesByNode.computeIfAbsent(nodeName, _ -> new Route());
    }
}
