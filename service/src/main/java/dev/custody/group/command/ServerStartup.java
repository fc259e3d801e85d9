package dev.custody.group.command;

import dev.custody.custody.Refusal;
import dev.custody.custody.RegionCustody;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.GroupAction;
import dev.custody.group.primary.Hooks;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ReadinessQueries;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupReply.Readiness;
import dev.custody.group.rpc.GroupReply.Readiness.State;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.AuditedChange;
import dev.custody.group.state.CloneOrigin;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.RequestTable;
import dev.custody.mirror.PeerReport;
import dev.custody.model.AbortedFailover;
import dev.custody.model.AuditEvent;
import dev.custody.model.Names;
import dev.custody.model.RecoveryTimeline;
import dev.custody.model.RecoveryTimeline.Startup;
import dev.custody.model.ServerCondition;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes an activation through its steps: the wait for {@code start_after}, the servers' readiness, and the hooks. Each step
 * is logged in the activation's timeline, from which a new primary resumes. No custody change waits for any of them.
 */
public final class ServerStartup {
    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final ServerControl servers;
    private final ReadinessQueries queries;
    private final Hooks hooks;
    private final HookRunner hookRunner;
    private final Runnable requestAdvance;
    private @Nullable DependencyWait wait;
    private boolean isBlockLogged;

    /** The epoch to which {@link #wait} and the running hooks belong. */
    private long epoch;

    public ServerStartup(
            PrimaryContext context,
            GroupMirror mirror,
            ServerControl servers,
            ReadinessQueries queries,
            Hooks hooks,
            Runnable requestAdvance) {
        this.context = context;
        this.mirror = mirror;
        this.servers = servers;
        this.queries = queries;
        this.hooks = hooks;
        this.hookRunner = new HookRunner(context, hooks, servers);
        this.requestAdvance = requestAdvance;
    }

    public void advance() {
        RegionCustody custody = context.getProposed().getCustody();
        boolean isStartable = isStartable();
        if (!isStartable || epoch != custody.current().epoch()) {
            stop();
            epoch = custody.current().epoch();
        }
        if (!isStartable) {
            logDrillActivation();
            return;
        }
        RecoveryTimeline timeline = getTimeline();
        Startup startup = timeline.startup();
        if (startup.startMillis() == null) {
            servers.endRestartWait();
            awaitDependencies(timeline);
            return;
        }
        if (servers.awaitsRestart()) {
            awaitDependenciesAgain();
            return;
        }
        endWait();
        if (servers.hasManagedServers() && !digestHosts().equals(startup.hostsDigest()) && servers.areServersReady()) {
            // The success of a run that names the former hosts must not count.
            hookRunner.cancelRuns();
            logStartup(timeline, startup.withReadiness(getTimeMillis(), hooks.listHookNames(), digestHosts()), null);
        } else if (!startup.pendingHooks().isEmpty() && digestHosts().equals(startup.hostsDigest())) {
            // A hook names the present hosts, so it waits while a server has moved and is not ready yet.
            hookRunner.advance(timeline);
        }
    }

    /** Restarts the timeouts of the wait for {@code start_after} or, with {@code force}, ends that wait. */
    record StartAction(ServerStartup startup, boolean force) implements GroupAction {
        @Override
        public @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
            return rules.checkActive(expectedEpoch);
        }

