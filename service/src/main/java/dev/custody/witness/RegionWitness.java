package dev.custody.witness;

import static java.util.Objects.requireNonNull;

import dev.custody.model.Stored;
import org.jspecify.annotations.Nullable;

/**
 * What a region's configuration store holds about the witness.
 *
 * @param address HOST:PORT, or null if the pair has no witness
 * @param bootId that of the witness's process which was heard last; 0 before the first
 * @param resetBootId the process that an operator has allowed to continue without the peer's copy of the record
 */
public record RegionWitness(
        @Stored("address") @Nullable String address,
        @Stored("record") WitnessRecord record,
        @Stored("bootId") long bootId,
        @Stored("resetBootId") long resetBootId) {
    public static final RegionWitness NONE = createSettings(0, null);

    public RegionWitness {
        requireNonNull(record, "record");
    }

    /** Both regions get the same {@code settingsVersion} for one change, and a higher one for each later change. */
    public static RegionWitness createSettings(long settingsVersion, @Nullable String address) {
        return new RegionWitness(address, WitnessRecord.createEmpty(settingsVersion), 0, 0);
    }

    public long getSettingsVersion() {
        return record.settingsVersion();
    }

    public RegionWitness allowReset() {
        return new RegionWitness(address, record, bootId, bootId);
    }

    RegionWitness mergeReply(WitnessReply reply) {
        return reply.record().settingsVersion() == getSettingsVersion()
                ? new RegionWitness(address, record.mergeWith(reply.record()), reply.bootId(), resetBootId)
                : this;
    }
}
