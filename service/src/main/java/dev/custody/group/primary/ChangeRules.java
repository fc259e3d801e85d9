package dev.custody.group.primary;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.CustodyRecord;
import dev.custody.custody.Refusal;
import dev.custody.custody.RegionCustody;
import dev.custody.group.state.CloneOrigin;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.PeerReport;
import dev.custody.model.Backup;
import dev.custody.model.HoldRecord;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import dev.custody.model.RefusalReason;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The preconditions of changes to a group or its backups, in the proposed state. A check returns null if they hold. */
public record ChangeRules(PrimaryContext context) {
    /** Checks that the name is free here and, as far as is known, in the peer region. */
    public @Nullable Refusal checkCreation() {
        GroupState state = context.getProposed();
        RegionCustody custody = state.getCustody();
        // A region that a reseed has emptied counts as new once its peer has been replaced, unless it can take over.
        boolean isNew = state.getChain().getLayout() == null
                && state.findRecoveryBackup() == null
                && custody.getPeerEpoch() == 0;
        // A peer that holds custody may have created the name again, unless it has released the deletion itself.
        boolean isFreeInPeer = custody.peer() == null
                || custody.peer().custody().isStandby()
                || custody.holdsFinalSnapshot(
                        state.getChain().getNewest().snapshot().id());
        boolean isFree = (isFreeInPeer && !custody.splitBrainRisk()) || hasTakenOverFromLostPeer();
        if (isNew || (state.isDeleted() && isFree && custody.demotion() == null)) {
            return null;
        }
        if (isNameKnownOnlyInPeer()) {
            return refuse(
                    RefusalReason.GROUP_EXISTS,
                    "{group} exists in {peer}, or was deleted there, and {local} holds nothing of it. Next: custody takeover {group} --region {peer} or, if it was deleted, create it in {peer}");
        }
        return refuse(
                RefusalReason.GROUP_EXISTS,
                Names.isDrillName(context.getGroupName())
                        ? "drill {group} is running. Next: custody drill stop {group}"
                        : "group {group} exists. Next: choose another name, or custody group delete {group}");
    }

    /** Returns whether this region has replaced the one that the peer was the standby of. */
    public boolean isNameKnownOnlyInPeer() {
        RegionCustody custody = context.getProposed().getCustody();
        return custody.current().epoch() == 0
                && custody.getPeerEpoch() > 0
                && requireNonNull(custody.peer()).custody().isStandby();
    }

    /** Returns whether only the peer's last record, of a lower epoch, keeps a deleted group's name taken. */
    public boolean isCreationBlockedByOlderPeer() {
        return context.getProposed().isDeleted() && hasNewerCustody() && !hasTakenOverFromLostPeer();
    }

    private boolean hasNewerCustody() {
        RegionCustody custody = context.getProposed().getCustody();
        return custody.current().isActive() && custody.current().epoch() > custody.getPeerEpoch();
    }

    /**
     * A lost peer never confirms a takeover, so neither its last record nor the flag would ever change. Its empty
     * replacement is a standby, which confirms the takeover only after a delta.
     */
    private boolean hasTakenOverFromLostPeer() {
        RegionCustody custody = context.getProposed().getCustody();
        return hasNewerCustody()
                && (!context.isLinkUp()
                        || custody.peer() == null
                        || custody.peer().custody().isStandby());
    }

    /** A clone's disks are incomplete, so they must not become a final snapshot or a backup. */
    public @Nullable Refusal checkIndependence() {
        CloneOrigin origin = context.getProposed().getOrigin();
        return origin == null || Names.isDrillName(context.getGroupName())
                ? checkNotDrill()
                : refuse(
                        RefusalReason.RESTORE_IN_PROGRESS,
                        "{group} is still being copied from backup " + origin.backupId()
                                + ". Next: custody group wait {group} --for protected"
                                + (origin.acceptsWrites()
                                        ? ""
                                        : ", or cancel the copy with custody group apply --remove-disks"));
    }

