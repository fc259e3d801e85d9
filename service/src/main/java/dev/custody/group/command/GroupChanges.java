package dev.custody.group.command;

import static java.util.Objects.requireNonNull;
import static java.util.function.UnaryOperator.identity;

import dev.custody.custody.Refusal;
import dev.custody.custody.RegionCustody;
import dev.custody.group.backup.CloneSource;
import dev.custody.group.backup.GroupBackups;
import dev.custody.group.backup.PointSelection;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.BackupLosses;
import dev.custody.group.primary.BackupRetention;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.primary.StopResult;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.PeerBranch;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.BackupReply;
import dev.custody.mirror.Layout;
import dev.custody.mirror.PeerReport;
import dev.custody.mirror.SnapshotChain;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries out the operator's changes other than takeovers, releases and stand-downs. {@link ChangeRules} allows them. */
public final class GroupChanges {
    private final PrimaryContext context;
    private final ChangeRules rules;
    private final GroupMirror mirror;
    private final ServerControl servers;
    private final ServerStartup startup;
    private final CloneSource clones;
    private final GroupBackups backups;
    private final UnmanagedClientCheck clientCheck;
    private int runningFinalPeerCheckCount;

    public GroupChanges(
            PrimaryContext context,
            GroupMirror mirror,
            ServerControl servers,
            ServerStartup startup,
            CloneSource clones,
            GroupBackups backups,
            UnmanagedClientCheck clientCheck) {
        this.context = context;
        this.rules = new ChangeRules(context);
        this.mirror = mirror;
        this.servers = servers;
        this.startup = startup;
        this.clones = clones;
        this.backups = backups;
        this.clientCheck = clientCheck;
    }

    /** Returns whether a restore in place has stopped the servers and checked the clients, and waits for the peer's answer. */
    public boolean isAwaitingPeerForRestore() {
        return runningFinalPeerCheckCount > 0;
    }

    public void runChange(AttemptRun run, JobTarget target, boolean force) {
        if (target.at() == null) {
            runResolvedChange(run, target, force);
        } else if (!run.answerIfClosed()) {
            boolean isSideAmbiguous = run.action() == JobAction.RESTORE_IN_PLACE
                    && context.getProposed().getCustody().isSplit()
                    && mirror.isPeerReachable();
            String pointId = new PointSelection(context, target.at().timeMillis()).selectOrRefuse(run, isSideAmbiguous);
            if (pointId != null) {
                runResolvedChange(run.withPresentEpochInDryRun(), target.withBackup(pointId), force);
            }
        }
    }

