package dev.custody.witness;

import dev.custody.model.Stored;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The witness's durable state. Each region stores a copy, from which a restarted witness learns it again.
 *
 * @param settingsVersion that of the {@link RegionWitness} under which the record was made
 * @param version rises with each change, and numbers the revocations
 * @param revocations the number of each region's last revocation
 * @param revokedRegion was revoked, and the link has not returned since. It cannot have its peer revoked.
 */
public record WitnessRecord(
        @Stored("settingsVersion") long settingsVersion,
        @Stored("version") long version,
        @Stored("revocations") Map<String, Long> revocations,
        @Stored("revokedRegion") @Nullable String revokedRegion) {
    public WitnessRecord {
        revocations = Map.copyOf(revocations);
    }

    public static WitnessRecord createEmpty(long settingsVersion) {
        return new WitnessRecord(settingsVersion, 0, Map.of(), null);
    }

    /** Returns 0 if the region has never been revoked. */
    public long getRevocation(String region) {
        return revocations.getOrDefault(region, 0L);
    }

    /** The result has every revocation of both copies, unless one of them has later settings. */
    WitnessRecord mergeWith(WitnessRecord other) {
        if (settingsVersion != other.settingsVersion) {
            return settingsVersion > other.settingsVersion ? this : other;
        }
        Map<String, Long> merged = new TreeMap<>(revocations);
        other.revocations.forEach((region, number) -> merged.merge(region, number, Math::max));
        WitnessRecord newer = other.version > version ? other : this;
        return new WitnessRecord(settingsVersion, newer.version, merged, newer.revokedRegion);
    }

    WitnessRecord revokeRegion(String region) {
        Map<String, Long> raised = new TreeMap<>(revocations);
        raised.put(region, version + 1);
        return new WitnessRecord(settingsVersion, version + 1, raised, region);
    }

    WitnessRecord clearRevokedRegion() {
        return new WitnessRecord(settingsVersion, version + 1, revocations, null);
    }
}
