package dev.custody.mirror;

import dev.custody.model.HoldRecord;
import dev.custody.model.LostRange;
import dev.custody.model.Wire;
import java.util.List;
import java.util.UUID;

/**
 * The receiver's answer to a {@link CopyOffer}.
 *
 * @param lostRanges those of a complete copy
 * @param holdRecord that of the offer that is answered, which a complete copy has merged
 */
public record CopyProgress(
        @Wire(1) UUID copyId,
        @Wire(2) State state,
        @Wire(3) long stagedAddress,
        @Wire(4) List<LostRange> lostRanges,
        @Wire(5) HoldRecord holdRecord) {

    public enum State {
        @Wire(1)
        STAGING,
        @Wire(2)
        COMPLETE,
        /** The receiver lacks the base, or its branch is a newer one. */
        @Wire(3)
        UNUSABLE_BASE,
        @Wire(4)
        NO_SPACE,
        @Wire(5)
        LIMIT_EXCEEDED,
        /** A delta of the backup's history is partly staged in the branch, and the sender must complete it first. */
        @Wire(6)
        AWAITING_BRANCH,
        /** The label lacks its {@code differingBytes}, which the receiver cannot compute without the fork. */
        @Wire(7)
        AWAITING_COMPARISON,
        /** The copy was complete, and has been deleted since. */
        @Wire(8)
        DELETED,

        /** The backup is stored, and the delta from it to its fork is staged below {@code stagedAddress}. */
        @Wire(9)
        STAGING_FORK
    }
}
