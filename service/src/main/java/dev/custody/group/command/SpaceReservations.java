package dev.custody.group.command;

import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/** The space that a shard's primaries have set aside for the survivors' deltas of resyncs that are under way. */
public final class SpaceReservations {
    private final Map<UUID, Long> bytesByGroup = new HashMap<>();
    private long totalBytes;

    public long getTotalBytes() {
        return totalBytes;
    }

    void reserveSpace(UUID groupId, long byteCount) {
        releaseSpace(groupId);
        bytesByGroup.put(groupId, byteCount);
        totalBytes += byteCount;
    }

    public void releaseSpace(UUID groupId) {
        Long byteCount = bytesByGroup.remove(groupId);
        totalBytes -= byteCount == null ? 0 : byteCount;
    }
}
