package dev.custody.storage;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/** The sizes that the state machines of a shard's replicas report, against their common limit. They are all on the heap. */
public final class StateBudget {
    private final long limitBytes;
    private final Map<UUID, Long> bytesByGroupId = new HashMap<>();
    private long totalBytes;

    public StateBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public void recordSize(UUID groupId, long byteCount) {
        removeGroup(groupId);
        bytesByGroupId.put(groupId, byteCount);
        totalBytes += byteCount;
    }

    public boolean hasRoom(long addedBytes) {
        return totalBytes + addedBytes <= limitBytes;
    }

    public void removeGroup(UUID groupId) {
        totalBytes -= Objects.requireNonNullElse(bytesByGroupId.remove(groupId), 0L);
    }
}
