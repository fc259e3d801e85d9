package dev.custody.witness;

import static java.util.Objects.requireNonNull;

import dev.custody.model.Stored;
import org.jspecify.annotations.Nullable;

/**
 * The witness's answer. A lease carries the region's last revocation in {@code record}.
 *
 * @param isPeerRevoked whether the requester has stored the peer's last revocation, and no lease has followed it
 * @param refusal why the witness does not serve the requester at all
 * @param observedSilenceMillis for how long the witness has served the requester without a gap, and not heard the peer; null unless the
 *     request asked for it
 */
public record WitnessReply(
        @Stored("bootId") long bootId,
        @Stored("record") WitnessRecord record,
        @Stored("grantsLease") boolean grantsLease,
        @Stored("isPeerRevoked") boolean isPeerRevoked,
        @Stored("refusal") @Nullable String refusal,
        @Stored("observedSilenceMillis") @Nullable Long observedSilenceMillis) {
    public WitnessReply {
        requireNonNull(record, "record");
    }
}
