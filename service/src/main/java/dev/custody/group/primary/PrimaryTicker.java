package dev.custody.group.primary;

import dev.custody.runtime.DeferredTasks;
import dev.custody.runtime.DeferredTasks.Priority;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Passes time to a shard's primaries, at an interval that depends on their {@link Activity}, and to all of them whenever
 * the link changes. A primary that understates its activity is therefore late by a few seconds at most.
 */
public final class PrimaryTicker {
    public enum Activity {
        /** Has requests or data under way, and is advanced on every tick. */
        BUSY,
        /** Waits for a timeout, and is advanced once a second. */
        WAITING,
        /** Is in contact with its peer and has nothing to do until a message arrives. */
        IDLE
    }

    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    private static final long WAITING_INTERVAL_MILLIS = 1_000;
    private static final long IDLE_INTERVAL_MILLIS = 5_000;

    /** A longer interval between two ticks means that this process was paused. */
    private static final long PAUSE_MILLIS = 2_000;

    private record LinkState(String nodeName, boolean isReachable, long connectionGeneration) {}

    private record ReachabilityChange(boolean isReachable, long timeMillis) {}

    /** What the ticker needs of a group's primary. */
    public interface Primary {
        Priority getPriority();

        void advance(long nowMillis);

        Activity computeActivity();
    }

    private final EventLoop loop;
    private final DeferredTasks deferredTasks;
    private final Network link;
    private final Collection<? extends Primary> primaries;
    private final Set<Primary> busyPrimaries = new LinkedHashSet<>();

    /** Includes the busy ones. */
    private final Set<Primary> nonIdlePrimaries = new LinkedHashSet<>();

    /** The primaries whose advance is queued, with its highest priority. It is never iterated. */
    private final Map<Primary, Priority> queuedPriorities = new HashMap<>();

    private final Map<String, ReachabilityChange> lastChangesByPeerNode = new HashMap<>();

    private List<LinkState> linkStates = List.of();
    private long nextWaitingMillis = Long.MIN_VALUE;
    private long nextIdleMillis = Long.MIN_VALUE;
    private long lastTickMillis;
    private long resumeMillis;

    /** {@code primaries} is a live view of the shard's primaries. */
    public PrimaryTicker(
            EventLoop loop, DeferredTasks deferredTasks, Network link, Collection<? extends Primary> primaries) {
        this.loop = loop;
        this.deferredTasks = deferredTasks;
        this.link = link;
        this.primaries = primaries;
    }

    public void start() {
        lastTickMillis = loop.getMonotonicMillis();
        resumeMillis = lastTickMillis;
        loop.scheduleRepeatedly(
                () -> nonIdlePrimaries.isEmpty() && queuedPriorities.isEmpty()
                        ? EventLoop.IDLE_TICK_INTERVAL
                        : TICK_INTERVAL,
                this::runTick);
    }

    /** Returns when this process last started or resumed from a pause. Silence before that time proves nothing. */
    public long computeResumeMillis(long nowMillis) {
        return nowMillis - lastTickMillis > PAUSE_MILLIS ? nowMillis : resumeMillis;
    }

    /** Returns for how long, until {@code endMillis}, the reachability of {@code peerNode} had been {@code isReachable}. */
    long measureReachabilityMillis(String peerNode, boolean isReachable, long endMillis) {
        ReachabilityChange change = lastChangesByPeerNode.get(peerNode);
        return change == null || change.isReachable() != isReachable || link.isReachable(peerNode) != isReachable
                ? 0
                : endMillis - Math.max(change.timeMillis(), computeResumeMillis(loop.getMonotonicMillis()));
    }

    public void markBusy(Primary primary) {
        if (busyPrimaries.add(primary)) {
            nonIdlePrimaries.add(primary);
        }
    }

    /** Advances the primary in a deferred task, once for all the requests that precede that task. */
    public void requestAdvance(Primary primary) {
        Priority priority = primary.getPriority();
        if (queuedPriorities.get(primary) != Priority.HIGH && queuedPriorities.put(primary, priority) != priority) {
            deferredTasks.addTask(priority, () -> advanceIfQueued(primary));
        }
    }

    public void removePrimary(Primary primary) {
        queuedPriorities.remove(primary);
        busyPrimaries.remove(primary);
        nonIdlePrimaries.remove(primary);
    }

    private void runTick() {
        long nowMillis = loop.getMonotonicMillis();
        resumeMillis = computeResumeMillis(nowMillis);
        lastTickMillis = nowMillis;
        selectDuePrimaries(nowMillis).forEach(this::requestAdvance);
    }

    private void advanceIfQueued(Primary primary) {
        if (queuedPriorities.remove(primary) == null) {
            return;
        }
        primary.advance(loop.getMonotonicMillis());
        switch (primary.computeActivity()) {
            case BUSY -> markBusy(primary);
            case WAITING -> {
                busyPrimaries.remove(primary);
                nonIdlePrimaries.add(primary);
            }
            case IDLE -> {
                busyPrimaries.remove(primary);
                nonIdlePrimaries.remove(primary);
            }
        }
    }

    private Collection<? extends Primary> selectDuePrimaries(long nowMillis) {
        if (updateLinkStates() || nowMillis >= nextIdleMillis) {
            nextIdleMillis = nowMillis + IDLE_INTERVAL_MILLIS;
            return primaries;
        }
        if (nowMillis >= nextWaitingMillis) {
            nextWaitingMillis = nowMillis + WAITING_INTERVAL_MILLIS;
            return nonIdlePrimaries;
        }
        return busyPrimaries;
    }

    /** Returns whether any node of the peer region has come, gone or reconnected. */
    private boolean updateLinkStates() {
        List<LinkState> previousStates = linkStates;
        linkStates = new ArrayList<>();
        for (String nodeName : link.listNodes()) {
            boolean isReachable = link.isReachable(nodeName);
            linkStates.add(new LinkState(nodeName, isReachable, link.getConnectionGeneration(nodeName)));
            ReachabilityChange change = lastChangesByPeerNode.get(nodeName);
            if (change == null || change.isReachable() != isReachable) {
                lastChangesByPeerNode.put(nodeName, new ReachabilityChange(isReachable, lastTickMillis));
            }
        }
        return !linkStates.equals(previousStates);
    }
}
