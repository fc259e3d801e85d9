package dev.custody.group.primary;

import dev.custody.custody.Refusal;
import dev.custody.custody.RegionCustody;
import dev.custody.group.primary.ServerSupervisor.Goal;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.Handovers;
import dev.custody.mirror.Layout;
import dev.custody.model.GroupSpec;
import dev.custody.model.RecoveryTimeline;
import dev.custody.model.RegionHosts;
import dev.custody.model.ServerCondition;
import dev.custody.model.ServerLogs;
import dev.custody.model.ServerSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives from a group's custody what its managed servers should do, and tells the supervisor. */
public final class ServerControl {
    /** How long a new primary waits to hear of newer custody before it starts servers without an answer. */
    private static final long PEER_WAIT_MILLIS = 5_000;

    /** Outlasts the interval at which a removal of disks is repeated. */
    private static final long SUSPENSION_MILLIS = 15_000;

    private static final long HOST_CHECK_INTERVAL_MILLIS = 5_000;

    private record Order(Goal goal, long epoch, List<ServerSpec> servers, String homeNode) {}

    /** {@code run} names the stop's effects in any later refusal. */
    public record Stop(AttemptRun run, StopResult result, long durationMillis) {}

    /** {@code run} is null for a stop that cannot be aborted. */
    private record StopRequest(@Nullable AttemptRun run, Consumer<StopResult> callback) {}

    private final PrimaryContext context;
    private final ServerSupervisor supervisor;
    private final Runnable reportListener;
    private final long initialEpoch;
    private final long peerWaitEndMillis;
    private final List<StopRequest> stopRequests = new ArrayList<>();
    private @Nullable Order order;
    private long sequence;

    /** The first of the repeated requests that suspend servers. */
    private String suspensionRequestId = "";

    /** The servers that are omitted from the plan, and so stopped, until {@link #suspensionEndMillis}. */
    private Set<String> suspendedNames = Set.of();

    private long suspensionEndMillis;
    private Set<String> removedHosts = Set.of();
    private long nextHostCheckMillis = Long.MIN_VALUE;

    /** The spec from which {@link #managedServers} was filtered; every tick needs the list. */
    private @Nullable GroupSpec listedSpec;

    private long listedHandoverIndex;
    private List<ServerSpec> managedServers = List.of();

    /** {@link Handovers#getMoveIndex} when {@link #order} was issued. */
    private long orderedMoveIndex;

    private List<String> orderedDependencies = List.of();

    /** How the servers are listed until the wait for their dependencies has ended. */
    private DependencyStatus dependencyStatus = DependencyStatus.INITIAL;

    /** The activation for which {@link #awaitsRestart} may hold; null once that wait has ended. */
    private @Nullable Long restartWaitEpoch;

    /** The servers that had no process when this region, already active, superseded the peer's newer custody at {@link #takeoverEpoch}. */
    private List<String> restartedNames = List.of();

    private long takeoverEpoch;

    /** {@code state} is {@code WAITING} or {@code BLOCKED}. */
    public record DependencyStatus(ServerCondition.State state, String message) {
        public static final DependencyStatus INITIAL =
                new DependencyStatus(ServerCondition.State.WAITING, "waiting for the groups in start_after");
    }

    /** {@code reportListener} runs when a host's report on the servers has changed. */
    public ServerControl(PrimaryContext context, ServerSupervisor supervisor, Runnable reportListener) {
        this.reportListener = reportListener;
        this.context = context;
        this.supervisor = supervisor;
        this.initialEpoch = context.getCommitted().getCustody().current().epoch();
        this.peerWaitEndMillis = context.getLoop().getMonotonicMillis() + PEER_WAIT_MILLIS;
        GroupState state = context.getCommitted();
        RecoveryTimeline timeline = state.findActiveTimeline();
        if (timeline != null
                && !state.listDependencies().isEmpty()
                && !state.awaitsDependencies()
                && !timeline.startup().wasForced()) {
            restartWaitEpoch = state.getCustody().activeSinceEpoch();
        }
    }