        @Override
        public void execute(AttemptRun run) {
            startup.startServers(run, force);
        }
    }

    private void startServers(AttemptRun run, boolean force) {
        boolean isWaiting = context.getProposed().awaitsDependencies() || servers.awaitsRestart();
        String dependencies = String.join(", ", context.getProposed().listDependencies());
        String message = !isWaiting
                ? "the servers wait for no other group"
                : force ? Startup.FORCE_NOTE_PREFIX + dependencies : "the servers start after " + dependencies;
        if (isWaiting && !run.attempt().dryRun()) {
            endWait();
            if (force) {
                servers.endRestartWait();
                RecoveryTimeline timeline = getTimeline();
                logStartup(
                        timeline,
                        timeline.startup()
                                .withStart(Objects.requireNonNullElse(
                                        timeline.startup().startMillis(), getTimeMillis()))
                                .withNote("%s, on request %s of %s"
                                        .formatted(
                                                message,
                                                run.attempt().requestId(),
                                                run.attempt().operator())),
                        null);
            }
        }
        run.finishAsDone(message, GroupCommand.CloseAttempt::new);
    }

    /** Describes the committed state to a dependant. Externally managed servers count as ready. */
    public void answerQuery(GroupRequest.GetReadiness request, Consumer<GroupReply> respond) {
        Consumer<@Nullable PeerReport> answer =
                report -> context.getLog().runUnderLease(() -> respond.accept(describeReadiness(report)));
        if (request.queriesPeer()
                && !context.getCommitted().getCustody().current().isActive()
                && mirror.mayLinkBeUp()) {
            mirror.readFreshReport(GroupMirror.PEER_CHECK_TIMEOUT, answer);
        } else {
            answer.accept(request.queriesPeer() ? null : mirror.findAnsweredReport());
        }
    }

    private Readiness describeReadiness(@Nullable PeerReport report) {
        GroupState state = context.getCommitted();
        if (!state.getCustody().current().isActive()) {
            return describePeerReadiness(report);
        }
        if (!servers.isRunningAllowed()) {
            return createReadiness(State.PENDING, "its servers are being stopped");
        }
        if (state.awaitsDependencies() || servers.isRestartDelayed()) {
            return wait == null ? createReadiness(State.PENDING, "it has not started") : wait.describeWait();
        }
        List<ServerCondition> conditions = servers.listServersNotRunning();
        return conditions.stream()
                .map(server -> createReadiness(
                        switch (server.state()) {
                            case PENDING -> State.PENDING;
                            case WAITING -> State.WAITING;
                            default -> State.FAILED;
                        },
                        "server " + server.formatText()))
                .min(Comparator.comparing((Readiness readiness) -> readiness.state() != State.FAILED)
                        .thenComparing(readiness -> readiness.state() != State.WAITING))
                .orElse(createReadiness(State.READY, ""));
    }

    public void stop() {
        endWait();
        hookRunner.cancelRuns();
    }

    private Readiness describePeerReadiness(@Nullable PeerReport report) {
        String peerRegion = context.getRegions().peerRegion();
        if (report != null && report.record().custody().isActive()) {
            return report.serversNotRunning().isEmpty()
                    ? new Readiness(
                            State.READY_IN_PEER,
                            List.of(context.getGroupName()),
                            "it runs in " + peerRegion,
                            findAbortedMove(report))
                    : createReadiness(State.PENDING_IN_PEER, "it is active in " + peerRegion + ", and not ready");
        }
        if (context.getCommitted().isDeleted()) {
            return createReadiness(State.DELETED, "it is deleted");
        }
        return createReadiness(
                report != null && report.record().custody().isReleased() ? State.PENDING_IN_PEER : State.PENDING,
                "it is not active in " + context.getRegions().localRegion());
    }

    /**
     * Returns the later of the peer's aborted failover and this region's aborted takeover. A takeover is refused before its dependants
     * become active, and stays refused while the peer is active, so it has the age 0.
     */
    private @Nullable AbortedFailover findAbortedMove(PeerReport report) {
        RequestTable.Entry takeover = context.getCommitted().getRequests().findAbortedTakeover();
        AbortedFailover failover = report.abortedFailover();
        return takeover == null || (failover != null && failover.ageMillis() < getTimeMillis() - takeover.timeMillis())
                ? failover
                : new AbortedFailover(takeover.requestId(), 0);
    }

    /** A group without managed servers takes part only to pass its dependencies on to its dependants. */
    private boolean isStartable() {
        RegionCustody custody = context.getProposed().getCustody();
        return servers.isRunningAllowed()
                && custody.activeSinceEpoch()
                        == context.getCommitted().getCustody().activeSinceEpoch()
                && custody.getPeerEpoch() <= custody.current().epoch()
                && (servers.hasManagedServers()
                        || !context.getProposed().listDependencies().isEmpty());
    }

    /** Only a takeover's entry has its timeline. A creation or a restore gets one here. */
    private RecoveryTimeline getTimeline() {
        GroupState state = context.getProposed();
        RecoveryTimeline timeline = state.findActiveTimeline();
        if (timeline != null) {
            return timeline;
        }
        CloneOrigin origin = findDrillOrigin();
        RequestTable.Entry creation = findDrillCreation();
        return RecoveryTimeline.createForActivation(
                origin == null ? "" : origin.requestId(),
                state.getCustody().activeSinceEpoch(),
                List.of(),
                null,
                creation == null ? getTimeMillis() : creation.timeMillis());
    }

    /** A drill that starts no server has only the time of its activation. */
    private void logDrillActivation() {
        GroupState state = context.getProposed();
        if (findDrillCreation() != null
                && state.getCustody().current().isActive()
                && state.findActiveTimeline() == null) {
            context.propose(new GroupCommand.RecordTimeline(getTimeline(), null));
        }
    }

    private @Nullable CloneOrigin findDrillOrigin() {
        return Names.isDrillName(context.getGroupName()) ? context.getProposed().getOrigin() : null;
    }

    private RequestTable.@Nullable Entry findDrillCreation() {
        CloneOrigin origin = findDrillOrigin();
        return origin == null ? null : context.getProposed().getRequests().findEntry(origin.requestId());
    }

    private DependencyWait ensureWait(@Nullable RecoveryTimeline timeline) {
        List<String> dependencies = context.getProposed().listDependencies();
        if (wait == null || !wait.listDependencies().equals(dependencies)) {
            endWait();
            wait = new DependencyWait(context, queries, dependencies, timeline, requestAdvance);
        }
        return wait;
    }

    /** The timeline describes the first start, so this wait is not logged. A new primary repeats it. */
    private void awaitDependenciesAgain() {
        DependencyWait currentWait = ensureWait(null);
        if (currentWait.isComplete()) {
            servers.endRestartWait();
            endWait();
            requestAdvance.run();
        } else {
            servers.setDependencyStatus(describeDependencies(currentWait));
        }
    }

    private static ServerControl.DependencyStatus describeDependencies(DependencyWait currentWait) {
        Readiness readiness = currentWait.describeWait();
        List<String> chain =
                readiness.groupNames().subList(1, readiness.groupNames().size());
        return new ServerControl.DependencyStatus(
                readiness.state() == State.FAILED ? ServerCondition.State.BLOCKED : ServerCondition.State.WAITING,
                chain.isEmpty()
                        ? readiness.cause()
                        : "start_after %s: %s".formatted(String.join(" -> ", chain), readiness.cause()));
    }

    private void awaitDependencies(RecoveryTimeline timeline) {
        DependencyWait currentWait = ensureWait(timeline);
        if (currentWait.isComplete()) {
            Startup startup = timeline.startup().withStart(getTimeMillis());
            for (String note : currentWait.listNotes()) {
                startup = startup.withNote(note);
            }
            logStartup(timeline, startup, null);
            endWait();
            return;
        }
        ServerControl.DependencyStatus status = describeDependencies(currentWait);
        String message = status.message();
        servers.setDependencyStatus(status);
        if (status.state() == ServerCondition.State.BLOCKED && !isBlockLogged) {
            isBlockLogged = true;
            logStartup(
                    timeline,
                    timeline.startup().withNote("blocked by " + message),
                    new AuditedChange(
                            "await_dependencies",
                            getTimeMillis(),
                            AuditEvent.AUTOMATIC_ACTOR,
                            timeline.requestId(),
                            message,
                            "failed"));
        } else if (context.getProposed().findActiveTimeline() == null) {
            logStartup(timeline, timeline.startup(), null);
        }
    }

    private UUID digestHosts() {
        return UUID.nameUUIDFromBytes(servers.mapHosts().toString().getBytes(StandardCharsets.UTF_8));
    }

    private void endWait() {
        if (wait != null) {
            wait.stop();
            wait = null;
            isBlockLogged = false;
            servers.setDependencyStatus(ServerControl.DependencyStatus.INITIAL);
        }
    }

    private void logStartup(RecoveryTimeline timeline, Startup startup, @Nullable AuditedChange audit) {
        context.propose(new GroupCommand.RecordTimeline(timeline.withStartup(startup), audit));
    }

    private Readiness createReadiness(State state, String cause) {
        return new Readiness(state, List.of(context.getGroupName()), cause);
    }

    private long getTimeMillis() {
        return context.getLoop().getWallClockMillis();
    }
}
