package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.runtime.flow.RateEstimator;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Finds the member that alone limits a bulk transfer. Any bottleneck accumulates a queue, however small its deficit, so
 * a follower, whose removal costs a copy, must also have halved the rate. A slow primary hides the
 * others' rate, but only hands over.
 */
final class SlowMemberDetector {
    /** Above the silence after which a member counts as failed, and a few times the cost of a handover. */
    static final int LAG_TICKS = 12;

    /** A queue in front of the primary drains whenever the sender's window is full, so fewer samples show it. */
    private static final int MIN_PRIMARY_SAMPLE_COUNT = LAG_TICKS / 2;

    private static final int MIN_FOLLOWER_SAMPLE_COUNT = LAG_TICKS - 2;

    /** A window of the largest entries. A joiner that is closer would be admitted again at once. */
    static final int MIN_LAG_COUNT = 16;

    private static final int MIN_SLOWDOWN_FACTOR = 2;
    private static final long TICK_MILLIS = FailureDetector.TICK_INTERVAL.toMillis();
    private static final long PEAK_INTERVAL_MILLIS = 2 * TICK_MILLIS;

    private final NodeId primaryNode;
    private final RateEstimator appends = new RateEstimator(LAG_TICKS * TICK_MILLIS);
    private final Queue<Optional<NodeId>> laggingMembers = new ArrayDeque<>();
    private long peakBytesPerSecond;
    private long lastSampleTick = Long.MIN_VALUE;
    private long unsampledBytes;

    SlowMemberDetector(NodeId primaryNode) {
        this.primaryNode = primaryNode;
    }

    void recordAppend(int byteCount) {
        unsampledBytes += byteCount;
    }

    /**
     * Takes at most one sample for each {@code tick}, and returns the member that has just proved slow, if any.
     *
     * @param positions for each of at least two members, its durable index plus the payloads that it holds beyond that
     */
    @Nullable
    NodeId samplePositions(long tick, Map<NodeId, Long> positions) {
        if (tick == lastSampleTick) {
            return null;
        }
        boolean isConsecutive = tick == lastSampleTick + 1;
        NodeId member = findLaggingMember(positions);
        if (!isConsecutive) {
            laggingMembers.clear();
        } else if (laggingMembers.size() == LAG_TICKS) {
            laggingMembers.remove();
        }
        laggingMembers.add(Optional.ofNullable(member));
        int sampleCount = member == null ? 0 : Collections.frequency(laggingMembers, Optional.of(member));
        long bytesPerSecond = sampleRate(tick, isConsecutive ? unsampledBytes : 0);
        boolean isSlow = primaryNode.equals(member)
                ? sampleCount >= MIN_PRIMARY_SAMPLE_COUNT
                : sampleCount >= MIN_FOLLOWER_SAMPLE_COUNT && bytesPerSecond * MIN_SLOWDOWN_FACTOR < peakBytesPerSecond;
        if (!isSlow || laggingMembers.size() < LAG_TICKS) {
            return null;
        }
        laggingMembers.clear();
        return member;
    }

    private long sampleRate(long tick, long byteCount) {
        long nowMillis = tick * TICK_MILLIS;
        appends.addBytes(nowMillis, byteCount);
        lastSampleTick = tick;
        unsampledBytes = 0;
        long recentBytes = appends.countRecentBytes(nowMillis, PEAK_INTERVAL_MILLIS);
        peakBytesPerSecond = Math.max(peakBytesPerSecond, recentBytes * 1000 / PEAK_INTERVAL_MILLIS);
        return appends.getBytesPerSecond(nowMillis);
    }

    private @Nullable NodeId findLaggingMember(Map<NodeId, Long> positions) {
        List<Map.Entry<NodeId, Long>> members = positions.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList();
        NodeId lastMember = members.getFirst().getKey();
        return members.get(1).getValue() - members.getFirst().getValue() >= MIN_LAG_COUNT ? lastMember : null;
    }
}
