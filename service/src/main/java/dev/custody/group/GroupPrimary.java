package dev.custody.group;

import dev.custody.group.backup.CloneBlocks;
import dev.custody.group.backup.CloneCompletion;
import dev.custody.group.backup.CloneRequests;
import dev.custody.group.backup.CloneSource;
import dev.custody.group.backup.DiskOrigins;
import dev.custody.group.backup.Divergence;
import dev.custody.group.backup.GroupBackups;
import dev.custody.group.backup.RetainedDisks;
import dev.custody.group.backup.SnapshotPins;
import dev.custody.group.command.AuditExport;
import dev.custody.group.command.AutomaticTakeover;
import dev.custody.group.command.DiskRemoval;
import dev.custody.group.command.GroupActions;
import dev.custody.group.command.HeldMigrations;
import dev.custody.group.command.IncompleteDisks;
import dev.custody.group.command.PeerSteps;
import dev.custody.group.command.ReplicaRebuild;
import dev.custody.group.command.ResyncRequests;
import dev.custody.group.command.ServerChanges;
import dev.custody.group.command.ServerStartWaiter;
import dev.custody.group.command.ServerStartup;
import dev.custody.group.command.SpecChanges;
import dev.custody.group.command.UnmanagedClientCheck;
import dev.custody.group.delta.StallDetector;
import dev.custody.group.io.DiskReader;
import dev.custody.group.io.DiskWriter;
import dev.custody.group.io.HandoverTargets;
import dev.custody.group.io.RateLimiter;
import dev.custody.group.io.ResumptionGate;
import dev.custody.group.io.UncommittedWrites;
import dev.custody.group.io.WriteCredits;
import dev.custody.group.io.WriterRegistration;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.peer.LagControl;
import dev.custody.group.peer.RpoRecorder;
import dev.custody.group.peer.WriteTimes;
import dev.custody.group.primary.CrossGroupClient;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.PrimaryTicker;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupMessage.Call;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.RunningCalls;
import dev.custody.group.state.GroupCommand;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.Names;
import dev.custody.model.NodeId;
import dev.custody.replication.ReplicatedLog;
import dev.custody.runtime.DeferredTasks.Priority;
import dev.custody.runtime.flow.Flow;
import dev.custody.runtime.flow.RateEstimator;
import dev.custody.runtime.flow.TrafficClass;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A group's primary for one term: routes requests, peer messages, commits and time to its parts. */
final class GroupPrimary implements PrimaryTicker.Primary {
    /** A clone's unanswered read stops counting after this time, because its origin may be stalled. */
    private static final Duration CLONE_RESERVATION_TIMEOUT = Duration.ofSeconds(2);

    /** A clone repeats its read of a backup after a timeout, so an older one may have no caller. */
    private static final long MAX_BACKUP_READ_WAIT_MILLIS = 5_000;

    private final PrimaryContext context;
    private final ShardServices shard;
    private final DiskReader reader;
    private final DiskWriter writer;
    private final HandoverTargets handoverTargets;
    private final WriterRegistration registration;
    private final ResumptionGate resumptionGate;
    private final RateLimiter rateLimiter;
    private final WriteCredits writeCredits;
    private final UncommittedWrites uncommittedWrites;
    private final GroupMirror mirror;
    private final LagControl lag;
    private final ServerControl servers;
    private final HeldMigrations heldMigrations;
    private final RpoRecorder rpoRecorder;
    private final ServerStartup startup;
    private final ServerStartWaiter startWaiter;
    private final ResyncRequests resyncs;
    private final SpecChanges specs;
    private final Divergence divergence;
    private final SnapshotPins snapshotPins;
    private final AuditExport audit;
    private final CloneSource cloneSource;
    private final DiskOrigins diskOrigins;
    private final RetainedDisks retainedDisks;
    private final CloneRequests cloneRequests;
    private final CloneCompletion cloneCompletion;
    private final IncompleteDisks incompleteDisks;
    private final GroupBackups backups;
    private final GroupActions actions;
    private final PeerSteps peerSteps;
    private final UnmanagedClientCheck clientCheck;
    private final AutomaticTakeover automaticTakeover;

