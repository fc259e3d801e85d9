package dev.custody.group.backup;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.Refusal;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.peer.LagControl;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.GroupAction;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.RecoveryPoints;
import dev.custody.group.state.StoredBackup;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.FeatureLevels;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes recovery points, on an operator's request and by the group's schedule. */
public final class PointCreation {
    private static final Logger LOG = LoggerFactory.getLogger(PointCreation.class);

    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final ServerControl servers;
    private final LagControl lag;

    /** The wall-clock time at which a limit refused the latest scheduled point; null if that was taken. */
    private @Nullable Long refusalTimeMillis;

    private boolean isFreezingForSchedule;

    PointCreation(PrimaryContext context, GroupMirror mirror, ServerControl servers, LagControl lag) {
        this.lag = lag;
        this.servers = servers;
        this.context = context;
        this.mirror = mirror;
    }

    /** {@code retentionSeconds} is null for a point that stays until it is deleted. */
    public record CreateAction(
            PointCreation creation, @Nullable Long retentionSeconds, boolean localOnly, boolean quiesce)
            implements GroupAction {
        @Override
        public @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
            return rules.checkRecoveryPoint(expectedEpoch, Backup.Cause.MANUAL);
        }

        @Override
        public void execute(AttemptRun run) {
            if (!quiesce) {
                creation.logManualPoint(run, this, null);
                return;
            }
            new GroupFreeze(run.context(), failure -> {
                        if (run.isAllowed()) {
                            creation.logManualPoint(run, this, failure);
                        }
                    })
                    .startFreeze(
                            creation.servers,
                            creation.lag.computeRestriction(),
                            run.attempt().dryRun());
        }
    }

    private void logManualPoint(AttemptRun run, CreateAction action, @Nullable String freezeFailure) {
        String backupId = run.generateBackupId();
        String message = backupId == null ? "a backup would be created" : "created backup " + backupId;
        var result = new CommandResult(Outcome.DONE, null, message, run.getEpoch(), null, backupId);
        if (freezeFailure != null) {
            message += ", which is only crash-consistent, because " + freezeFailure;
            result = result.withOutcome(Outcome.FAILED, RefusalReason.NOT_QUIESCED, message);
        }
        run.finish(
                result,
                entry -> new GroupCommand.CreateRecoveryPoint(
                        entry,
                        requireNonNull(backupId),
                        context.getRegions().localRegion(),
                        entry.timeMillis(),
                        action.retentionSeconds() == null ? null : action.retentionSeconds() * 1_000,
                        action.localOnly(),
                        action.localOnly() ? null : generateSnapshotId(),
                        null,
                        action.quiesce() ? freezeFailure == null : null,
                        findResumedTerm()));
    }

    /** Keeps the present state, from which the next entry removes disks. Returns the backup's ID. */
    public String createRemovalPoint(String requestId, String operator) {
        String backupId = context.generateBackupId();
        context.propose(new GroupCommand.CreateRecoveryPoint(
                null,
                backupId,
                context.getRegions().localRegion(),
                context.getLoop().getWallClockMillis(),
                Backup.DELETED_GROUP_RETENTION.toMillis(),
                false,
                context.generateId(),
                new GroupCommand.CreateRecoveryPoint.Requester(requestId, operator),
                null,
                findResumedTerm()));
        return backupId;
    }

    boolean isRefusedByLimit() {
        return refusalTimeMillis != null;
    }

    void advance() {
        GroupState state = context.getProposed();
        if (state.getPoints().listSchedules().isEmpty()
                || !state.getCustody().current().isActive()) {
            refusalTimeMillis = null;
            return;
        }
        long timeMillis = context.getLoop().getWallClockMillis();
        if (isFreezingForSchedule || !isPointDue(timeMillis) || !isScheduledPointAllowed()) {
            return;
        }
        if (!needsFreeze(timeMillis)) {
            logScheduledPoint(null);
            return;
        }
        isFreezingForSchedule = true;
        new GroupFreeze(context, failure -> {
                    isFreezingForSchedule = false;
                    if (failure != null) {
                        LOG.warn(
                                "group={}: a scheduled point is not quiesced, because {}",
                                context.getGroupName(),
                                failure);
                    }
                    if (isScheduledPointAllowed()) {
                        logScheduledPoint(failure == null);
                    }
                })
                .startFreeze(servers, lag.computeRestriction(), false);
    }

    private boolean isScheduledPointAllowed() {
        Refusal refusal =
                new ChangeRules(context).checkRecoveryPoint(context.getProposedEpoch(), Backup.Cause.SCHEDULE);
        refusalTimeMillis = refusal != null && refusal.reason() == RefusalReason.LIMIT_EXCEEDED
                ? context.getLoop().getWallClockMillis()
                : null;
        return refusal == null;
    }

    /** The first point in each period of the entry with {@code quiesce} does. */
    private boolean needsFreeze(long timeMillis) {
        RecoveryPoints points = context.getProposed().getPoints();
        StoredBackup newest = points.findNewestScheduled();
        return points.listSchedules().stream()
                .anyMatch(schedule -> schedule.quiesce()
                        && (newest == null
                                || schedule.separatesTimes(
                                        context.getGroupName(), newest.label().sealTimeMillis(), timeMillis)));
    }

    private void logScheduledPoint(@Nullable Boolean quiesced) {
        context.propose(new GroupCommand.CreateRecoveryPoint(
                null,
                context.generateBackupId(),
                context.getRegions().localRegion(),
                context.getLoop().getWallClockMillis(),
                null,
                false,
                generateSnapshotId(),
                null,
                quiesced,
                findResumedTerm()));
    }

    /** An unchanged group needs a point only to replace one whose deletion has been requested. */
    private boolean isPointDue(long timeMillis) {
        if (refusalTimeMillis != null) {
            return hasPeriodEnded(refusalTimeMillis, timeMillis);
        }
        StoredBackup newest = context.getProposed().getPoints().findNewestScheduled();
        return newest == null
                || (hasPeriodEnded(newest.label().sealTimeMillis(), timeMillis)
                        && (newest.label().epoch() != context.getProposedEpoch()
                                || newest.label().retentionMillis() != null
                                || context.getProposed()
                                        .hasContentChangedAfter(
                                                newest.getPosition().logIndex())));
    }

    private boolean hasPeriodEnded(long earlierMillis, long timeMillis) {
        return context.getProposed().getPoints().listSchedules().stream()
                .anyMatch(schedule -> schedule.separatesTimes(context.getGroupName(), earlierMillis, timeMillis));
    }

    private @Nullable Long findResumedTerm() {
        return context.getRegions().featureLevel() < FeatureLevels.SECOND
                ? null
                : Math.max(context.getRecoveryTerm(), context.getResumption().resumedTerm());
    }

    /** Returns null while the mirror is behind. The point is then copied later. */
    private @Nullable UUID generateSnapshotId() {
        return mirror.getSender().canMirrorNewPoint(mirror.findPeerReport()) ? context.generateId() : null;
    }
}
