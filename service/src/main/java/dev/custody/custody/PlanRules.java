package dev.custody.custody;

import static dev.custody.model.RefusalReason.EPOCH_CHANGED;
import static dev.custody.model.RefusalReason.PEER_UNREACHABLE;
import static dev.custody.model.RefusalReason.TAKEOVER_PENDING;

import dev.custody.model.CustodyState;
import dev.custody.model.Names;
import dev.custody.model.PlannedCustody;
import org.jspecify.annotations.Nullable;

/** Compares custody with what a resync plan saw. Each check returns a refusal, or null if the step may proceed. */
public record PlanRules(CustodyRules rules, PlannedCustody planned) {
    public @Nullable Refusal checkLocal(CustodyRecord local) {
        return checkSide("{local}", planned.local(), local);
    }

    /** {@code peer} is the record that the peer gave just now, or null if it did not answer. */
    public @Nullable Refusal checkPeer(@Nullable PeerRecord peer) {
        if (peer == null) {
            return rules.refuse(
                    PEER_UNREACHABLE,
                    "{peer} did not answer, so its custody cannot be compared with the plan. Next: restore the link and"
                            + " apply the plan again");
        }
        CustodyRecord custody = peer.custody();
        if (custody.isActive() && Names.removeJobNumber(custody.requestId()).equals(planned.peerTakeoverRequestId())) {
            return null;
        }
        Refusal change = checkSide("{peer}", planned.peer(), custody);
        return change != null || planned.peerTakeoverRequestId() == null
                ? change
                : rules.refuse(
                        TAKEOVER_PENDING,
                        "the plan's takeover in {peer} has not happened. Next: apply the plan again or, if that takeover failed, make a new one");
    }

    /** For a dry run: returns {@code peer} as the plan's takeover would leave it, if that is still to come. */
    public PeerRecord assumeTakeover(PeerRecord peer) {
        String requestId = planned.peerTakeoverRequestId();
        CustodyRecord custody = peer.custody();
        if (requestId == null || !custody.toSide().equals(planned.peer())) {
            return peer;
        }
        long epoch = RegionCustody.computeEpochAbove(
                Math.max(custody.epoch(), planned.local().epoch()),
                !rules.regions().issuesOddEpochs());
        var raised =
                new CustodyRecord(CustodyState.ACTIVE, epoch, custody.takeoverId(), custody.recoveredFrom(), requestId);
        return new PeerRecord(peer.logIndex(), raised, peer.snapshotIds(), peer.atFork());
    }

    private @Nullable Refusal checkSide(String region, PlannedCustody.Side expected, CustodyRecord actual) {
        return actual.toSide().equals(expected)
                ? null
                : rules.refuse(
                        EPOCH_CHANGED,
                        "%s was %s in the plan and is now %s. Next: custody group show {group}, and a new plan if it is split"
                                .formatted(
                                        region,
                                        expected.formatText(),
                                        actual.toSide().formatText()));
    }
}
