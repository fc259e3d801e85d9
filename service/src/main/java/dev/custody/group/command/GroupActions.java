package dev.custody.group.command;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.Refusal;
import dev.custody.group.backup.BackupDeletions.DeleteAction;
import dev.custody.group.backup.BackupHolds.HoldAction;
import dev.custody.group.backup.CloneSource;
import dev.custody.group.backup.CloneSource.DrillAction;
import dev.custody.group.backup.CloneSource.RestoreAsGroupAction;
import dev.custody.group.backup.GroupBackups;
import dev.custody.group.backup.PointCreation.CreateAction;
import dev.custody.group.backup.PointSelection;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.BackupRetention;
import dev.custody.group.primary.BranchBudget;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.GroupAction;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.GroupRequest.Attempt;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.RequestTable;
import dev.custody.group.state.ServerStops;
import dev.custody.group.state.StoredBackup;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.runtime.Failpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates the {@link GroupAction} of each request from its stored parameters, runs it, and answers from the request table. */
public final class GroupActions {
    private static final Duration AUDIT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration AUDIT_POLL_INTERVAL = Duration.ofMillis(100);

    private record WaitingCaller(String requestId, Consumer<GroupReply> respond) {}

    private record MirrorAction(boolean paused) implements GroupAction {
        @Override
        public @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
            return Refusal.findFirst(rules::checkNotDrill, () -> rules.checkActive(expectedEpoch));
        }