    private final StallDetector stallDetector;
    private final GroupDescriber describer;
    private final RunningCalls runningCalls = new RunningCalls();

    GroupPrimary(PrimaryContext context, WriteTimes writeTimes, RateEstimator resyncDataBytes, ShardServices shard) {
        this.context = context;
        this.shard = shard;
        var crossGroupClient = new CrossGroupClient(context, shard.groups());
        this.uncommittedWrites = new UncommittedWrites(context, shard.store());
        this.reader = new DiskReader(context);
        this.handoverTargets = new HandoverTargets(context, shard.attachments());
        this.registration = new WriterRegistration(context, reader, handoverTargets, shard.attachments());
        this.servers = new ServerControl(context, shard.context().servers(), this::requestAdvance);
        this.mirror = new GroupMirror(
                context,
                writeTimes,
                servers,
                shard.transfers(),
                shard.scans(),
                shard.ticker(),
                shard.paths(),
                shard.outages(),
                shard.branchBudget(),
                shard.attachments());
        this.lag = new LagControl(context, mirror, shard.transfers());
        this.heldMigrations = new HeldMigrations(context, lag);
        this.startup = new ServerStartup(
                context,
                mirror,
                servers,
                shard.readiness(),
                shard.context().servers().getHooks(),
                this::requestAdvance);
        this.rpoRecorder = new RpoRecorder(context, mirror);
        this.startWaiter = new ServerStartWaiter(context, mirror, servers, crossGroupClient);
        this.resyncs = new ResyncRequests(context, mirror, resyncDataBytes, shard.transfers());

        this.divergence = new Divergence(context);
        this.snapshotPins = new SnapshotPins(context);
        this.audit = new AuditExport(context, shard.context().audit());
        this.stallDetector = new StallDetector(context, mirror.getSender());
        this.backups = new GroupBackups(context, mirror, servers, lag);
        this.rateLimiter = new RateLimiter(context);
        this.describer = new GroupDescriber(
                context,
                mirror,
                lag,
                divergence,
                backups.getDescriber(),
                stallDetector,
                servers,
                shard.transfers(),
                shard.context().servers(),
                rateLimiter);
        this.diskOrigins = new DiskOrigins(context, shard.context().catalog(), crossGroupClient);
        this.retainedDisks = new RetainedDisks(context, backups.getDeletions(), crossGroupClient);
        var diskRemoval = new DiskRemoval(context, servers, backups.getCreation());
        this.specs = new SpecChanges(context, mirror, diskRemoval, diskOrigins, servers);
        CloneBlocks cloneBlocks = new CloneBlocks(context, crossGroupClient);
        this.incompleteDisks = new IncompleteDisks(context, diskRemoval, cloneBlocks);
        this.cloneSource = new CloneSource(context, shard.context().catalog(), crossGroupClient);
        this.cloneRequests = new CloneRequests(context, cloneBlocks, this::routeRequest, crossGroupClient);

        this.writeCredits =
                new WriteCredits(context, lag, rateLimiter, shard.context().regionNetwork(), shard.writeMemory());
        this.writer = new DiskWriter(context, lag, cloneRequests, rateLimiter, writeCredits, uncommittedWrites);
        this.cloneCompletion = new CloneCompletion(context, cloneBlocks, mirror, crossGroupClient);
        this.clientCheck = new UnmanagedClientCheck(context, shard.attachments());
        this.actions = new GroupActions(
                context, mirror, servers, startup, cloneSource, backups, clientCheck, shard.branchBudget());
        this.peerSteps = new PeerSteps(context, mirror, actions);
        this.automaticTakeover = new AutomaticTakeover(context, mirror, actions);
        context.logRecoveryTerm();
        this.resumptionGate = new ResumptionGate(context);
        resumptionGate.logResumption();
        markBusy();
    }

