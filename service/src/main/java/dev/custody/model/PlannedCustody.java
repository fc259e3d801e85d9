package dev.custody.model;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The precondition of one group's step in a resync plan: both regions' custody when the plan was made.
 *
 * @param peerTakeoverRequestId for a stand-down, the plan's takeover that must since have raised the peer's epoch; null
 *     if the plan needs none
 */
public record PlannedCustody(
        @Wire(1) @Stored("local") Side local,
        @Wire(2) @Stored("peer") Side peer,
        @Wire(3) @Stored("peerTakeoverRequestId") @Nullable String peerTakeoverRequestId) {
    /** One region's custody. */
    public record Side(
            @Wire(1) @Stored("state") CustodyState state,
            @Wire(2) @Stored("epoch") long epoch) {
        /** Returns whether this side needs a takeover before {@code loser} can stand down to it. */
        public boolean needsTakeoverAgainst(Side loser) {
            return state != CustodyState.ACTIVE || epoch <= loser.epoch;
        }

        public String formatText() {
            return state.name().toLowerCase(Locale.ROOT) + " at epoch " + epoch;
        }
    }
}
