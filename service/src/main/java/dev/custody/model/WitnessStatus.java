package dev.custody.model;

import org.jspecify.annotations.Nullable;

/**
 * One node's contact with the witness.
 *
 * @param address null if the pair has no witness
 * @param settingsVersion equal in both regions once a change is complete; 0 if there has been none
 * @param revokedRegion was revoked, and has not reached its peer since
 * @param problem why the state is {@code unreachable} or {@code refused}, or {@code no_quorum} although ZooKeeper has one
 */
public record WitnessStatus(
        @Nullable String address,
        long settingsVersion,
        State state,
        @Nullable String revokedRegion,
        @Nullable String problem) {
    public static final WitnessStatus NONE = new WitnessStatus(null, 0, State.NONE, null, null);

    public enum State {
        /** The pair has no witness. */
        NONE,
        LEASED,
        /** The witness has started, and grants nothing until it has heard both regions. */
        AWAITING_PEER,
        UNREACHABLE,
        REFUSED,
        /** The node has no ZooKeeper quorum, or no group of its region can commit, so it does not renew the lease. */
        NO_QUORUM
    }
}
