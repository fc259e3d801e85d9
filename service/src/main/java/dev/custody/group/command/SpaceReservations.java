package dev.custody.group.command;

import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** The space that a shard's primaries have set aside for the survivors' deltas of resyncs that are under way. */
public final class SpaceReservations {
    private final Map<UUID, Long> bytesByGroup = new HashMap<>();
    private final AtomicLong nodeTotalBytes;

    public SpaceReservations(AtomicLong nodeTotalBytes) {
        this.nodeTotalBytes = nodeTotalBytes;
    }

    /** Includes the other shards of the node. */
    public long getTotalBytes() {
        return nodeTotalBytes.get();
    }

    void reserveSpace(UUID groupId, long byteCount) {
        releaseSpace(groupId);
        bytesByGroup.put(groupId, byteCount);
        nodeTotalBytes.addAndGet(byteCount);
    }

    public void releaseSpace(UUID groupId) {
        Long byteCount = bytesByGroup.remove(groupId);
        if (byteCount != null) {
            nodeTotalBytes.addAndGet(-byteCount);
        }
    }
}
