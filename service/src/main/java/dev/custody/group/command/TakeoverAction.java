package dev.custody.group.command;

import dev.custody.custody.CustodyRules;
import dev.custody.custody.PeerRecord;
import dev.custody.custody.PlanRules;
import dev.custody.custody.RecoverySource;
import dev.custody.custody.Refusal;
import dev.custody.custody.RegionCustody;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.GroupAction;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.Layout;
import dev.custody.mirror.Snapshot;
import dev.custody.model.CommandResult;
import dev.custody.model.Outcome;
import dev.custody.model.PlannedCustody;
import dev.custody.model.RecoveryTimeline;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes a group over, and says what it recovered from. {@link CustodyRules} decides whether that is allowed. */
record TakeoverAction(
        PrimaryContext context,
        GroupMirror mirror,
        StandDowns standDowns,
        ServerControl servers,
        boolean force,
        @Nullable PlannedCustody planned)
        implements GroupAction {
    @Override
    public @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
        return rules.checkNotDrill();
    }

    @Override
    public void execute(AttemptRun run) {
        if (planned != null) {
            var plan = new PlanRules(context.getRules(), planned);
            mirror.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, report -> {
                if (run.isAllowed(
                        () -> plan.checkLocal(getCustody().current()),
                        () -> plan.checkPeer(report == null ? null : report.record()))) {
                    decideTakeover(run, null, false);
                }
            });
        } else if (dependsOnPeer() && mirror.mayLinkBeUp()) {
            mirror.probePeer(report -> {
                if (run.isAllowed()) {
                    decideTakeover(run, report == null ? null : report.record(), force);
                }
            });
        } else {
            decideTakeover(run, null, force);
        }
    }

    /** Even {@code force} does not end a reseed whose sender answers. */
    private boolean dependsOnPeer() {
        return standDowns.isSealAwaitingPeer()
                || (getCustody().current().isStandby()
                        && (!force || context.getProposed().findRecoveryBackup() != null));
    }

    private void decideTakeover(AttemptRun run, @Nullable PeerRecord reachablePeer, boolean force) {
        CustodyRules rules = context.getRules();
        long expectedEpoch = run.attempt().expectedEpoch();
        boolean sealsReseed = force && reachablePeer == null && standDowns.isSealAwaitingPeer();
        if (run.refuseIfPresent(
                sealsReseed
                        ? rules.checkEpoch(getCustody(), expectedEpoch)
                        : rules.checkTakeover(getCustody(), expectedEpoch, getSource(), reachablePeer, force))) {
            return;
        }
        if (sealsReseed && !run.attempt().dryRun()) {
            standDowns.sealStandDown();
        }
        long epoch = getCustody().computeNextEpoch(context.getRegions());
        StoredBackup backup = context.getProposed().findRecoveryBackup();
        String backupId = backup == null ? null : backup.label().id();
        boolean hasPeerAnswered = reachablePeer != null || (planned != null && mirror.isPeerReachable());
        boolean isStandby = getCustody().current().isStandby();
        boolean wasFollowed = !isStandby && isFollowing(getCustody().peer()) && mirror.isPeerReachable();
        Long snapshotAgeMillis = isStandby ? mirror.findSnapshotAgeMillis(hasPeerAnswered) : null;
        if (!run.attempt().dryRun()) {
            servers.recordTakeover(epoch);
        }
        run.finish(
                describeResult(epoch, hasPeerAnswered),
                entry -> new GroupCommand.TakeOver(
                        entry,
                        context.generateId(),
                        backupId,
                        mirror.isPeerReachable(),
                        createTimeline(run, epoch, snapshotAgeMillis)));
        if (wasFollowed && !run.attempt().dryRun()) {
            confirmSnapshotAge(run.attempt().requestId());
        }
    }

    /**
     * A region that holds custody lacks whatever its peer has written, which is unknown until the peer answers as its standby.
     * The query follows the takeover, so that it does not delay the release of held writes.
     */
    private void confirmSnapshotAge(String requestId) {
        mirror.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, report -> {
            RecoveryTimeline timeline = context.getProposed().findActiveTimeline();
            if (report != null
                    && isFollowing(report.record())
                    && timeline != null
                    && timeline.requestId().equals(requestId)) {
                context.propose(new GroupCommand.RecordTimeline(timeline.withSnapshotAge(0), null));
            }
        });
    }

    private static boolean isFollowing(@Nullable PeerRecord peer) {
        return peer != null && peer.custody().isStandby() && !peer.atFork();
    }

    /** An active region's servers go on running. Its hooks run again, because the peer's may have run since. */
    private RecoveryTimeline createTimeline(AttemptRun run, long epoch, @Nullable Long snapshotAgeMillis) {
        if (getCustody().current().isActive()) {
            long timeMillis = context.getLoop().getWallClockMillis();
            var timeline = RecoveryTimeline.createForActivation(
                    run.attempt().requestId(),
                    getCustody().activeSinceEpoch(),
                    run.attempt().jobDependencies(),
                    snapshotAgeMillis,
                    timeMillis);
            RecoveryTimeline previous = context.getProposed().findActiveTimeline();
            if (previous == null || previous.startup().startMillis() == null) {
                return timeline;
            }
            RecoveryTimeline.Startup startup = timeline.startup().withStart(timeMillis);
            String forceNote = previous.startup().findForceNote();
            return timeline.withStartup(forceNote == null ? startup : startup.withNote(forceNote));
        }
        return RecoveryTimeline.createForActivation(
                run.attempt().requestId(),
                epoch,
                run.attempt().jobDependencies(),
                snapshotAgeMillis,
                context.getLoop().getWallClockMillis());
    }

    private RecoverySource getSource() {
        Snapshot newest = context.getProposed().getChain().getNewest().snapshot();
        if (newest.isInitial()) {
            return context.getProposed().findRecoveryBackup() == null ? RecoverySource.NONE : RecoverySource.BACKUP;
        }
        if (getCustody().holdsFinalSnapshot(newest.id())) {
            return RecoverySource.FINAL_SNAPSHOT;
        }
        return context.getProposed().isDeleted() ? RecoverySource.DELETION : RecoverySource.SNAPSHOT;
    }

    /** The result's {@code backupId} is set only if that backup holds writes of this region which the disks lack. */
    private CommandResult describeResult(long epoch, boolean hasPeerAnswered) {
        String template = "active at epoch " + epoch + describeEarlierActivation()
                + (getCustody().current().isStandby() ? describeSource(hasPeerAnswered) : "");
        if (getCustody().current().isStandby()) {
            template += describeIncompleteDisks();
            template += UnmanagedClientCheck.describeStaleWriters(
                    context, context.getProposed().findPeerClientsAtTakeover());
        }
        String backupId = findNewerBackupId();
        if (backupId != null) {
            String replacedContent = context.getProposed().getResync().hasAdoptedSnapshot()
                            || context.getProposed().findRecoveryBackup() != null
                    ? "the disks, including all that {peer} wrote to them during the split"
                    : "the disks";
            template +=
                    ". The later writes of {local} are in backup %1$s. Restoring it replaces %2$s, and keeps them as another backup: custody backup restore %1$s --in-place --region {local}"
                            .formatted(backupId, replacedContent);
        }
        return new CommandResult(Outcome.DONE, null, context.getRules().formatMessage(template), epoch, null, backupId);
    }

    /** See {@link IncompleteDisks}. */
    private String describeIncompleteDisks() {
        Layout layout = context.getProposed().getChain().getLayout();
        if (layout == null || layout.listIncompleteDisks().isEmpty()) {
            return "";
        }
        return layout.listIncompleteDisks().stream()
                .map(layout.diskNames()::get)
                .collect(Collectors.joining(
                        ", ", ". The disks whose copy from a backup was incomplete are removed: ", ""));
    }

    private String describeEarlierActivation() {
        return getCustody().current().isActive() && !getCustody().splitBrainRisk()
                ? "; it was already active at epoch %d, and counts as possibly split until {peer} follows"
                        .formatted(getCustody().current().epoch())
                : "";
    }

    private String describeSource(boolean hasPeerAnswered) {
        StoredBackup backup = context.getProposed().findRecoveryBackup();
        if (backup != null) {
            return ", recovered from backup %s, because the full copy from {peer} had not arrived"
                    .formatted(backup.label().id());
        }
        if (context.getProposed().isDeleted()) {
            return ", without disks, because no snapshot has arrived since the group was deleted. If {peer} stands down, it is deleted there too";
        }
        if (getSource() == RecoverySource.FINAL_SNAPSHOT) {
            return hasPeerAnswered
                    ? ", recovered from the final snapshot of the release, which holds every write"
                    : ", recovered from the final snapshot of the release, last known to be complete %s; if {peer} has taken the group back since, its later writes are missing"
                            .formatted(mirror.describeCompleteness());
        }
        if (getCustody().atFork() && context.getProposed().getResync().hasAdoptedSnapshot()) {
            return ", recovered from the last snapshot that {peer} mirrored during the split, without the later writes of {peer}";
        }
        if (getCustody().atFork()) {
            return ", recovered from the fork of an incomplete resync, without the later writes of {peer}";
        }
        return ", recovered from a snapshot last known to be complete %s; later writes of {peer} may be missing"
                .formatted(mirror.describeCompleteness());
    }

    private @Nullable String findNewerBackupId() {
        GroupState state = context.getProposed();
        StoredBackup backup = getCustody().atFork() ? state.getResync().findFirstBackup(state.getBackups()) : null;
        boolean isNewer = backup != null
                && !backup.equals(state.findRecoveryBackup())
                && !backup.layout().spec().describesDeletedGroup()
                && hasWrites(backup);
        return backup != null && isNewer ? backup.label().id() : null;
    }

    /** The layers of a backup whose seal has not committed are not retained yet, so it is assumed to have writes. */
    private boolean hasWrites(StoredBackup backup) {
        return context.getCommitted().findBackup(backup.label().id()) == null
                || context.getLayers()
                                .estimateChanges(backup.forkLayerId(), backup.layerId())
                                .blockCount()
                        > 0;
    }

    private RegionCustody getCustody() {
        return context.getProposed().getCustody();
    }
}
