package dev.custody.group.backup;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.Refusal;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.peer.LagControl;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.RecoveryPoints;
import dev.custody.group.state.StoredBackup;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.JobTarget;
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

    public void createManualPoint(AttemptRun run, JobTarget target) {
        if (!isManualPointAllowed(run)) {
            return;
        }
        if (!target.quiesce() || run.attempt().dryRun()) {
            logManualPoint(run, target, null);
            return;
        }
        new GroupFreeze(context, failure -> {
                    if (isManualPointAllowed(run)) {
                        logManualPoint(run, target, failure);
                    }
                })
                .startFreeze(servers, lag.computeRestriction());
    }

    private boolean isManualPointAllowed(AttemptRun run) {
        return !run.answerIfClosed()
                && !run.refuseIfPresent(
                        new ChangeRules(context)
                                .checkRecoveryPoint(run.attempt().expectedEpoch(), Backup.Cause.MANUAL),
                        null);
    }

    private void logManualPoint(AttemptRun run, JobTarget target, @Nullable String freezeFailure) {
        String backupId = run.attempt().dryRun() ? null : context.generateBackupId();
        String message = backupId == null ? "a backup would be created" : "created backup " + backupId;
        run.finish(
                freezeFailure == null
                        ? new CommandResult(Outcome.DONE, null, message, getEpoch(), null, backupId)
                        : new CommandResult(
                                Outcome.FAILED,
                                RefusalReason.NOT_QUIESCED,
                                message + ", which is only crash-consistent, because " + freezeFailure,
                                getEpoch(),
                                null,
                                backupId),
                entry -> new GroupCommand.CreateRecoveryPoint(
                        entry,
                        requireNonNull(backupId),
                        context.getRegions().localRegion(),
                        entry.timeMillis(),
                        target.expireAfterSeconds() == null ? null : target.expireAfterSeconds() * 1_000,
                        target.localOnly(),
                        target.localOnly() ? null : generateSnapshotId(),
                        null,
                        target.quiesce() ? freezeFailure == null : null));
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
                generateSnapshotId(),
                new GroupCommand.CreateRecoveryPoint.Requester(requestId, operator),
                null));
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
                .startFreeze(servers, lag.computeRestriction());
    }

    private boolean isScheduledPointAllowed() {
        Refusal refusal = new ChangeRules(context).checkRecoveryPoint(getEpoch(), Backup.Cause.SCHEDULE);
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
                quiesced));
    }

    /** An unchanged group needs a point only to replace one whose deletion has been requested. */
    private boolean isPointDue(long timeMillis) {
        if (refusalTimeMillis != null) {
            return hasPeriodEnded(refusalTimeMillis, timeMillis);
        }
        StoredBackup newest = context.getProposed().getPoints().findNewestScheduled();
        return newest == null
                || (hasPeriodEnded(newest.label().sealTimeMillis(), timeMillis)
                        && (newest.label().epoch() != getEpoch()
                                || newest.label().retentionMillis() != null
                                || context.getProposed()
                                        .hasContentChangedAfter(
                                                newest.getPosition().logIndex())));
    }

    private boolean hasPeriodEnded(long earlierMillis, long timeMillis) {
        return context.getProposed().getPoints().listSchedules().stream()
                .anyMatch(schedule -> schedule.separatesTimes(context.getGroupName(), earlierMillis, timeMillis));
    }

    /** Returns null while the mirror is behind. The point is then copied later. */
    private @Nullable UUID generateSnapshotId() {
        return mirror.getSender().canMirrorNewPoint(mirror.findPeerReport()) ? context.generateId() : null;
    }

    private long getEpoch() {
        return context.getProposed().getCustody().current().epoch();
    }
}
