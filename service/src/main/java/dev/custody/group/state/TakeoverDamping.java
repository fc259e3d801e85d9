package dev.custody.group.state;

import dev.custody.model.Stored;
import java.util.List;
import java.util.stream.Stream;

/**
 * The recent automatic takeovers of both regions.
 *
 * @param lastEpoch the epoch of the last one that was counted
 * @param remainingMillis for how much longer each one counts
 */
public record TakeoverDamping(
        @Stored("lastEpoch") long lastEpoch,
        @Stored("remainingMillis") List<Long> remainingMillis) {
    static final TakeoverDamping NONE = new TakeoverDamping(0, List.of());

    private static final int MAX_DOUBLING_COUNT = 5;

    /** Doubles {@code periodMillis} for each takeover, up to {@link #MAX_DOUBLING_COUNT} times. */
    public long extendPeriod(long periodMillis) {
        return periodMillis << Math.min(MAX_DOUBLING_COUNT, remainingMillis.size());
    }

    public TakeoverDamping addTakeover(long epoch, long windowMillis) {
        return new TakeoverDamping(
                epoch,
                Stream.concat(remainingMillis.stream(), Stream.of(windowMillis)).toList());
    }

    /** Merges only a later {@code lastEpoch}, because the regions would otherwise renew each other's expired entries. */
    public TakeoverDamping mergeWithPeer(TakeoverDamping peer) {
        if (peer.lastEpoch <= lastEpoch) {
            return this;
        }
        if (peer.remainingMillis.isEmpty()) {
            return new TakeoverDamping(peer.lastEpoch, remainingMillis);
        }
        // A peer that has lost state may lack this region's entries.
        return peer.remainingMillis.size() > remainingMillis.size()
                ? peer
                : addTakeover(peer.lastEpoch, peer.remainingMillis.getLast());
    }

    public TakeoverDamping subtractTime(long elapsedMillis) {
        return new TakeoverDamping(
                lastEpoch,
                remainingMillis.stream()
                        .map(millis -> millis - elapsedMillis)
                        .filter(millis -> millis > 0)
                        .toList());
    }
}
