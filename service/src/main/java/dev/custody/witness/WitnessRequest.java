package dev.custody.witness;

import static java.util.Objects.requireNonNull;

import dev.custody.model.Stored;
import org.jspecify.annotations.Nullable;

/**
 * Renews the lease of a region that has a quorum.
 *
 * @param waivedRevocation if not null, a standby asks for a revocation of the peer with a higher number than this
 * @param asksPeerSilence true or null, because a witness of 0.4.0 cannot read a request that has the field
 */
public record WitnessRequest(
        @Stored("region") String region,
        @Stored("peerRegion") String peerRegion,
        @Stored("stored") RegionWitness stored,
        @Stored("reachesPeer") boolean reachesPeer,
        @Stored("waivedRevocation") @Nullable Long waivedRevocation,
        @Stored("asksPeerSilence") @Nullable Boolean asksPeerSilence) {
    public WitnessRequest {
        requireNonNull(region, "region");
        requireNonNull(peerRegion, "peerRegion");
        requireNonNull(stored, "stored");
    }
}
