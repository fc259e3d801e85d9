package dev.custody.custody;

import static dev.custody.model.RefusalReason.ALREADY_STANDBY;
import static dev.custody.model.RefusalReason.EPOCH_CHANGED;
import static dev.custody.model.RefusalReason.FINAL_SNAPSHOT_MISSING;
import static dev.custody.model.RefusalReason.INSUFFICIENT_SPACE;
import static dev.custody.model.RefusalReason.NOT_ACTIVE;
import static dev.custody.model.RefusalReason.NO_COMMON_SNAPSHOT;
import static dev.custody.model.RefusalReason.NO_COMPLETE_SNAPSHOT;
import static dev.custody.model.RefusalReason.NO_NEWER_CUSTODY;
import static dev.custody.model.RefusalReason.PEER_ACTIVE;
import static dev.custody.model.RefusalReason.PEER_UNREACHABLE;
import static dev.custody.model.RefusalReason.RESYNC_INCOMPLETE;
import static dev.custody.model.RefusalReason.STAND_DOWN_IN_PROGRESS;

import dev.custody.model.RefusalReason;
import dev.custody.model.RegionPair;
import dev.custody.model.Units;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The preconditions of custody changes. Each check returns a refusal, or null if the change is allowed. */
public record CustodyRules(String groupName, RegionPair regions) {
    private static final String NEW_REQUEST_ADVICE =
            ". Next: custody group show {group}, then repeat the command with a new request ID";

    /**
     * Checks a takeover. A region that already holds custody may always raise its epoch.
     *
     * @param reachablePeer the record that the peer gave just now, or null if it did not answer
     */
    public @Nullable Refusal checkTakeover(
            RegionCustody local,
            long expectedEpoch,
            RecoverySource source,
            @Nullable PeerRecord reachablePeer,
            boolean force) {
        if (local.demotion() != null) {
            return refuseDuringStandDown();
        }
        if (!local.current().isStandby()) {
            return checkEpoch(local, expectedEpoch);
        }
        boolean isSenderReachable =
                reachablePeer != null && !reachablePeer.custody().isStandby();
        if (source == RecoverySource.NONE || (source == RecoverySource.BACKUP && isSenderReachable)) {
            return refuse(
                    NO_COMPLETE_SNAPSHOT,
                    "{local} has not received a complete snapshot. Next: custody group wait {group} --for protected");
        }
        Refusal refusal = force ? null : checkUnforcedTakeover(local, source, reachablePeer);
        return refusal != null ? refusal : checkEpoch(local, expectedEpoch);
    }

    private @Nullable Refusal checkUnforcedTakeover(
            RegionCustody local, RecoverySource source, @Nullable PeerRecord reachablePeer) {
        if (source == RecoverySource.DELETION) {
            return refuse(
                    NO_COMPLETE_SNAPSHOT,
                    "{local} has received no snapshot since {group} was deleted, and has no disks. Next: custody group wait"
                            + " {group} --for protected or, only to free the name, custody takeover {group} --region {local} --force");
        }
        if (local.atFork()) {
            return refuse(
                    RESYNC_INCOMPLETE,
                    "{local} has stood down and is still at the fork, without the writes of {peer}. Next: custody group"
                            + " wait {group} --for protected, or custody takeover {group} --region {local} --force");
        }
        if (reachablePeer != null && reachablePeer.custody().isActive()) {
            return refuse(
                    PEER_ACTIVE,
                    "{peer} is reachable and active at epoch "
                            + reachablePeer.custody().epoch()
                            + ", so a takeover would split the group. Next: custody release {group} --region {peer},"
                            + " or custody takeover {group} --region {local} --force");
        }
        if (reachablePeer != null && reachablePeer.custody().isReleased() && source != RecoverySource.FINAL_SNAPSHOT) {
            return refuse(
                    FINAL_SNAPSHOT_MISSING,
                    "{peer} is reachable and has released {group}, but its final snapshot has not arrived. Next: custody"
                            + " group wait {group} --for mirrored, or custody takeover {group} --region {local} --force");
        }
        return null;
    }

    public @Nullable Refusal checkRelease(RegionCustody local, long expectedEpoch) {
        Refusal refusal = checkActive(local);
        return refusal != null ? refusal : checkEpoch(local, expectedEpoch);
    }

    /** Checks that the region is active and is not standing down. */
    public @Nullable Refusal checkActive(RegionCustody local) {
        if (local.demotion() != null) {
            return refuseDuringStandDown();
        }
        if (!local.current().isActive()) {
            return refuse(NOT_ACTIVE, "{local} is " + describe(local.current()) + ". Next: custody group show {group}");
        }
        return null;
    }

