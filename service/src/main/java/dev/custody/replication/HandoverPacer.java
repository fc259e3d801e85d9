package dev.custody.replication;

import dev.custody.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Limits the rate at which a shard hands over its primaries. A group serves until its turn, and stalls from then until
 * its successor has committed, so handing over all at once would make each wait for the others.
 */
final class HandoverPacer {
    private static final int HANDOVERS_PER_INTERVAL = 8;
    private static final Duration INTERVAL = Duration.ofMillis(50);

    private final EventLoop loop;
    private final SequencedSet<Replica> waitingReplicas = new LinkedHashSet<>();
    private int handoverCount;

    HandoverPacer(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns whether {@code replica} may hand over now. If not, it is reconciled again when it may. */
    boolean tryStartHandover(Replica replica) {
        if (handoverCount == HANDOVERS_PER_INTERVAL) {
            waitingReplicas.add(replica);
            return false;
        }
        if (handoverCount++ == 0) {
            loop.schedule(INTERVAL, this::startNextInterval);
        }
        return true;
    }

    void removeReplica(Replica replica) {
        waitingReplicas.remove(replica);
    }

    private void startNextInterval() {
        handoverCount = 0;
        while (handoverCount < HANDOVERS_PER_INTERVAL && !waitingReplicas.isEmpty()) {
            waitingReplicas.removeFirst().reconcileState();
        }
    }
}