    /** A drill has no peer, so nothing would ever clear the flag that a custody change sets. */
    public @Nullable Refusal checkNotDrill() {
        return Names.isDrillName(context.getGroupName())
                ? refuse(
                        RefusalReason.GROUP_IS_DRILL,
                        "{group} is a drill, which is not mirrored. Next: custody drill stop {group}")
                : null;
    }

    public @Nullable Refusal checkActive(long expectedEpoch) {
        return context.getRules().checkRelease(context.getProposed().getCustody(), expectedEpoch);
    }

    /** Checks that the region is active at {@code expectedEpoch}, and holds the group's disks itself. */
    public @Nullable Refusal checkOwnership(long expectedEpoch) {
        return Refusal.findFirst(
                () -> checkActive(expectedEpoch), this::checkIndependence, new StateLimits(context)::checkNewSnapshot);
    }

    public @Nullable Refusal checkRecoveryPoint(long expectedEpoch, Backup.Cause cause) {
        if (context.getProposed().isDeleted()) {
            return refuse(RefusalReason.NOT_ACTIVE, "{group} has been deleted. Next: custody backup list {group}");
        }
        return Refusal.findFirst(
                () -> checkActive(expectedEpoch),
                this::checkIndependence,
                () -> new StateLimits(context).checkNewRecoveryPoint(cause));
    }

    /** {@code report} is the peer's fresh answer, or null. */
    public @Nullable Refusal checkDeletionAgainstPeer(@Nullable PeerReport report) {
        if (report == null) {
            return refuse(
                    RefusalReason.PEER_UNREACHABLE,
                    "{peer} did not answer, and may have taken {group} over. Next: restore the link and repeat this command");
        }
        CustodyRecord peer = report.record().custody();
        return peer.isStandby()
                        && peer.epoch()
                                <= context.getProposed().getCustody().current().epoch()
                ? null
                : refuse(
                        RefusalReason.PEER_ACTIVE,
                        "{peer} is not the standby of {local}. Next: custody group show {group}");
    }

    /** Returns whether this region has taken the group over, and has not seen the peer follow or pass that epoch. */
    public boolean hasSupersededPeer() {
        RegionCustody custody = context.getProposed().getCustody();
        return hasNewerCustody()
                && (custody.splitBrainRisk()
                        || (custody.peer() != null && !custody.peer().custody().isStandby()));
    }

    /**
     * Checks that the epoch of a restore in place passes no takeover. {@code report} is the peer's fresh answer, or null.
     * The flag alone is no obstacle, because it never clears while the peer is lost. A split that can be resynced is.
     */
    public @Nullable Refusal checkRestoreAgainstPeer(@Nullable PeerReport report) {
        if (report == null) {
            return refuse(
                    RefusalReason.PEER_UNREACHABLE,
                    "{peer} did not answer, and may have taken {group} over. Next: restore the link and repeat this command or, to restore {local} in any case, custody backup restore with --region {local} and a new request ID");
        }
        return report.record().custody().isStandby() ? null : checkNotFlagged();
    }

    public @Nullable Refusal checkDrill() {
        GroupState state = context.getProposed();
        if (!state.getCustody().current().isStandby()) {
            return refuse(
                    RefusalReason.NOT_STANDBY,
                    "{local} is not the standby of {group}. Next: custody group show {group}");
        }
        if (state.getChain().getLayout() == null || state.isDeleted()) {
            return refuse(
                    RefusalReason.NO_COMPLETE_SNAPSHOT,
                    "{local} has not received a complete snapshot. Next: custody group wait {group} --for protected");
        }
        return null;
    }

    public @Nullable Refusal checkBackupExists(String backupId) {
        StoredBackup backup = context.getProposed().findBackup(backupId);
        return backup != null && backup.label().cause() != Backup.Cause.DRILL
                ? null
                : refuse(
                        RefusalReason.UNKNOWN_BACKUP,
                        "{local} holds no backup " + backupId + ". Next: custody backup list {group}");
    }