    void handleMirrorMessage(String peerNode, MirrorMessage message) {
        markBusy();
        mirror.handleMessage(
                peerNode, message, question -> backups.answerQuestion(question, peerSteps::answerCopyQuestion));
        if (message instanceof MirrorMessage.LeaseGrant) {
            lag.releaseAcknowledgements();
        }
        resyncs.recordProtection();
    }

    boolean holdsLease() {
        return context.getLog().holdsLease();
    }

    void logWriteAges() {
        mirror.logWriteAges();
    }

    boolean hasEqualLink(String nodeName) {
        return mirror.getLinkHandover().hasEqualLink(nodeName);
    }

    void handleWriteOffer(NodeId caller, GroupMessage.WriteOffer offer) {
        if (!runningCalls.containsWrite(caller, offer.callId())) {
            writeCredits.handleOffer(caller.name(), offer);
        }
    }

    void handleCreditReturn(GroupMessage.WriteOffer offer) {
        writeCredits.handleReturn(offer);
    }

    void handleCall(NodeId caller, Call call) {
        if (!runningCalls.addCall(caller, call)) {
            return;
        }
        // The callbacks must not retain a write's data, because its acknowledgement can be held after the commit.
        Call header = removeWriteData(call);
        Consumer<GroupMessage> finish = message -> {
            shard.context().regionNetwork().send(caller.name(), message);
            if (header.request() instanceof GroupRequest.Read
                    && !message.getFlow().isControl()) {
                // Until the data has left, a resent call must not have it read and sent again.
                runAfterSend(caller, () -> runningCalls.removeCall(caller, header));
            } else {
                runningCalls.removeCall(caller, header);
            }
        };
        Runnable retryLater = () -> finish.accept(new GroupMessage.RetryLater(header.groupId(), header.callId()));
        if (runningCalls.exceedsLimit(call.request())
                || incompleteDisks.defersRequest(call.request())
                || resumptionGate.holdsRequest(call.request())
                || (isWriterRequest(call.request()) && mirror.awaitsRollbackCheck())) {
            retryLater.run();
            return;
        }
        long arrivalMillis = context.getLoop().getMonotonicMillis();
        Consumer<GroupReply> respond = reply -> {
            if (reply.error() == DiskError.REPAIR_PENDING) {
                retryLater.run();
            } else {
                rateLimiter.recordReply(header.request(), arrivalMillis);
                finish.accept(new GroupMessage.Response(header.groupId(), header.callId(), reply));
            }
        };
        handoverTargets.runAfterRecordingRead(call.request(), () -> {
            if (call.request() instanceof GroupRequest.Read read) {
                rateLimiter.submitRead(
                        read, () -> startRead(caller, read, handoverTargets.wrapResponder(read, respond), retryLater));
            } else {
                cloneRequests.handleRequest(
                        call.request(), startWaiter.wrapResponder(call.request(), respond), retryLater);
            }
        });
        if (!runningCalls.isEmpty()) {
            markBusy();
        }
    }

    private static boolean isWriterRequest(GroupRequest<?> request) {
        return request instanceof GroupRequest.Write
                || request instanceof GroupRequest.OpenWriter
                || (request instanceof GroupRequest.Attach attach && attach.backupId() == null);
    }

    private static Call removeWriteData(Call call) {
        return call.request() instanceof GroupRequest.Write write
                ? new Call(call.groupId(), call.callId(), write.withData(null))
                : call;
    }

    private void startRead(NodeId caller, GroupRequest.Read read, Consumer<GroupReply> respond, Runnable retryLater) {
        context.getLog().runUnderLease(() -> {
            if (mayReadOrigin(read)) {
                queueCloneRead(caller, read, respond, retryLater);
            } else {
                queueLocalRead(caller, read, respond, retryLater);
            }
        });
    }

