package dev.custody.model;

import java.util.Map;
import java.util.TreeMap;

/**
 * The holds that apply to every copy of a backup. Each region changes its own record, and merges the peer's. Merging is
 * idempotent, commutative and associative, so a record may arrive late, twice or out of order.
 *
 * <p>An unhold releases only the versions that its region has seen. A hold that it has not seen therefore survives it.
 *
 * @param versions by region name, the version of that region's latest hold or unhold
 * @param releasedVersions by region name, the latest version that an unhold has seen
 * @param lockEndMillis the wall-clock time before which no request can end the hold, or 0
 * @param lockRemainingMillis the time that this region must still count on monotonic clocks; 0 once the lock has ended
 */
public record HoldRecord(
        @Wire(1) @Stored("versions") Map<String, Long> versions,
        @Wire(2) @Stored("releasedVersions") Map<String, Long> releasedVersions,
        @Wire(3) @Stored("lockEndMillis") long lockEndMillis,
        @Wire(4) @Stored("lockRemainingMillis") long lockRemainingMillis) {
    public static final HoldRecord NONE = new HoldRecord(Map.of(), Map.of(), 0, 0);

    /** The version of a hold or an unhold that a release before 0.4.0 made. Any other is at least a wall-clock time. */
    public static final long CONVERTED_VERSION = 1;

    public boolean hasOnlyConvertedChanges() {
        return versions.values().stream().allMatch(version -> version == CONVERTED_VERSION);
    }

    /** Ignores the lock. */
    public boolean hasUnreleasedHold() {
        return !versions.equals(releasedVersions);
    }

    public boolean isLocked() {
        return lockRemainingMillis > 0;
    }

    /** A version is at least {@code nowMillis}, so that a region which has lost its record reuses no released one. */
    public HoldRecord withChange(String regionName, boolean held, long nowMillis) {
        long version = Math.max(versions.getOrDefault(regionName, 0L) + 1, nowMillis);
        Map<String, Long> newVersions = mergeVersions(versions, Map.of(regionName, version));
        return new HoldRecord(newVersions, held ? releasedVersions : newVersions, lockEndMillis, lockRemainingMillis);
    }

    /** Never shortens the lock. A longer duration always gets a later end, by which the peer recognizes it. */
    public HoldRecord withLock(long endMillis, long nowMillis) {
        long durationMillis = endMillis - nowMillis;
        long newEndMillis = Math.max(endMillis, lockEndMillis + (durationMillis > lockRemainingMillis ? 1 : 0));
        return new HoldRecord(versions, releasedVersions, newEndMillis, Math.max(durationMillis, lockRemainingMillis));
    }

    public HoldRecord withLockRemainingMillis(long remainingMillis) {
        return new HoldRecord(versions, releasedVersions, lockEndMillis, remainingMillis);
    }

    public HoldRecord mergeWith(HoldRecord other) {
        return new HoldRecord(
                mergeVersions(versions, other.versions),
                mergeVersions(releasedVersions, other.releasedVersions),
                Math.max(lockEndMillis, other.lockEndMillis),
                Math.max(lockRemainingMillis, other.lockEndMillis > lockEndMillis ? other.lockRemainingMillis : 0));
    }

    public boolean includesRecord(HoldRecord other) {
        return mergeWith(other).equals(this);
    }

    private static Map<String, Long> mergeVersions(Map<String, Long> first, Map<String, Long> second) {
        Map<String, Long> merged = new TreeMap<>(first);
        second.forEach((regionName, version) -> merged.merge(regionName, version, Math::max));
        return merged;
    }
}