    private void runResolvedChange(AttemptRun run, JobTarget target, boolean force) {
        String sourceId = target.backupId();
        if (target.backupInPeer() && context.getProposed().findBackupOrFork(requireNonNull(sourceId)) == null) {
            if (run.attempt().dryRun()) {
                previewRestoreAfterCopy(run, sourceId, force);
            } else {
                refuseRestoreWithoutCopy(run, target, force);
            }
            return;
        }
        String backupId = sourceId == null ? null : Names.removeForkSuffix(sourceId);
        if (!isAllowed(run, () -> backupId == null ? null : checkBackup(run.action(), backupId))
                || !isAllowed(run, () -> sourceId == null ? null : rules.checkForkUse(run.action(), sourceId))
                || !isAllowed(run, () -> new StateLimits(context).checkChange(run.action()))) {
            return;
        }
        switch (run.action()) {
            case PAUSE_MIRROR -> setPaused(run, true);
            case RESUME_MIRROR -> setPaused(run, false);
            case DELETE_GROUP, STOP_DRILL ->
                deleteGroup(run, target.purge() || Names.isDrillName(context.getGroupName()));
            case START_DRILL -> clones.startDrill(run, target, force, mirror.findSnapshotAgeMillis());
            case START_SERVERS -> {
                if (isAllowed(run, () -> rules.checkOwnership(run.attempt().expectedEpoch()))) {
                    startup.startServers(run, force);
                }
            }
            case HOLD_BACKUP -> holdBackup(run, getBackup(target).label(), target);
            case UNHOLD_BACKUP ->
                backups.getHolds().setHold(run, getBackup(target).label(), false, target.allCopies());
            case DELETE_BACKUP ->
                runUnlessPeerReliesOnBackup(
                        run,
                        requireNonNull(backupId),
                        () -> backups.getDeletions().deleteBackup(run, backupId, target));
            case CREATE_BACKUP -> backups.getCreation().createManualPoint(run, target);
            case KEEP_BRANCH -> keepBranch(run);
            case CLEAR_ATTACHMENTS -> clientCheck.clearAttachments(run);
            case COPY_BACKUP -> copyBackup(run, requireNonNull(backupId), target.restoreRequestId());
            case RESTORE_IN_PLACE -> {
                StoredBackup backup = getBackup(target);
                new BackupRetention(context).pinForAttempt(run.attempt(), requireNonNull(backupId));
                Supplier<@Nullable Refusal> check = createRestoreCheck(run, backup);
                // The first check avoids stopping the managed servers for a restore that will be refused.
                // A restore that has waited for its copy has outlasted its client's view of both regions.
                runAfterFirstPeerCheck(
                        run,
                        !target.backupInPeer() && (target.allowUnreachablePeer() || rules.hasSupersededPeer()),
                        check,
                        hasPeerAnswered -> runWithoutUnmanagedClients(
                                run,
                                force,
                                check,
                                identity(),
                                () -> restoreInPlace(run, backup, force, check, hasPeerAnswered)));
            }
            case RESTORE_AS_GROUP -> {
                if (isAllowed(run, () -> rules.checkBackupHasDisks(getBackup(target)))) {
                    clones.restoreAsGroup(run, getBackup(target), target, force);
                }
            }
            case TAKEOVER, RELEASE, RESYNC, RESEED, FAILOVER ->
                throw new IllegalArgumentException("action=%s has its own request type".formatted(run.action()));
        }
    }

