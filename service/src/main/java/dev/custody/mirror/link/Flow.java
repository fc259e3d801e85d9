package dev.custody.mirror.link;

/** A source of bulk data for the link. After any change, it calls {@link FlowScheduler#handleFlowChange}. */
public interface Flow {
    Precedence getPrecedence();

    /** Returns an estimate of all the bytes that the flow has yet to send. */
    long getUnsentBytes();

    /** Returns how much of that its receiver can take now; 0 if the flow waits for anything but credit. */
    long getSendableBytes();

    /** Returns the bytes that are presumed to be on the link or queued for it. */
    long getInFlightBytes();

    /** Returns false during a short local wait, for which the flow keeps its credit. */
    boolean isReady();

    /** Returns the flow's rate if its own nodes limit it, so that more credit would not raise it; otherwise 0. */
    long getNodeLimitedBytesPerSecond();

    /**
     * Starts to send one chunk of about {@code maxBytes} at most, and returns the bytes to charge for it. The flow
     * corrects that number through {@link FlowScheduler#adjustCharge} if the chunk turns out smaller or larger.
     */
    int startChunk(TrafficClass trafficClass, int maxBytes);
}
