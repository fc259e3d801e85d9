package dev.custody.lab.link;

import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Start-time fair queueing: the flow that has sent the fewest bytes goes next. A flow that was idle returns with credit
 * for one packet, so a heartbeat precedes all bulk flows however many there are, and still cannot starve them.
 */
final class FairQueue<F extends FairQueue.Flow> {
    /** An element of at most one queue. */
    static class Flow {
        long virtualTimeBytes;
    }

    private final PriorityQueue<F> flows = new PriorityQueue<>(Comparator.comparingLong(flow -> flow.virtualTimeBytes));
    private long virtualTimeBytes;

    boolean isEmpty() {
        return flows.isEmpty();
    }

    void addIdleFlow(F flow, int packetBytes) {
        flow.virtualTimeBytes = Math.max(flow.virtualTimeBytes, virtualTimeBytes - packetBytes);
        flows.add(flow);
    }

    F removeNextFlow() {
        F flow = flows.remove();
        virtualTimeBytes = Math.max(virtualTimeBytes, flow.virtualTimeBytes);
        return flow;
    }

    void requeueFlow(F flow, int sentBytes) {
        flow.virtualTimeBytes += sentBytes;
        flows.add(flow);
    }
}
