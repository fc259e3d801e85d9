package dev.custody.group.peer;

import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.Layout;
import dev.custody.mirror.SnapshotChain;
import dev.custody.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Places a replica's unmirrored writes on its node's monotonic clock. The log holds wall-clock times, which alone would
 * understate the age after a backward step, or after a failover to a node whose clock is behind. Every replica
 * therefore also notes when the first write of each layer arrived, and the earlier of the two times counts. A replica that has
 * restarted or caught up has only estimates, until a primary that knows the ages logs them.
 */
public final class WriteTimes {
    /** With {@code isEstimate}, the write may be older than both times by any amount. */
    private record FirstWrite(long wallClockMillis, long monotonicMillis, boolean isEstimate) {
        FirstWrite mergeWith(FirstWrite other) {
            return new FirstWrite(
                    Math.min(wallClockMillis, other.wallClockMillis),
                    Math.min(monotonicMillis, other.monotonicMillis),
                    isEstimate || other.isEstimate);
        }
    }

    private final EventLoop loop;
    private final GroupState state;
    private final SnapshotChain chain;
    private final Map<Long, FirstWrite> firstWritesByLayerId = new HashMap<>();

    /** The earliest of those times on each clock. Every write's reply reads it. */
    private @Nullable FirstWrite oldestWrite;

    private boolean isHeadWritten;

    /** The RPO that no acknowledgement has exceeded since {@code holdStartMillis}; null while writes are not held at it. */
    private @Nullable Long heldRpoMillis;

    private long holdStartMillis;

    public WriteTimes(EventLoop loop, GroupState state) {
        this.loop = loop;
        this.state = state;
        this.chain = state.getChain();
        recordChain(null);
    }

    /** Call it after a write has been applied, with its {@link ArrivalTimes#pollArrivalMillis}. */
    public void recordWrite(@Nullable Long arrivalMillis) {
        if (!isHeadWritten) {
            recordChain(arrivalMillis);
        }
    }

    /** Call it after any other entry has been applied. */
    public void recordChain(@Nullable Long arrivalMillis) {
        long seenMillis = Objects.requireNonNullElse(arrivalMillis, loop.getMonotonicMillis());
        Map<Long, Long> loggedTimes = chain.listUnmirroredWriteTimes();
        loggedTimes.forEach((layerId, wallClockMillis) -> firstWritesByLayerId.putIfAbsent(
                layerId,
                new FirstWrite(
                        wallClockMillis,
                        Math.min(seenMillis, toMonotonicMillis(wallClockMillis)),
                        arrivalMillis == null)));
        for (long layerId : List.copyOf(firstWritesByLayerId.keySet())) {
            if (!loggedTimes.containsKey(layerId)) {
                mergeWrite(layerId, Objects.requireNonNull(firstWritesByLayerId.remove(layerId)), loggedTimes.keySet());
            }
        }
        isHeadWritten = firstWritesByLayerId.containsKey(chain.getHeadLayerId());
        oldestWrite = firstWritesByLayerId.values().stream()
                .reduce(FirstWrite::mergeWith)
                .orElse(null);
        Layout layout = chain.getLayout();
        // A drill has no peer, and holds no write whatever its policy.
        Long rpoMillis =
                layout != null && state.holdsObjective() && state.getCustody().peer() != null
                        ? layout.spec().rpoMillis()
                        : null;
        if (!Objects.equals(rpoMillis, heldRpoMillis)) {
            heldRpoMillis = rpoMillis;
            holdStartMillis = loop.getMonotonicMillis();
        }
    }

    /** Returns an upper bound on the lag that any primary's acknowledgements have caused. */
    long computeMaxHeldLagMillis() {
        return heldRpoMillis == null
                ? Long.MAX_VALUE
                : Math.max(heldRpoMillis, measureFromOldestWrite(holdStartMillis));
    }

    /** Takes the primary's {@link #describeAges}. An age only rises. An entry without {@code arrivalMillis} ends no estimate. */
    public void recordAges(GroupCommand.RecordWriteAges ages, @Nullable Long arrivalMillis) {
        if (arrivalMillis != null) {
            firstWritesByLayerId.replaceAll(
                    (layerId, write) -> ages.ageMillisByLayerId().containsKey(layerId)
                            ? new FirstWrite(write.wallClockMillis(), write.monotonicMillis(), false)
                            : write);
        }
        long endMillis = Objects.requireNonNullElse(arrivalMillis, loop.getMonotonicMillis());
        ages.ageMillisByLayerId()
                .forEach((layerId, ageMillis) -> mergeWrite(
                        layerId,
                        new FirstWrite(
                                loop.getWallClockMillis() - ageMillis,
                                endMillis - ageMillis,
                                ages.estimatedLayerIds().contains(layerId)),
                        firstWritesByLayerId.keySet()));
        recordChain(arrivalMillis);
    }

    GroupCommand.RecordWriteAges describeAges() {
        Map<Long, Long> ageMillisByLayerId = new TreeMap<>();
        firstWritesByLayerId.forEach((layerId, write) ->
                ageMillisByLayerId.put(layerId, measureFromWrite(write, loop.getMonotonicMillis())));
        return new GroupCommand.RecordWriteAges(
                ageMillisByLayerId,
                ageMillisByLayerId.keySet().stream()
                        .filter(layerId -> Objects.requireNonNull(firstWritesByLayerId.get(layerId))
                                .isEstimate())
                        .toList());
    }

    /** Returns whether {@link #measureFromOldestWrite} is an upper bound. */
    boolean isAgeKnown() {
        return oldestWrite == null || !oldestWrite.isEstimate();
    }

    /** Returns whether {@link #measureAgeAfter} is an upper bound. */
    boolean isAgeKnownAfter(long layerId) {
        return firstWritesByLayerId.entrySet().stream()
                .noneMatch(entry -> entry.getKey() > layerId && entry.getValue().isEstimate());
    }

    /** The writes of a layer that was dropped without a standby's acknowledgement are now in the next one. */
    private void mergeWrite(long layerId, FirstWrite write, Set<Long> retainedIds) {
        if (layerId > chain.getOldest().layerId()) {
            retainedIds.stream()
                    .filter(retainedId -> retainedId >= layerId)
                    .min(Long::compare)
                    .ifPresent(nextId -> firstWritesByLayerId.merge(nextId, write, FirstWrite::mergeWith));
        }
    }

    /** Returns the age of the oldest unmirrored write that the snapshot of {@code layerId} lacks; 0 only without one. */
    long measureAgeAfter(long layerId) {
        return firstWritesByLayerId.entrySet().stream()
                .filter(entry -> entry.getKey() > layerId)
                .mapToLong(entry -> measureFromWrite(entry.getValue(), loop.getMonotonicMillis()))
                .max()
                .orElse(0);
    }

    /** Returns the time from the oldest unmirrored write to {@code endMillis}, a monotonic time; 0 only without one. */
    long measureFromOldestWrite(long endMillis) {
        return oldestWrite == null ? 0 : measureFromWrite(oldestWrite, endMillis);
    }

    private long measureFromWrite(FirstWrite write, long endMillis) {
        long startMillis = Math.min(write.monotonicMillis(), toMonotonicMillis(write.wallClockMillis()));
        // The extra millisecond covers the truncation of both times.
        return Math.max(0, endMillis - startMillis) + 1;
    }

    private long toMonotonicMillis(long wallClockMillis) {
        return loop.getMonotonicMillis() - (loop.getWallClockMillis() - wallClockMillis);
    }
}