    /**
     * Returns whether the servers wait for {@code start_after} again. A new primary may follow a power loss, so they do until a host
     * reports that it has had one of them since its own start.
     */
    public boolean awaitsRestart() {
        return restartWaitEpoch != null
                && restartWaitEpoch == context.getCommitted().getCustody().activeSinceEpoch()
                && !context.getCommitted().listDependencies().isEmpty();
    }

    /** Returns whether a host has a server that only {@link #awaitsRestart} keeps from starting, or there is no server to ask about. */
    public boolean isRestartDelayed() {
        return awaitsRestart()
                && (!hasManagedServers()
                        || supervisor.listServersNotRunning(context.getGroupId()).stream()
                                .anyMatch(server -> server.state() == ServerCondition.State.STOPPED));
    }

    /** Call it before a takeover at {@code epoch} is proposed. An active region's restarts the servers that the peer's newer custody has kept down. */
    public void recordTakeover(long epoch) {
        RegionCustody custody = context.getProposed().getCustody();
        takeoverEpoch = epoch;
        restartedNames = List.of();
        if (custody.current().isActive()
                && custody.getPeerEpoch() > custody.current().epoch()) {
            List<String> runningNames = supervisor.listRunningServers(context.getGroupId());
            restartedNames = listServersNotRunning().stream()
                    .filter(server -> server.state() == ServerCondition.State.CRASHED
                            || server.state() == ServerCondition.State.STOPPED)
                    .map(ServerCondition::name)
                    .filter(name -> !runningNames.contains(name))
                    .toList();
        }
    }

    /** Lists the servers that the takeover at {@code epoch} restarts. It is empty on a later primary. */
    public List<String> listRestartedServers(long epoch) {
        return epoch == takeoverEpoch ? restartedNames : List.of();
    }

    public void endRestartWait() {
        restartWaitEpoch = null;
    }

    private boolean hasStartedServer() {
        return !supervisor.listRunningServers(context.getGroupId()).isEmpty()
                || supervisor.listServersNotRunning(context.getGroupId()).stream()
                        .map(ServerCondition::state)
                        .anyMatch(state -> state == ServerCondition.State.CRASHED
                                || state == ServerCondition.State.PAUSED
                                || state == ServerCondition.State.FAILED);
    }

    /** Stops the servers, including those that the spec no longer manages. If none can be running, it calls back at once. */
    public void stopServers(Consumer<StopResult> callback) {
        stopServers(null, callback);
    }

    /** A dry run stops nothing. If {@code run} is closed or refused meanwhile, it is answered in place of the callback, and the servers run again. */
    public void runAfterStop(AttemptRun run, Consumer<Stop> callback) {
        if (run.attempt().dryRun()) {
            callback.accept(new Stop(run, StopResult.CLEAN, 0));
            return;
        }
        AttemptRun stoppedRun = run.withRefusalExtension(refusal -> addStopEffects(run, refusal));
        context.publish(() -> {
            long startMillis = context.getLoop().getMonotonicMillis();
            stopServers(run, result -> {
                if (stoppedRun.isAllowed()) {
                    callback.accept(
                            new Stop(stoppedRun, result, context.getLoop().getMonotonicMillis() - startMillis));
                }
            });
        });
    }

    private void stopServers(@Nullable AttemptRun run, Consumer<StopResult> callback) {
        List<ServerSpec> servers = listManagedServers();
        if (servers.isEmpty()
                && context.getCommitted().getOwners().isEmpty()
                && !supervisor.hasHosts(context.getGroupId())) {
            answerRequest(new StopRequest(run, callback), StopResult.CLEAN);
            return;
        }
        stopRequests.add(new StopRequest(run, callback));
        if (stopRequests.size() == 1) {
            issueOrder(new Order(Goal.STOPPED, 0, servers, context.getHomeNode()));
        }
    }

    /** Stops these servers alone, in place of those of an earlier call. They start again soon unless the call is repeated. */
    public void suspendServers(List<String> serverNames, String requestId) {
        if (suspendedNames.isEmpty()) {
            suspensionRequestId = requestId;
        }
        suspendedNames = Set.copyOf(serverNames);
        suspensionEndMillis = context.getLoop().getMonotonicMillis() + SUSPENSION_MILLIS;
    }

    public void resumeServers() {
        suspendedNames = Set.of();
    }