    /**
     * Checks the part of a stand-down that needs no answer from the peer.
     *
     * @param reseedsSnapshot whether this is a reseed of a region that holds a snapshot, which even a standby may undergo
     */
    public @Nullable Refusal checkStandDownLocally(RegionCustody local, long expectedEpoch, boolean reseedsSnapshot) {
        if (local.demotion() != null) {
            return refuseDuringStandDown();
        }
        if (local.current().isStandby() && !reseedsSnapshot) {
            return refuse(
                    ALREADY_STANDBY,
                    "{local} is already " + describe(local.current())
                            + ". Next: custody group wait {group} --for protected");
        }
        return checkEpoch(local, expectedEpoch);
    }

    public Refusal refuseUnreachablePeer() {
        return refuse(
                PEER_UNREACHABLE,
                "{peer} did not answer, and {local} stands down only after seeing newer custody there. Next: restore"
                        + " the link and repeat this command, or stop {local} now with custody release {group} --region {local}");
    }

    /** Checks a stand-down to {@code forkSnapshotId}, if there is one, against the record that the peer gave just now. */
    public @Nullable Refusal checkStandDownAgainstPeer(
            RegionCustody local,
            @Nullable UUID forkSnapshotId,
            PeerRecord peer,
            @Nullable UUID expectedPeerTakeoverId) {
        CustodyRecord peerCustody = peer.custody();
        if (expectedPeerTakeoverId != null && !expectedPeerTakeoverId.equals(peerCustody.takeoverId())) {
            return refuseChangedCustody("{peer} is now " + describe(peerCustody));
        }
        if (!peerCustody.isActive() || !local.canYieldTo(peerCustody.epoch())) {
            String nextStep = peerCustody.isStandby()
                    ? "Next: custody group show {group}"
                    : "Next, to keep {peer}: custody takeover {group} --region {peer}, then a new resync. To keep"
                            + " {local}: custody resync {group} --stand-down {peer}";
            return refuse(
                    NO_NEWER_CUSTODY,
                    "{peer} is %s, but must be active above epoch %d of {local}. %s"
                            .formatted(describe(peerCustody), local.current().epoch(), nextStep));
        }
        if (forkSnapshotId == null) {
            return refuse(
                    NO_COMMON_SNAPSHOT,
                    "{local} and {peer} retain no common snapshot, so their divergence is unknown. Next, to keep all of"
                            + " {local} as a backup and copy {peer} in full: custody resync {group} --stand-down {local} --reseed");
        }
        return null;
    }

    /** {@code expectedPeerEpoch} is the last one known at submission, which may already have been outdated, or null. */
    public @Nullable Refusal checkPeerEpoch(PeerRecord peer, @Nullable Long expectedPeerEpoch) {
        return expectedPeerEpoch == null || expectedPeerEpoch == peer.custody().epoch()
                ? null
                : refuse(
                        EPOCH_CHANGED,
                        "{peer} was last seen at epoch " + expectedPeerEpoch
                                + " when this request was submitted, and is now " + describe(peer.custody())
                                + NEW_REQUEST_ADVICE);
    }

    public Refusal refuseLaterTakeover(PeerRecord peer) {
        return refuse(
                EPOCH_CHANGED,
                "{peer} has taken over since this request was submitted, and is now " + describe(peer.custody())
                        + NEW_REQUEST_ADVICE);
    }

    public @Nullable Refusal checkSpace(long requiredBytes, long availableBytes) {
        if (requiredBytes <= availableBytes) {
            return null;
        }
        return refuse(
                INSUFFICIENT_SPACE,
                "the changes of {peer} need %s, but %s is free in {local}. Next: free space on the nodes listed by"
                                .formatted(Units.formatBytes(requiredBytes), Units.formatBytes(availableBytes))
                        + " custody group show {group}, then run a new resync");
    }

    public @Nullable Refusal checkEpoch(RegionCustody local, long expectedEpoch) {
        return local.current().epoch() == expectedEpoch
                ? null
                : refuseChangedCustody(
                        "{local} was at epoch " + expectedEpoch + " and is now " + describe(local.current()));
    }

    private Refusal refuseChangedCustody(String change) {
        return refuse(
                EPOCH_CHANGED, "custody has changed since this request was submitted: " + change + NEW_REQUEST_ADVICE);
    }

    private Refusal refuseDuringStandDown() {
        return refuse(
                STAND_DOWN_IN_PROGRESS,
                "{local} is past the point of no return of a resync. Next: custody group wait {group} --for protected"
                        + " or, if {peer} is lost, custody takeover {group} --region {local} --force");
    }

    public Refusal refuse(RefusalReason reason, String template) {
        return new Refusal(reason, formatMessage(template));
    }

    /** Fills in the placeholders <code>{group}</code>, <code>{local}</code> and <code>{peer}</code>. */
    public String formatMessage(String template) {
        return template.replace("{group}", groupName)
                .replace("{local}", regions.localRegion())
                .replace("{peer}", regions.peerRegion());
    }

    private static String describe(CustodyRecord custody) {
        return custody.toSide().formatText();
    }
}