    private boolean mayReadOrigin(GroupRequest.Read read) {
        return context.getCommitted().findOrigin(read.attachment().diskNumber()) != null
                && read.attachment().backupId() == null;
    }

    /** The lease has been checked, so the reservation waits only for the disk and the caller's connection. */
    private void queueLocalRead(
            NodeId caller, GroupRequest.Read read, Consumer<GroupReply> respond, Runnable retryLater) {
        long arrivalMillis = context.getLoop().getMonotonicMillis();
        Consumer<Runnable> start = releaseMemory -> {
            boolean mayBeAbandoned = read.attachment().isCloneOrigin()
                    && context.getLoop().getMonotonicMillis() - arrivalMillis > MAX_BACKUP_READ_WAIT_MILLIS;
            if (context.isStopped()
                    || mayReadOrigin(read)
                    || mayBeAbandoned
                    || !shard.context().regionNetwork().hasRoute(caller.name())) {
                releaseMemory.run();
                retryLater.run();
            } else {
                reader.read(read, respond.andThen(_ -> runAfterSend(caller, releaseMemory)));
            }
        };
        shard.localReads().submitRead(caller.name(), getClientFlow(), read.length(), start);
    }

    /** These reads wait for local reads of their origins, so sharing a queue with those would deadlock. */
    private void queueCloneRead(
            NodeId caller, GroupRequest.Read read, Consumer<GroupReply> respond, Runnable retryLater) {
        Consumer<Runnable> start = releaseMemory -> {
            Runnable releaseAndRetry = () -> {
                releaseMemory.run();
                retryLater.run();
            };
            if (context.isStopped()) {
                releaseAndRetry.run();
                return;
            }
            var isAnswered = new AtomicBoolean();
            shard.context().loop().schedule(CLONE_RESERVATION_TIMEOUT, () -> {
                if (!isAnswered.get()) {
                    releaseMemory.run();
                }
            });
            Consumer<GroupReply> respondAndRelease = reply -> {
                isAnswered.set(true);
                respond.accept(reply);
                runAfterSend(caller, releaseMemory);
            };
            cloneRequests.handleRequest(read, respondAndRelease, releaseAndRetry);
        };
        shard.cloneReads().submitRead(caller.name(), getClientFlow(), read.length(), start);
    }

    private void runAfterSend(NodeId caller, Runnable task) {
        shard.context().regionNetwork().runAfterSent(caller.name(), getClientFlow(), task);
    }

    private Flow getClientFlow() {
        return new Flow(TrafficClass.FOREGROUND, context.getGroupId());
    }