    /** A group without managed servers gets a plan too, which stops any server that a host announces. */
    public void advance(long nowMillis, boolean peerReachable) {
        if (!suspendedNames.isEmpty() && nowMillis >= suspensionEndMillis) {
            resumeServers();
        }
        updateRemovedHosts(nowMillis);
        List<ServerSpec> servers = listPlannedServers();
        stopRequests.removeIf(request -> request.run() != null && request.run().answerIfClosed());
        if (order != null
                && orderedMoveIndex != context.getCommitted().getHandovers().getMoveIndex()) {
            issueOrder(new Order(order.goal(), order.epoch(), applyHosts(order.servers()), order.homeNode()));
        }
        if (!stopRequests.isEmpty()) {
            return;
        }
        RegionCustody committed = context.getCommitted().getCustody();
        RegionCustody proposed = context.getProposed().getCustody();
        if (!allowsServers(committed)) {
            // An earlier order to stop stays: it may list servers that the fork's spec lacks.
            if (order == null || order.goal() != Goal.STOPPED) {
                issueOrder(new Order(Goal.STOPPED, 0, servers, context.getHomeNode()));
            }
        } else if (allowsServers(proposed) && proposed.activeSinceEpoch() == committed.activeSinceEpoch()) {
            long epoch = committed.current().epoch();
            boolean awaitsPeer = epoch == initialEpoch && !peerReachable && nowMillis < peerWaitEndMillis;
            if (awaitsRestart() && order != null && order.goal() == Goal.UNCHANGED && hasStartedServer()) {
                endRestartWait();
            }
            Goal goal = awaitsPeer
                            || awaitsRestart()
                            || context.getCommitted().awaitsDependencies()
                            || proposed.getPeerEpoch() > epoch
                    ? Goal.UNCHANGED
                    : Goal.RUNNING;
            Order expectedOrder = new Order(goal, committed.activeSinceEpoch(), servers, context.getHomeNode());
            if (!expectedOrder.equals(order)
                    || !orderedDependencies.equals(context.getCommitted().listDependencies())) {
                issueOrder(expectedOrder);
            }
        }
    }

    /** Lists the managed servers of an active group that are not confirmed as running, or that a command stops. */
    public List<ServerCondition> listServersNotRunning() {
        RegionCustody custody = context.getCommitted().getCustody();
        if (!hasManagedServers() || !custody.current().isActive()) {
            return List.of();
        }
        if (!allowsServers(custody) || !stopRequests.isEmpty()) {
            return describeServers(
                    (name, host) -> new ServerCondition(name, host, ServerCondition.State.PENDING, "stopping"));
        }
        if (context.getCommitted().awaitsDependencies()) {
            return describeServers((name, host) ->
                    new ServerCondition(name, host, dependencyStatus.state(), dependencyStatus.message()));
        }
        if (order == null
                || order.epoch() != custody.activeSinceEpoch()
                || !order.servers().equals(listPlannedServers())) {
            return describeServers(ServerCondition::createUnreported);
        }

        boolean hasNewerPeer = custody.getPeerEpoch() > custody.current().epoch();
        if (awaitsRestart() && !hasNewerPeer && hasStartedServer()) {
            // The next order is about to follow.
            return describeServers(ServerCondition::createUnreported);
        }
        if (isRestartDelayed() && !hasNewerPeer) {
            return describeServers((name, host) ->
                    new ServerCondition(name, host, dependencyStatus.state(), dependencyStatus.message()));
        }
        RecoveryTimeline timeline = context.getCommitted().findActiveTimeline();
        if ((timeline == null || timeline.startup().readyMillis() == null) && areServersReady()) {
            // Whoever learns that the servers are ready must find the time of that in the log.
            return describeServers(
                    (name, host) -> new ServerCondition(name, host, ServerCondition.State.PENDING, "starting"));
        }
        Stream<ServerCondition> suspensions = describeServers((name, host) -> new ServerCondition(
                        name, host, ServerCondition.State.PENDING, "stopped for the removal of a disk"))
                .stream()
                .filter(server -> suspendedNames.contains(server.name()));
        return Stream.concat(supervisor.listServersNotRunning(context.getGroupId()).stream(), suspensions)
                .map(server -> server.state() == ServerCondition.State.STOPPED && !hasNewerPeer
                        ? new ServerCondition(
                                server.name(), server.host(), ServerCondition.State.PENDING, "waiting to be started")
                        : server)
                .toList();
    }

