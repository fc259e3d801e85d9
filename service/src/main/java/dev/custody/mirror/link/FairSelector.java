package dev.custody.mirror.link;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Start-time fair queueing: selects the candidate that has had the least service for its weight. Idling earns none. */
final class FairSelector<T> {
    private final Map<T, Double> finishTimes = new HashMap<>();
    private double virtualTime;

    /** Returns null if no candidate is eligible. Of equal candidates, the first is selected. */
    @Nullable
    T selectNext(Iterable<T> candidates, Predicate<T> isEligible) {
        T selected = null;
        double selectedStartTime = Double.POSITIVE_INFINITY;
        for (T candidate : candidates) {
            if (isEligible.test(candidate) && getStartTime(candidate) < selectedStartTime) {
                selected = candidate;
                selectedStartTime = getStartTime(candidate);
            }
        }
        return selected;
    }

    void recordService(T candidate, long byteCount, double weight) {
        virtualTime = getStartTime(candidate);
        finishTimes.put(candidate, virtualTime + byteCount / weight);
    }

    void removeCandidate(T candidate) {
        finishTimes.remove(candidate);
    }

    double getStartTime(T candidate) {
        return Math.max(virtualTime, finishTimes.getOrDefault(candidate, virtualTime));
    }
}