    /** Checks an action on {@code sourceId} if that names a fork, whose backup must exist. */
    public @Nullable Refusal checkForkUse(JobAction action, String sourceId) {
        if (!Names.isForkId(sourceId)) {
            return null;
        }
        Backup label = requireNonNull(context.getProposed().findBackup(Names.removeForkSuffix(sourceId)))
                .label();
        if (label.fork() == null) {
            return refuse(RefusalReason.UNKNOWN_BACKUP, label.describeMissingFork("{local}"));
        }
        return action.hasTrait(JobAction.Trait.ACCEPTS_FORK)
                ? null
                : refuse(
                        RefusalReason.UNKNOWN_BACKUP,
                        "a fork is held and deleted with its backup. Next: repeat this command for backup "
                                + label.id());
    }

    public @Nullable Refusal checkBackupHasDisks(StoredBackup backup) {
        return backup.layout().spec().describesDeletedGroup()
                ? refuse(
                        RefusalReason.INVALID_SPEC_CHANGE,
                        "backup " + backup.label().id()
                                + " holds no disks, because {group} had been deleted. Next: custody backup list {group}")
                : null;
    }

    public @Nullable Refusal checkBackupCopy(boolean isPeerReachable) {
        if (!isPeerReachable) {
            return refuse(
                    RefusalReason.PEER_UNREACHABLE,
                    "{peer} does not answer. Next: restore the link and repeat this command");
        }
        return context.getProposed().findLikelyFork() != null
                ? new StateLimits(context).checkOutgoingCopy()
                : refuse(
                        RefusalReason.NO_COMMON_SNAPSHOT,
                        "{local} and {peer} retain no common snapshot. Next: custody group show {group}");
    }

    public @Nullable Refusal checkBackupNotLocked(Backup label) {
        HoldRecord holdRecord = label.holdRecord();
        return holdRecord.isLocked()
                ? refuse(
                        RefusalReason.BACKUP_HELD,
                        "backup %s is held in {local} until %s at the earliest, and no request can end that hold"
                                .formatted(label.id(), Instant.ofEpochSecond(holdRecord.lockEndMillis() / 1_000)))
                : null;
    }

    public @Nullable Refusal checkBackupDeletion(StoredBackup backup) {
        String backupId = backup.label().id();
        if (backup.label().holdRecord().isLocked()) {
            return checkBackupNotLocked(backup.label());
        }
        if (backup.label().held()) {
            return refuse(
                    RefusalReason.BACKUP_HELD,
                    "backup " + backupId + " is held in {local}. Next: custody backup unhold " + backupId);
        }
        return checkBackupUnused(backupId);
    }

    public @Nullable Refusal checkBackupUnused(String backupId) {
        String restoreRequestId = new BackupRetention(context).findRestoreRequestId(backupId);
        if (restoreRequestId != null) {
            return refuse(
                    RefusalReason.BACKUP_IN_USE,
                    "the restore with request ID %s needs backup %s. Next: repeat this command after it has ended"
                            .formatted(restoreRequestId, backupId));
        }
        return context.getProposed().getBackups().listClones().stream()
                .filter(clone -> clone.getRetainedBackupId().equals(backupId))
                .findFirst()
                .map(clone -> refuse(
                        RefusalReason.BACKUP_IN_USE,
                        "group %1$s is still being copied from backup %2$s. Next: custody group wait %1$s --for protected"
                                .formatted(clone.groupName(), backupId)))
                .orElse(null);
    }

    public @Nullable Refusal checkNotFlagged() {
        return context.getProposed().getCustody().splitBrainRisk()
                ? refuse(
                        RefusalReason.SPLIT_BRAIN_RISK,
                        "{group} is flagged split_brain_risk in {local}. Next: custody group show {group}, and resync it if it is split")
                : null;
    }

    public Refusal refuse(RefusalReason reason, String template) {
        return context.getRules().refuse(reason, template);
    }
}