    /** Returns whether the hosts report all managed servers of the present activation as ready. */
    public boolean areServersReady() {
        return isRunningAllowed()
                && order != null
                && order.goal() == Goal.RUNNING
                && order.epoch() == context.getCommitted().getCustody().activeSinceEpoch()
                && order.servers().equals(listManagedServers())
                && supervisor.listServersNotRunning(context.getGroupId()).isEmpty();
    }

    /** Returns whether the region is active, and no command stops the servers. */
    public boolean isRunningAllowed() {
        return allowsServers(context.getCommitted().getCustody())
                && allowsServers(context.getProposed().getCustody())
                && stopRequests.isEmpty();
    }

    public void setDependencyStatus(DependencyStatus status) {
        dependencyStatus = status;
    }

    /** Returns the host of each managed server, by server name. */
    public Map<String, String> mapHosts() {
        Map<String, String> hosts = new TreeMap<>();
        listManagedServers().forEach(server -> hosts.put(server.name(), getHost(server, context.getCommitted())));
        return hosts;
    }

    public RegionHosts describeHosts() {
        return new RegionHosts(context.getRegions().localRegion(), context.getHomeNode(), supervisor.listRegionHosts());
    }

    public String getHost(ServerSpec server, GroupState state) {
        return applyHost(server, state.getHandovers())
                .chooseHost(context.getRegions().localRegion(), context.getHomeNode());
    }

    private ServerSpec applyHost(ServerSpec server, Handovers handovers) {
        String host = handovers.findHost(server.name());
        return host == null || removedHosts.contains(host)
                ? server
                : server.withHost(context.getRegions().localRegion(), host);
    }

    /** A server that has moved to a node returns to the host in its spec once that node is removed from the region. */
    private void updateRemovedHosts(long nowMillis) {
        Set<String> movedHosts = context.getCommitted().getHandovers().listHosts();
        if (movedHosts.isEmpty() || nowMillis < nextHostCheckMillis) {
            return;
        }
        nextHostCheckMillis = nowMillis + HOST_CHECK_INTERVAL_MILLIS;
        supervisor.listRegionHosts().forEach(host -> movedHosts.remove(host.name()));
        if (!movedHosts.equals(removedHosts)) {
            removedHosts = movedHosts;
            listedSpec = null;
        }
    }

    /** Calls back with null if the server is not managed, or its host supplies no logs. */
    public void readLogs(String serverName, Consumer<@Nullable ServerLogs> callback) {
        listManagedServers().stream()
                .filter(server -> server.name().equals(serverName))
                .findFirst()
                .ifPresentOrElse(
                        server -> supervisor.readLogs(
                                getHost(server, context.getCommitted()), context.getGroupName(), serverName, callback),
                        () -> callback.accept(null));
    }

    /** See {@link ServerSupervisor#freezeServer}. */
    public Runnable freezeServer(ServerSpec server, Consumer<@Nullable String> callback) {
        return supervisor.freezeServer(getHost(server, context.getCommitted()), context.getGroupId(), server, callback);
    }

    /** See {@link ServerSupervisor#predictFreeze}. */
    public Runnable predictFreeze(ServerSpec server, Consumer<@Nullable String> callback) {
        return supervisor.predictFreeze(
                getHost(server, context.getCommitted()), context.getGroupId(), server.name(), callback);
    }

    /** See {@link ServerSupervisor#findRestartReason}. */
    public @Nullable String findRestartReason(String host, String serverName) {
        return supervisor.findRestartReason(context.getGroupId(), host, serverName);
    }

    public boolean hasManagedServers() {
        return !listManagedServers().isEmpty();
    }

    /** Adds what a refusal after a stop cannot undo: a kill, and the stop itself on a side that the peer has superseded. */
    private Refusal addStopEffects(AttemptRun run, Refusal refusal) {
        RegionCustody custody = context.getProposed().getCustody();
        String prefix = hasManagedServers()
                        && custody.getPeerEpoch() > custody.current().epoch()
                ? "the managed servers in {local} have been stopped, and stay stopped while {peer} holds newer custody; "
                : "";
        return context.getRules()
                .refuse(
                        refusal.reason(),
                        prefix
                                + refusal.message()
                                + CommandResults.describeAbandonedStop(
                                        run.attempt().requestId(),
                                        context.getProposed().getServerStops()));
    }