    /**
     * A sender that has not heard of a reseed counts the content of its backup as mirrored, which is true while a takeover can
     * recover from it. The sender answers a query only after logging the report that the query carries.
     */
    private void runUnlessPeerReliesOnBackup(AttemptRun run, String backupId, Runnable deletion) {
        StoredBackup recoveryBackup = context.getProposed().findRecoveryBackup();
        if (recoveryBackup == null || !recoveryBackup.label().id().equals(backupId)) {
            deletion.run();
            return;
        }
        mirror.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, report -> {
            if (report != null) {
                deletion.run();
            } else if (!run.answerIfClosed()) {
                run.refuseIfPresent(
                        context.getRules()
                                .refuse(
                                        RefusalReason.PEER_UNREACHABLE,
                                        "{peer} did not answer, and backup " + backupId
                                                + " is the only state of {group} that {local} can take over from."
                                                + " Next: restore the link and repeat this command"),
                        null);
            }
        });
    }

    private void setPaused(AttemptRun run, boolean paused) {
        if (isAllowed(run, rules::checkNotDrill)
                && isAllowed(
                        run,
                        () -> context.getRules()
                                .checkRelease(
                                        context.getProposed().getCustody(),
                                        run.attempt().expectedEpoch()))) {
            run.finish(
                    createDone(paused ? "mirroring is paused" : "mirroring is resumed"),
                    entry -> new GroupCommand.SetPaused(entry, paused));
        }
    }

    private void previewRestoreAfterCopy(AttemptRun run, String backupId, boolean force) {
        var limits = new StateLimits(context);
        Supplier<@Nullable Refusal> check = () -> Stream.of(
                        limits.checkChange(run.action()),
                        rules.checkOwnership(run.attempt().expectedEpoch()),
                        limits.checkCopyAndRestore())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        // The copy refuses an unreachable peer itself.
        runAfterFirstPeerCheck(
                run,
                true,
                check,
                _ -> runWithoutUnmanagedClients(run, force, check, identity(), () -> {
                    if (isAllowed(run, check)) {
                        run.finish(
                                createDone("backup %s is copied from %s, and then restored"
                                        .formatted(
                                                backupId, context.getRegions().peerRegion())),
                                GroupCommand.CloseAttempt::new);
                    }
                }));
    }

    /** The wait of {@link PeerSteps} has ended without the backup, so the peer is asked for the reason. */
    private void refuseRestoreWithoutCopy(AttemptRun run, JobTarget target, boolean force) {
        String backupId = requireNonNull(target.backupId());
        if (!isAllowed(run, () -> rules.checkOwnership(run.attempt().expectedEpoch()))) {
            return;
        }
        mirror.askPeer(PeerSteps.createCopyQuestion(run.attempt(), backupId), reply -> {
            if (context.getProposed().findBackupOrFork(backupId) != null) {
                runResolvedChange(run, target, force);
            } else if (!run.answerIfClosed()) {
                run.refuseIfPresent(rules.refuseMissingCopy(backupId, reply), null);
            }
        });
    }

    private @Nullable Refusal checkBackup(JobAction action, String backupId) {
        Refusal refusal = rules.checkBackupExists(backupId);
        return refusal != null || action == JobAction.DELETE_BACKUP
                ? refusal
                : backups.getDeletions().checkNotBeingDeleted(backupId, action == JobAction.HOLD_BACKUP);
    }

    private void holdBackup(AttemptRun run, Backup label, JobTarget target) {
        Long endMillis = target.findHoldEndMillis(context.getLoop().getWallClockMillis());
        if (endMillis == null) {
            backups.getHolds().setHold(run, label, true, target.allCopies());
        } else {
            backups.getHolds().lockBackup(run, label, endMillis);
        }
    }

    private void copyBackup(AttemptRun run, String backupId, @Nullable String restoreRequestId) {
        Consumer<BackupReply.@Nullable CopyStatus> copy = peerCopy -> {
            if (isAllowed(run, () -> rules.checkBackupExists(backupId))
                    && (restoreRequestId == null
                            || isAllowed(
                                    run,
                                    () -> rules.checkBackupHasDisks(
                                            requireNonNull(context.getProposed().findBackup(backupId)))))) {
                mirror.getCopyQueue().copyBackup(run, backupId, restoreRequestId, mirror.findPeerReport(), peerCopy);
            }
        };
        if (run.attempt().dryRun()) {
            // The result depends on the peer's present copy, space and limits.
            mirror.askPeer(new BackupQuestion.DescribeCopy(backupId), copy);
        } else {
            mirror.runAfterContactAttempt(() -> copy.accept(null));
        }
    }

    /** The branch stays open, because its source may return. */
    private void keepBranch(AttemptRun run) {
        if (!isAllowed(run, rules::checkBranchBackup)) {
            return;
        }
        PeerBranch branch = context.getProposed().getBranch();
        List<PeerBranch.Content> unkeptContents = branch.listContents().stream()
                .filter(candidate -> context.getProposed().findBackup(candidate.deriveBackupId()) == null)
                .toList();
        PeerBranch.Content content = (unkeptContents.isEmpty() ? branch.listContents() : unkeptContents).getFirst();
        String backupId = content.deriveBackupId();
        String peerRegion = context.getRegions().peerRegion();
        Instant snapshotTime = Instant.ofEpochMilli(content.newest().snapshot().timeMillis());
        String message = "backup %s holds the disks of %s as of %s; later writes are missing"
                        .formatted(backupId, peerRegion, snapshotTime)
                + (branch.listFormerBranches().contains(content)
                        ? ". It is from an earlier split, which was resolved, and has nothing of the present one"
                        : "")
                + (unkeptContents.size() > 1
                        ? ". Repeat the command with a new request ID to keep the branch of an earlier split too"
                        : "");
        run.finish(
                new CommandResult(
                        Outcome.DONE,
                        null,
                        message,
                        getEpoch(),
                        null,
                        run.attempt().dryRun() ? null : backupId),
                entry -> new GroupCommand.KeepBranch(entry, backupId, peerRegion, entry.timeMillis(), true, true));
    }

    /** A drill exists in one region only, so its peer is not asked. */
    private void deleteGroup(AttemptRun run, boolean purges) {
        Supplier<@Nullable Refusal> check = () -> {
            Refusal refusal = rules.checkDeletion(run.attempt().expectedEpoch());
            return refusal != null || purges ? refusal : rules.checkFinalBackup();
        };
        Consumer<StopResult> logDeletion = unstoppedServers -> run.finish(
                run.attempt().dryRun()
                        ? describeDeletionDryRun(purges)
                        : describeDeletion(purges ? null : generateBackupId(run), unstoppedServers),
                entry -> new GroupCommand.DeleteGroup(
                        entry, context.generateId(), context.getRegions().localRegion()),
                SnapshotChain.ERASURE);
        if (Names.isDrillName(context.getGroupName())) {
            runWithStoppedServers(run, check, logDeletion);
        } else if (isAllowed(run, check)) {
            mirror.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, report -> {
                if (isAllowed(run, () -> rules.checkDeletionAgainstPeer(report))) {
                    runWithStoppedServers(run, check, logDeletion);
                }
            });
        }
    }

    private Supplier<@Nullable Refusal> createRestoreCheck(AttemptRun run, StoredBackup backup) {
        String backupId = Names.removeForkSuffix(backup.label().id());
        long peerEpoch = context.getProposed().getCustody().getPeerEpoch();
        return () -> Stream.of(
                        rules.checkNoPeerTakeoverSince(peerEpoch),
                        rules.checkBackupExists(backupId),
                        rules.checkBackupHasDisks(backup),
                        rules.checkOwnership(run.attempt().expectedEpoch()),
                        new StateLimits(context).checkNewBackup())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** A peer that has answered the first check must answer again, because it can take over during any of the waits. */
    private void restoreInPlace(
            AttemptRun run,
            StoredBackup backup,
            boolean force,
            Supplier<@Nullable Refusal> check,
            boolean hasPeerAnswered) {
        runWithStoppedServers(run, check, unstoppedServers -> {
            UnaryOperator<Refusal> addStopEffects = refusal -> requireNonNull(servers.addStopEffects(run, refusal));
            Supplier<@Nullable Refusal> checkAfterStop = () -> servers.addStopEffects(run, check.get());
            Consumer<Set<Long>> checkPeerAndRestore = closedIds -> {
                if (!isAllowed(run, checkAfterStop)) {
                    return;
                }
                if (!hasPeerAnswered || run.attempt().dryRun()) {
                    logRestore(run, backup, unstoppedServers, closedIds);
                    return;
                }
                runningFinalPeerCheckCount++;
                mirror.awaitFreshReport(null, report -> {
                    runningFinalPeerCheckCount--;
                    if (isAllowed(run, checkAfterStop)
                            && isAllowed(
                                    run, () -> servers.addStopEffects(run, rules.checkRestoreAgainstPeer(report)))) {
                        logRestore(run, backup, unstoppedServers, closedIds);
                    }
                });
            };
            runWithoutUnmanagedClients(
                    run,
                    force,
                    checkAfterStop,
                    addStopEffects,
                    () -> clientCheck.findClosedConnections(checkPeerAndRestore));
        });
    }

    private void logRestore(
            AttemptRun run, StoredBackup backup, StopResult unstoppedServers, Set<Long> closedConnectionIds) {
        String backupId = backup.label().id();
        RegionCustody custody = context.getProposed().getCustody();
        long epoch = custody.computeNextEpoch(context.getRegions().issuesOddEpochs());
        String newBackupId = generateBackupId(run);
        if (!run.attempt().dryRun()) {
            UnmanagedClientCheck.clearUnguardedWriters(context, closedConnectionIds);
        }
        String message =
                "restored from backup %s at epoch %d".formatted(backup.label().formatSource(), epoch)
                        + (newBackupId == null ? "" : "; what it replaced is backup " + newBackupId)
                        + BackupLosses.describeLosses(backup)
                        + (run.attempt().dryRun() ? "" : UnmanagedClientCheck.formatWarning(context))
                        + CommandResults.describeUnstopped(unstoppedServers);
        run.finish(
                new CommandResult(Outcome.DONE, null, message, epoch, null, newBackupId),
                entry -> new GroupCommand.RestoreInPlace(
                        entry,
                        backupId,
                        context.generateId(),
                        context.getRegions().localRegion(),
                        hasSameDiskNumbers(backupId),
                        true,
                        true));
    }

    /** A comparison pairs disks by number, and a group that was created again may number them differently. */
    private boolean hasSameDiskNumbers(String backupId) {
        Layout layout = context.getProposed().getChain().getLayout();
        StoredBackup backup = context.getProposed().findBackupOrFork(backupId);
        return layout == null || backup == null || layout.hasSameDiskNumbers(backup.layout());
    }

    private void runWithoutUnmanagedClients(
            AttemptRun run,
            boolean force,
            Supplier<@Nullable Refusal> check,
            UnaryOperator<Refusal> extendRefusal,
            Runnable change) {
        if (force) {
            change.run();
        } else if (isAllowed(run, check)) {
            clientCheck.checkClients(refusal -> {
                if (isAllowed(run, check)
                        && isAllowed(run, () -> refusal == null ? null : extendRefusal.apply(refusal))) {
                    change.run();
                }
            });
        }
    }

    /** Checks before and after the servers stop. If the second check refuses, they start again, unless the peer holds newer custody. {@code change} receives the servers that could not be stopped. */
    private void runWithStoppedServers(AttemptRun run, Supplier<@Nullable Refusal> check, Consumer<StopResult> change) {
        if (!isAllowed(run, check)) {
            return;
        }
        if (run.attempt().dryRun()) {
            change.accept(StopResult.CLEAN);
            return;
        }
        context.publish(() -> servers.stopServers(run, unstoppedServers -> {
            if (isAllowed(run, () -> servers.addStopEffects(run, check.get()))) {
                change.accept(unstoppedServers);
            }
        }));
    }

    /**
     * Reads the peer's custody for a restore in place. The answer is optional if the operator has chosen this side, by a takeover
     * or in the request. {@code change} receives whether the peer has answered.
     */
    private void runAfterFirstPeerCheck(
            AttemptRun run, boolean isAnswerOptional, Supplier<@Nullable Refusal> check, Consumer<Boolean> change) {
        if (!isAllowed(run, check)) {
            return;
        }
        Consumer<@Nullable PeerReport> handleReport = report -> {
            if (isAllowed(run, check)
                    && ((report == null && isAnswerOptional)
                            || isAllowed(run, () -> rules.checkRestoreAgainstPeer(report)))) {
                change.accept(report != null);
            }
        };
        if (!isAnswerOptional) {
            mirror.awaitFreshReport(null, handleReport);
        } else if (mirror.mayLinkBeUp()) {
            mirror.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, handleReport);
        } else {
            change.accept(false);
        }
    }

    private static boolean isAllowed(AttemptRun run, Supplier<@Nullable Refusal> check) {
        return !run.answerIfClosed() && !run.refuseIfPresent(check.get(), null);
    }

    private StoredBackup getBackup(JobTarget target) {
        return requireNonNull(context.getProposed().findBackupOrFork(requireNonNull(target.backupId())));
    }

    private CommandResult describeDeletionDryRun(boolean purges) {
        String backupText = purges
                ? " without a backup"
                : "; a backup would keep the final state for %d hours"
                        .formatted(Backup.DELETED_GROUP_RETENTION.toHours());
        return createDone("would be deleted" + backupText + UnmanagedClientCheck.formatWarning(context));
    }

    /** {@link ReleaseCompletion} ends the deletion of a group that is mirrored. */
    private CommandResult describeDeletion(@Nullable String backupId, StopResult unstoppedServers) {
        String message = "deleted"
                + (backupId == null
                        ? ""
                        : "; backup %s keeps the final state for %d hours"
                                .formatted(backupId, Backup.DELETED_GROUP_RETENTION.toHours()))
                + UnmanagedClientCheck.formatWarning(context)
                + CommandResults.describeUnstopped(unstoppedServers);
        Outcome outcome = Names.isDrillName(context.getGroupName()) ? Outcome.DONE : Outcome.RUNNING;
        return new CommandResult(outcome, null, message, getEpoch(), null, backupId);
    }

    /** Returns null in a dry run. */
    private @Nullable String generateBackupId(AttemptRun run) {
        return run.attempt().dryRun() ? null : context.generateBackupId();
    }

    private long getEpoch() {
        return context.getProposed().getCustody().current().epoch();
    }

    private CommandResult createDone(String message) {
        return CommandResults.createDone(message, getEpoch());
    }
}
