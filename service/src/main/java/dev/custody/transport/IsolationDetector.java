package dev.custody.transport;

import dev.custody.model.NodeId;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.RelayMessage.RouteProbe;
import java.time.Duration;
import java.util.List;

/**
 * Tells whether any other node of the region can exchange messages with this shard. It sends probes to itself through
 * each of them in turn. No relay helps a node for which none returns, although it may still reach ZooKeeper.
 */
public final class IsolationDetector {
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_UNANSWERED_PROBE_COUNT = 8;

    private final Network direct;
    private int probeCount;
    private int unansweredProbeCount;
    private volatile boolean isIsolated;

    IsolationDetector(EventLoop loop, Network direct) {
        this.direct = direct;
        loop.scheduleRepeatedly(PROBE_INTERVAL, this::sendProbe);
    }

    /** Any thread may call it. */
    public boolean isIsolated() {
        return isIsolated;
    }

    void recordReturnedProbe() {
        unansweredProbeCount = 0;
        isIsolated = false;
    }

    private void sendProbe() {
        isIsolated |= ++unansweredProbeCount > MAX_UNANSWERED_PROBE_COUNT;
        NodeId localNode = direct.getLocalNode();
        List<String> relays = RelayingNetwork.listRelayCandidates(direct);
        if (!relays.isEmpty()) {
            direct.send(
                    relays.get(Math.floorMod(probeCount++, relays.size())),
                    new RouteProbe(localNode, localNode.name(), true));
        }
    }
}