    public void stop() {
        stopRequests.clear();
        if (order != null) {
            supervisor.withdrawPlan(context.getGroupId());
        }
    }

    private List<ServerCondition> describeServers(BiFunction<String, String, ServerCondition> describeServerOnHost) {
        return listManagedServers().stream()
                .map(server -> describeServerOnHost.apply(server.name(), getHost(server, context.getCommitted())))
                .toList();
    }

    private static boolean allowsServers(RegionCustody custody) {
        return custody.current().isActive() && custody.demotion() == null;
    }

    private void issueOrder(Order newOrder) {
        order = newOrder;
        orderedDependencies = context.getCommitted().listDependencies();
        orderedMoveIndex = context.getCommitted().getHandovers().getMoveIndex();
        ServerSupervisor.Plan plan = new ServerSupervisor.Plan(
                context.getGroupId(),
                context.getGroupName(),
                context.getLog().getTerm(),
                ++sequence,
                newOrder.epoch(),
                newOrder.goal(),
                newOrder.servers(),
                context.getHomeNode(),
                orderedDependencies);
        supervisor.applyPlan(
                plan,
                new PrimaryOwnerLog(context, plan.epoch(), () -> findStopRequestIds(plan.goal()), reportListener),
                stopResult -> {
                    if (plan.sequence() == sequence) {
                        List<StopRequest> requests = List.copyOf(stopRequests);
                        stopRequests.clear();
                        requests.forEach(request -> answerRequest(request, stopResult));
                    }
                });
    }

    /** Adds the kills of the request's earlier attempts, whose servers have restarted since. */
    private void answerRequest(StopRequest request, StopResult result) {
        Set<String> killedNames = new TreeSet<>(result.killedNames());
        if (request.run() != null) {
            killedNames.addAll(context.getProposed()
                    .getServerStops()
                    .listKilledServers(request.run().attempt().requestId()));
            result.unstoppedNames().forEach(killedNames::remove);
        }
        request.callback().accept(new StopResult(result.unstoppedNames(), List.copyOf(killedNames)));
    }

    /** Returns null if the plan stops the servers only for requests that have ended, whose results could name no further server. */
    private @Nullable List<String> findStopRequestIds(Goal goal) {
        RegionCustody custody = context.getProposed().getCustody();
        List<String> requestIds = new ArrayList<>();
        for (StopRequest request : stopRequests) {
            if (request.run() != null && !request.run().hasResult()) {
                requestIds.add(request.run().attempt().requestId());
            }
        }
        if (goal != Goal.STOPPED && !suspendedNames.isEmpty()) {
            requestIds.add(suspensionRequestId);
        }
        if (custody.demotion() != null) {
            requestIds.add(custody.demotion().requestId());
        }
        return goal == Goal.STOPPED && requestIds.isEmpty() && allowsServers(custody) ? null : requestIds;
    }

    private List<ServerSpec> listPlannedServers() {
        return suspendedNames.isEmpty()
                ? listManagedServers()
                : listManagedServers().stream()
                        .filter(server -> !suspendedNames.contains(server.name()))
                        .toList();
    }

    @SuppressWarnings("ReferenceEquality") // Comparing two equal specs on every tick costs more than filtering again.
    private List<ServerSpec> listManagedServers() {
        Layout layout = context.getCommitted().getChain().getLayout();
        long handoverIndex = context.getCommitted().getHandovers().getLogIndex();
        if (layout != null && (layout.spec() != listedSpec || handoverIndex != listedHandoverIndex)) {
            listedHandoverIndex = handoverIndex;
            listedSpec = layout.spec();
            managedServers = applyHosts(listedSpec.servers().stream()
                    .filter(server -> server.driver() != null)
                    .toList());
        }
        return managedServers;
    }

    private List<ServerSpec> applyHosts(List<ServerSpec> servers) {
        Handovers handovers = context.getCommitted().getHandovers();
        return servers.stream().map(server -> applyHost(server, handovers)).toList();
    }
}