    private void routeRequest(GroupRequest<?> request, Consumer<GroupReply> respond, Runnable retryLater) {
        ReplicatedLog log = context.getLog();
        switch (request) {
            case GroupRequest.Write write -> writer.write(write, respond, retryLater);
            case GroupRequest.OpenWriter open -> writer.openWriter(open, respond);
            case GroupRequest.DetachWriter detach ->
                log.runUnderLease(() -> registration.detachWriter(detach, respond));
            case GroupRequest.Attach attach ->
                registration.prepareAttach(
                        attach, rivalId -> log.runUnderLease(() -> attachDisk(attach, rivalId, respond, retryLater)));
            case GroupRequest.AwaitAdmission admission ->
                log.runUnderLease(() -> writer.awaitAdmission(admission, respond, retryLater));
            case GroupRequest.Read read -> log.runUnderLease(() -> reader.read(read, respond));
            case GroupRequest.ListAllocation list when list.isClaim() -> backups.changeClaims(list, respond);
            case GroupRequest.ListAllocation list -> log.runUnderLease(() -> reader.listAllocation(list, respond));
            case GroupRequest.ListBackupChanges list ->
                log.runUnderLease(() -> reader.listBackupChanges(list, respond));
            case GroupRequest.ReadAllocated read -> log.runUnderLease(() -> reader.readAllocated(read, respond));
            case GroupRequest.GetStatus _ ->
                divergence.countDivergenceForPlan(
                        size -> sendDescription(respond, () -> describer.buildStatus(size.get())));
            case GroupRequest.ListRepairs _ -> respond.accept(new GroupReply.Repairs(log.listRepairs()));
            case GroupRequest.GetQuickStatus _ ->
                sendDescription(respond, () -> describer.buildStatus(divergence.estimateDivergence()));
            case GroupRequest.AwaitPeerStep step ->
                peerSteps.awaitStep(step, () -> routeRequest(new GroupRequest.GetQuickStatus(), respond, retryLater));
            case GroupRequest.GetDetail detail -> sendDescription(respond, () -> describer.buildDetail(detail));
            case GroupRequest.ApplySpec apply -> specs.applySpec(apply, respond);
            case GroupRequest.AwaitServers await -> startWaiter.awaitServers(await, respond);
            case GroupRequest.GetReadiness query -> startup.answerQuery(query, respond);
            case GroupRequest.GetRpoHistory query -> {
                GroupReply.RpoRecord reply = rpoRecorder.describeHistory(query.sinceMillis());
                context.publish(() -> respond.accept(reply));
            }
            case GroupRequest.FindTimeline query ->
                log.runUnderLease(() -> respond.accept(new GroupReply.Timeline(
                        context.getCommitted().getTimelines().findLatest(query.requestId()))));
            case GroupRequest.GetStateUsage query ->
                respond.accept(new GroupReply.StateUsage(new StateLimits(context).findUsage(query.nodeName())));
            case GroupRequest.AbortAttempt abort -> actions.abortAttempt(abort, respond);
            case GroupRequest.PrioritizeResync priority -> resyncs.setPriority(priority, respond);
            case GroupRequest.GetResyncProgress progress ->
                sendDescription(respond, () -> resyncs.describeProgress(progress));
            case GroupRequest.DiffWithFork _ -> divergence.diffWithFork(respond);
            case GroupRequest.PinSnapshot pin -> snapshotPins.pinSnapshot(pin, respond);
            case GroupRequest.DigestRange _ ->
                throw new IllegalArgumentException("request=%s is served by SnapshotDigests".formatted(request));
            case GroupRequest.RebuildReplicas rebuild -> ReplicaRebuild.rebuildReplicas(context, rebuild, respond);
            case GroupRequest.ListServers _ ->
                log.runUnderLease(
                        () -> respond.accept(new ServerChanges(context, servers, heldMigrations).listServers()));
            case GroupRequest.ReadServerLogs read ->
                servers.readLogs(read.serverName(), logs -> respond.accept(new GroupReply.Logs(logs)));
            case GroupRequest.ChangeServer change ->
                new ServerChanges(context, servers, heldMigrations)
                        .changeServer(change, handoverTargets, clientCheck, respond);
            case GroupRequest.TakeOver takeOver -> actions.takeOver(takeOver, respond);
            case GroupRequest.Release release -> actions.release(release, respond);
            case GroupRequest.StandDown standDown -> actions.standDown(standDown, respond);
            case GroupRequest.Change change -> actions.runChange(change, respond);
            case GroupRequest.CreateClone create -> specs.createClone(create, respond);
            case GroupRequest.RetainDisk retain -> retainedDisks.retainDisk(retain, respond);
            case GroupRequest.CheckOrigin check -> diskOrigins.checkOrigin(check, respond);
            case GroupRequest.ReleaseOrigin release -> cloneSource.releaseOrigin(release, respond);
        }
    }

