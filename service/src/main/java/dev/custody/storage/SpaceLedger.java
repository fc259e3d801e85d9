package dev.custody.storage;

import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The claims on one node's volume that its free space does not show, for all shards. Thread-safe. */
public final class SpaceLedger {
    public enum Purpose {
        /** The unwritten part of a replica's copy. It waits for no resync, because a cut can stall that indefinitely. */
        REBUILD,
        /** The unstaged part of a survivor's delta. */
        RESYNC,
        /** The right to stage a delta in the volume's reserve. Its unit is a holder, not a byte. */
        RESERVE_LOCK
    }

    private record Claim(Purpose purpose, UUID groupId) {}

    private final Map<Claim, Long> bytesByClaim = new HashMap<>();
    private final Map<Purpose, Long> bytesByPurpose = new ConcurrentHashMap<>();
    private final Map<String, Long> discardableBytesByNodeName = new ConcurrentHashMap<>();

    private final AtomicLong retainedLogBytes = new AtomicLong();

    /** Replaces the group's reservation. A {@code byteCount} of 0 ends it. */
    public synchronized void setReservation(Purpose purpose, UUID groupId, long byteCount) {
        var claim = new Claim(purpose, groupId);
        Long previousBytes = byteCount == 0 ? bytesByClaim.remove(claim) : bytesByClaim.put(claim, byteCount);
        bytesByPurpose.merge(purpose, byteCount - requireNonNullElse(previousBytes, 0L), Long::sum);
    }

    /** Like {@link #setReservation}, if {@code byteCount} fit in {@code availableBytes} beside the competing reservations. */
    public synchronized boolean tryReserveBytes(Purpose purpose, UUID groupId, long byteCount, long availableBytes) {
        if (byteCount > Math.max(0, availableBytes - countCompetingBytes(purpose, groupId))) {
            return false;
        }
        setReservation(purpose, groupId, byteCount);
        return true;
    }

    /** Returns the other reservations to which that of the group must yield. */
    public synchronized long countCompetingBytes(Purpose purpose, UUID groupId) {
        return getReservedBytes(purpose)
                + (purpose == Purpose.RESYNC ? getReservedBytes(Purpose.REBUILD) : 0)
                - bytesByClaim.getOrDefault(new Claim(purpose, groupId), 0L);
    }

    /** Returns the size of the log that all shards keep only for other replicas, including files that await their deletion. */
    public long getRetainedLogBytes() {
        return retainedLogBytes.get();
    }

    public void addRetainedLogBytes(long byteCount) {
        retainedLogBytes.addAndGet(byteCount);
    }

    public long getReservedBytes(Purpose purpose) {
        return bytesByPurpose.getOrDefault(purpose, 0L);
    }

    /** Returns what a shortage would discard on {@code nodeName}, of the groups that this node stores too. */
    public long getDiscardableBytes(String nodeName) {
        return discardableBytesByNodeName.getOrDefault(nodeName, 0L);
    }

    public void addDiscardableBytes(List<String> nodeNames, long byteCount) {
        nodeNames.forEach(name -> discardableBytesByNodeName.merge(name, byteCount, Long::sum));
    }
}
