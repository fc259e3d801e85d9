package dev.custody.runtime.flow;

import java.util.EnumMap;
import java.util.Map;

/** The total time that one shard's writes, or its chunks, have waited for each reason. Thread-safe. */
public final class WaitTimes {
    private final Map<WaitReason, Long> totalMillis = new EnumMap<>(WaitReason.class);

    synchronized void addMillis(WaitReason reason, long waitMillis) {
        totalMillis.merge(reason, waitMillis, Long::sum);
    }

    public synchronized long getMillis(WaitReason reason) {
        return totalMillis.getOrDefault(reason, 0L);
    }
}