    private void attachDisk(
            GroupRequest.Attach request,
            @Nullable Long rivalConnectionId,
            Consumer<GroupReply> respond,
            Runnable retryLater) {
        if (request.backupId() == null && clientCheck.defersAttaches()) {
            retryLater.run();
            return;
        }
        registration.attachDisk(
                request, rivalConnectionId, respond, () -> attachDisk(request, rivalConnectionId, respond, retryLater));
    }

    private void sendDescription(Consumer<GroupReply> respond, Supplier<GroupReply> buildReply) {
        mirror.runAfterPeerRecord(() ->
                context.getLog().runUnderLease(() -> context.getChangeSizes().buildWithCounts(buildReply, respond)));
    }

    /** Called inside replication's apply, so it only notes the commit; the reaction runs as a task of its own. */
    void handleCommit(GroupCommand command) {
        if (command instanceof GroupCommand.WriteBlocks) {
            uncommittedWrites.handleCommit();
            return;
        }
        lag.handleStateChange();
        mirror.getSender().dropOutdatedTransfer();
        shard.ticker().requestAdvance(this);
    }

    /** Returns the priority of this group's deferred work. */
    @Override
    public Priority getPriority() {
        return runningCalls.isEmpty() ? Priority.LOW : Priority.HIGH;
    }

    /** Does whatever the committed state and the time call for. A new primary resumes unfinished work through it. */
    @Override
    public void advance(long nowMillis) {
        incompleteDisks.removeAbandonedDisks();
        // A drill exists in one region only.
        if (!Names.isDrillName(context.getGroupName())) {
            mirror.advance(nowMillis);
        }
        lag.advance(nowMillis);
        rpoRecorder.advance(nowMillis);
        stallDetector.sampleProgress(nowMillis);
        // A restore in place checks the peer and the clients after its servers have stopped, which must not restart
        // meanwhile.
        if (!clientCheck.defersAttaches() && !mirror.awaitsRollbackCheck()) {
            servers.advance(nowMillis, mirror.isPeerReachable());
        }
        handoverTargets.advance(nowMillis);
        heldMigrations.advance(nowMillis);
        startup.advance();
        actions.advance();
        resyncs.advance();
        peerSteps.advance(nowMillis);
        automaticTakeover.advance(nowMillis);
        audit.advance();
        cloneSource.advance();
        retainedDisks.advance(nowMillis);
        cloneCompletion.advance();
        backups.advance(nowMillis);
        new StateLimits(context).trimHistory();
        divergence.compareNewBackups(nowMillis);
        snapshotPins.releaseIdlePins(nowMillis);
    }

    @Override
    public PrimaryTicker.Activity computeActivity() {
        if (!isQuiescent()) {
            return PrimaryTicker.Activity.BUSY;
        }
        return mirror.isIdle() && !divergence.hasScheduledComparison()
                ? PrimaryTicker.Activity.IDLE
                : PrimaryTicker.Activity.WAITING;
    }

    /** Returns whether no request or delta is under way or due. */
    private boolean isQuiescent() {
        return runningCalls.isEmpty()
                && !mirror.awaitsRollbackCheck()
                && switch (mirror.computeProtection()) {
                    case PROTECTED -> mirror.measureAgeMillis() == 0 && mirror.isPeerReachable();
                    case PEER_UNREACHABLE -> !mirror.isLinkUp();
                    case UNKNOWN -> mirror.isPeerReachable();
                    case SPLIT, PAUSED, NO_COMMON_SNAPSHOT -> true;
                    default -> false;
                };
    }

    void stop() {
        shard.ticker().removePrimary(this);
        context.getSpace().getResyncReservations().cancelQueries(context.getGroupId());
        context.stop();
        writeCredits.endAllGrants();
        mirror.stop();
        startup.stop();
        servers.stop();
        audit.stop();
    }

    private void requestAdvance() {
        if (!context.isStopped()) {
            shard.ticker().requestAdvance(this);
        }
    }

    private void markBusy() {
        shard.ticker().markBusy(this);
    }
}
