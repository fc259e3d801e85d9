package dev.custody.group;

import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Passes time to a shard's primaries: on every tick to the busy ones, and to all of them once a second and whenever the
 * link changes. A primary that is wrongly taken for idle is therefore late by a second at most.
 */
final class PrimaryTicker {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    /** Below the interval that {@link LagControl} takes for a pause of the process. */
    private static final long SWEEP_INTERVAL_MILLIS = 1_000;

    private record LinkState(String nodeName, boolean isReachable, long connectionGeneration) {}

    private final EventLoop loop;
    private final Network link;
    private final Collection<GroupPrimary> primaries;
    private final Set<GroupPrimary> busyPrimaries = new LinkedHashSet<>();

    private List<LinkState> linkStates = List.of();
    private long nextSweepMillis = Long.MIN_VALUE;

    /** {@code primaries} is a live view of the shard's primaries. */
    PrimaryTicker(EventLoop loop, Network link, Collection<GroupPrimary> primaries) {
        this.loop = loop;
        this.link = link;
        this.primaries = primaries;
    }

    void start() {
        loop.scheduleRepeatedly(TICK_INTERVAL, this::runTick);
    }

    void markBusy(GroupPrimary primary) {
        busyPrimaries.add(primary);
    }

    void removePrimary(GroupPrimary primary) {
        busyPrimaries.remove(primary);
    }

    private void runTick() {
        long nowMillis = loop.getMonotonicMillis();
        boolean isSweep = updateLinkStates() || nowMillis >= nextSweepMillis;
        if (isSweep) {
            nextSweepMillis = nowMillis + SWEEP_INTERVAL_MILLIS;
        }
        for (GroupPrimary primary : List.copyOf(isSweep ? primaries : busyPrimaries)) {
            primary.advance(nowMillis);
            if (primary.isIdle()) {
                busyPrimaries.remove(primary);
            } else {
                busyPrimaries.add(primary);
            }
        }
    }

    /** Returns whether any node of the peer region has come, gone or reconnected. */
    private boolean updateLinkStates() {
        List<LinkState> previousStates = linkStates;
        linkStates = new ArrayList<>();
        for (String nodeName : link.listNodes()) {
            linkStates.add(new LinkState(nodeName, link.isReachable(nodeName), link.getConnectionGeneration(nodeName)));
        }
        return !linkStates.equals(previousStates);
    }
}
