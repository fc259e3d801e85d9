package dev.custody.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;

/** The one sequence of values that every replica of a group must apply, as seen from outside the region. */
final class History {
    private final List<Long> values = new ArrayList<>();
    private int acknowledgedCount;
    private int readCount;
    private long commitIndex;

    /** The first replica to apply a position defines its value, because a replica applies only committed entries. */
    void recordApplied(int position, long value, long logIndex) {
        commitIndex = Math.max(commitIndex, logIndex);
        if (position == values.size()) {
            values.add(value);
        }
        assertEquals(values.get(position), value, () -> "the committed value at position=" + position + " changed");
    }

    void recordAcknowledged(int valueCount, long lastValue) {
        assertEquals(values.get(valueCount - 1), lastValue, "a commit callback ran at another entry than its own");
        acknowledgedCount = Math.max(acknowledgedCount, valueCount);
    }

    void recordRead(int acknowledgedCountAtCall, int observedCount) {
        readCount++;
        assertTrue(
                observedCount >= acknowledgedCountAtCall,
                () -> "stale read: observedCount=%d, acknowledgedCount=%d"
                        .formatted(observedCount, acknowledgedCountAtCall));
    }

    /** Forgets the values from {@code valueCount} on, whose loss an operator has accepted. */
    void discardFrom(int valueCount) {
        values.subList(valueCount, values.size()).clear();
        commitIndex = 0;
        acknowledgedCount = Math.min(acknowledgedCount, valueCount);
    }

    /** Returns the highest log index that any replica has applied. */
    long getCommitIndex() {
        return commitIndex;
    }

    List<Long> listValues() {
        return values;
    }

    int getAcknowledgedCount() {
        return acknowledgedCount;
    }

    int getReadCount() {
        return readCount;
    }
}