        @Override
        public void execute(AttemptRun run) {
            run.finishAsDone(
                    paused ? "mirroring is paused" : "mirroring is resumed",
                    entry -> new GroupCommand.SetPaused(entry, paused));
        }
    }

    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final ServerControl servers;
    private final ServerStartup startup;
    private final CloneSource clones;
    private final GroupBackups backups;
    private final UnmanagedClientCheck clientCheck;
    private final ReleaseCompletion releases;
    private final FailoverTarget failoverTarget;
    private final StandDowns standDowns;
    private final List<WaitingCaller> waitingCallers = new ArrayList<>();

    public GroupActions(
            PrimaryContext context,
            GroupMirror mirror,
            ServerControl servers,
            ServerStartup startup,
            CloneSource clones,
            GroupBackups backups,
            UnmanagedClientCheck clientCheck,
            BranchBudget branchBudget) {
        this.context = context;
        this.mirror = mirror;
        this.servers = servers;
        this.startup = startup;
        this.clones = clones;
        this.backups = backups;
        this.clientCheck = clientCheck;
        releases = new ReleaseCompletion(context, mirror);
        failoverTarget = new FailoverTarget(context, mirror);
        standDowns = new StandDowns(context, mirror, servers, branchBudget, releases);
    }

    public void takeOver(GroupRequest.TakeOver request, Consumer<GroupReply> respond) {
        createRun(request.attempt(), JobAction.TAKEOVER, respond)
                .runAction(
                        new TakeoverAction(context, mirror, standDowns, servers, request.force(), request.planned()));
    }

    public void release(GroupRequest.Release request, Consumer<GroupReply> respond) {
        createRun(request.attempt(), JobAction.RELEASE, respond)
                .runAction(new ReleaseCompletion.ReleaseAction(releases, servers));
    }

    public void standDown(GroupRequest.StandDown request, Consumer<GroupReply> respond) {
        Failpoint.BEFORE_CHECK.notifyHandler(context.getGroupId());
        createRun(request.attempt(), JobAction.RESYNC, respond).runAction(standDowns.new StandDownAction(request));
    }

    public void abortAttempt(GroupRequest.AbortAttempt request, Consumer<GroupReply> respond) {
        long epoch = context.getProposedEpoch();
        RequestTable requests = context.getProposed().getRequests();
        RequestTable.Entry entry = requests.findEntry(request.requestId());
        if (entry != null && entry.conflictsWith(request.action())) {
            CommandResult conflict = CommandResults.createConflict(request.requestId(), epoch);
            context.publish(() -> respond.accept(new GroupReply.Command(conflict)));
            return;
        }
        if (entry == null
                ? !requests.hasExpired(request.requestId(), request.requestRecordCount())
                : !entry.answersAttempt(request.attemptNumber())) {
            ServerStops stops = context.getProposed().getServerStops();
            CommandResult result = request.isCancellation()
                    ? CommandResults.createCancelled(request.requestId(), epoch, stops)
                    : CommandResults.createInterrupted(request.requestId(), epoch, stops);
            context.propose(new GroupCommand.CloseAttempt(context.createEntry(
                    request.requestId(),
                    request.action() == JobAction.RESEED ? JobAction.RESYNC : request.action(),
                    request.attemptNumber(),
                    Objects.requireNonNullElse(request.operator(), ""),
                    result)));
        }
        answerFromTable(request.requestId(), respond);
    }

    public void runChange(GroupRequest.Change request, Consumer<GroupReply> respond) {
        runChangeAfterAudit(request, respond, context.getLoop().getMonotonicMillis() + AUDIT_TIMEOUT.toMillis());
    }

    /** A bulk job's rows are faster than the audit trail, so they wait for it instead of reaching its limit. */
    private void runChangeAfterAudit(GroupRequest.Change request, Consumer<GroupReply> respond, long deadlineMillis) {
        if (context.isStopped()) {
            return;
        }
        if (Names.isRowRequestId(request.attempt().requestId())
                && !request.attempt().dryRun()
                && new StateLimits(context).isAuditTrailBehind(request.action())
                && context.getLoop().getMonotonicMillis() < deadlineMillis) {
            context.getLoop()
                    .schedule(AUDIT_POLL_INTERVAL, () -> runChangeAfterAudit(request, respond, deadlineMillis));
        } else {
            runChangeNow(request, respond);
        }
    }

    private void runChangeNow(GroupRequest.Change request, Consumer<GroupReply> respond) {
        AttemptRun run = createRun(request.attempt(), request.action(), respond);
        JobTarget target = request.target();
        var confirmation = new RestoreConfirmation(request.confirmedMessage(), target.at() != null);
        if (request.action() == JobAction.CLEAR_ATTACHMENTS) {
            run.runAction(new ClearAttachmentsAction(
                    context, mirror, clientCheck, request.force(), request.confirmedMessage()));
        } else if (target.at() == null) {
            runChange(run, target, request.force(), confirmation);
        } else if (!run.answerIfClosed()) {
            boolean isSideAmbiguous = run.action() == JobAction.RESTORE_IN_PLACE
                    && context.getProposed().getCustody().isSplit()
                    && mirror.isPeerReachable();
            String pointId = new PointSelection(context, target.at().timeMillis()).selectOrRefuse(run, isSideAmbiguous);
            if (pointId != null) {
                runChange(run.withPresentEpochInDryRun(), target.withBackup(pointId), request.force(), confirmation);
            }
        }
    }

    void runChange(AttemptRun run, JobTarget target, boolean force, RestoreConfirmation confirmation) {
        String sourceId = target.backupId();
        if (run.action() == JobAction.DELETE_BACKUP
                && target.allCopies()
                && backups.getDeletions().finishIfDeleted(run, getBackupId(target))) {
            return;
        }
        if (target.backupInPeer() && context.getProposed().findBackupOrFork(requireNonNull(sourceId)) == null) {
            run.runAction(new PeerSteps.RestoreAfterCopyAction(
                    context,
                    mirror,
                    servers,
                    clientCheck,
                    sourceId,
                    force,
                    () -> runChange(run, target, force, confirmation)));
        } else if (run.isAllowed(() -> checkChange(run.action(), sourceId))) {
            run.runAction(createAction(run, target, force, confirmation));
        }
    }

    public void advance() {
        releases.advance();
        failoverTarget.advance();
        standDowns.advance();
        waitingCallers.removeIf(this::answerIfFinished);
    }

    /** The checks that the traits of {@code action} call for. {@code sourceId} names its backup or fork, if it has one. */
    @Nullable
    Refusal checkChange(JobAction action, @Nullable String sourceId) {
        var rules = new ChangeRules(context);
        if (sourceId == null) {
            return new StateLimits(context).checkChange(action);
        }
        String backupId = Names.removeForkSuffix(sourceId);
        return Refusal.findFirst(
                () -> rules.checkBackupExists(backupId),
                () -> action == JobAction.DELETE_BACKUP
                        ? null
                        : backups.getDeletions().checkNotBeingDeleted(backupId, action == JobAction.HOLD_BACKUP),
                () -> rules.checkForkUse(action, sourceId),
                () -> new StateLimits(context).checkChange(action));
    }

    private GroupAction createAction(
            AttemptRun run, JobTarget target, boolean force, RestoreConfirmation confirmation) {
        StoredBackup backup =
                target.backupId() == null ? null : context.getProposed().findBackupOrFork(target.backupId());
        return switch (run.action()) {
            case FAILOVER -> new FailoverAction(context, mirror, servers, force);
            case PAUSE_MIRROR, RESUME_MIRROR -> new MirrorAction(run.action() == JobAction.PAUSE_MIRROR);
            case DELETE_GROUP, STOP_DRILL ->
                new DeleteGroupAction(
                        context, mirror, servers, target.purge() || Names.isDrillName(context.getGroupName()));
            case START_DRILL ->
                new DrillAction(
                        clones,
                        backup,
                        mirror.findSnapshotAgeMillis(mirror.isPeerReachable()),
                        target.startServers(),
                        force);
            case START_SERVERS -> new ServerStartup.StartAction(startup, force);
            case KEEP_BRANCH -> new KeepBranchAction(context);
            case CREATE_BACKUP ->
                new CreateAction(
                        backups.getCreation(), target.expireAfterSeconds(), target.localOnly(), target.quiesce());
            case HOLD_BACKUP, UNHOLD_BACKUP ->
                new HoldAction(
                        backups.getHolds(),
                        requireNonNull(backup).label(),
                        run.action() == JobAction.HOLD_BACKUP,
                        target.allCopies(),
                        target.findHoldEndMillis(context.getLoop().getWallClockMillis()));
            case DELETE_BACKUP ->
                new DeleteAction(
                        backups.getDeletions(), getBackupId(target), target.allCopies(), target.requirePeerCopy());
            case COPY_BACKUP -> new CopyBackupAction(mirror, getBackupId(target), target.restoreRequestId());
            case RESTORE_AS_GROUP -> {
                String newGroup = requireNonNull(target.newGroup());
                yield new RestoreAsGroupAction(clones, requireNonNull(backup), newGroup, target.startServers(), force);
            }
            case RESTORE_IN_PLACE -> {
                new BackupRetention(context).pinForAttempt(run.attempt(), getBackupId(target));
                // The operator has chosen this side, by a takeover or in the request. A restore that has waited for its
                // copy has outlasted that choice.
                boolean isPeerOptional = !target.backupInPeer()
                        && (target.allowUnreachablePeer() || new ChangeRules(context).hasSupersededPeer());
                StoredBackup source = requireNonNull(backup);
                long peerEpoch = context.getProposed().getCustody().getPeerEpoch();
                yield new RestoreInPlaceAction(
                        context, mirror, servers, clientCheck, source, force, isPeerOptional, peerEpoch, confirmation);
            }
            case TAKEOVER, RELEASE, RESYNC, RESEED, CLEAR_ATTACHMENTS ->
                throw new IllegalArgumentException("action=%s is dispatched separately".formatted(run.action()));
        };
    }

    private static String getBackupId(JobTarget target) {
        return Names.removeForkSuffix(requireNonNull(target.backupId()));
    }

    private AttemptRun createRun(Attempt attempt, JobAction action, Consumer<GroupReply> respond) {
        return new AttemptRun(context, attempt, action, respond, () -> answerFromTable(attempt.requestId(), respond));
    }

    private void answerFromTable(String requestId, Consumer<GroupReply> respond) {
        context.getLog().runAfterCommit(() -> {
            WaitingCaller caller = new WaitingCaller(requestId, respond);
            if (!answerIfFinished(caller)) {
                waitingCallers.add(caller);
            }
        });
    }

    private boolean answerIfFinished(WaitingCaller caller) {
        GroupState state = context.getCommitted();
        RequestTable.Entry entry = state.getRequests().findEntry(caller.requestId());
        long epoch = state.getCustody().current().epoch();
        CommandResult result = entry == null ? CommandResults.createExpired(caller.requestId(), epoch) : entry.result();
        if (result.outcome() != Outcome.RUNNING) {
            caller.respond().accept(new GroupReply.Command(result));
        }
        return result.outcome() != Outcome.RUNNING;
    }
}
