package dev.custody.servers;

import dev.custody.group.primary.ServerSupervisor.Goal;
import dev.custody.group.primary.ServerSupervisor.OwnerLog;
import dev.custody.group.primary.ServerSupervisor.OwnerTable;
import dev.custody.group.primary.ServerSupervisor.Plan;
import dev.custody.group.primary.StopResult;
import dev.custody.model.ServerCondition;
import dev.custody.model.ServerSpec;
import dev.custody.runtime.EventLoop;
import dev.custody.servers.ServerMessage.Action;
import dev.custody.servers.ServerMessage.Assignment;
import dev.custody.servers.ServerMessage.ServerDirective;
import dev.custody.servers.ServerMessage.ServerReport;
import dev.custody.servers.ServerMessage.StopOrder;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The primary's side of one plan. A stage is the set of servers with one boot order, and begins when the hosts of the
 * previous stage have settled. Hosts time their own drivers out, so this side only times out hosts that do not answer.
 */
final class PlanExecution {
    /** Long enough for the nodes of a region that restarts to come up one after the other. */
    static final Duration START_RESPONSE_TIMEOUT = Duration.ofSeconds(30);

    static final Duration STOP_RESPONSE_TIMEOUT = Duration.ofSeconds(10);

    /** Precedes the starts if a spec change stops several servers. Hosts then act only on the logged stops. */
    private static final int ORDERED_STOP_STAGE_INDEX = -1;

    private final EventLoop loop;
    private final Network network;
    private final String region;
    private final Plan plan;
    private final List<Integer> stageBootOrders;
    private final Map<String, HostSession> sessions = new TreeMap<>();
    private final List<Consumer<StopResult>> stopCallbacks = new ArrayList<>();
    private final OwnerLog ownerLog;
    private final DiskAssigner diskAssigner;
    private final StopRecorder stopRecorder;
    private final MigrationCoordinator migrations;
    private final OwnerTable initialOwnerTable;
    private OwnerTable ownerTable;
    private int stageIndex;
    /** The last time at which the directives waited for the commit of a stop; null unless they still do. */
    private @Nullable Long lastWaitMillis;

    PlanExecution(
            EventLoop loop,
            Network network,
            String region,
            Plan plan,
            OwnerLog ownerLog,
            Consumer<StopResult> onStopped) {
        this.loop = loop;
        this.network = network;
        this.region = region;
        this.plan = plan;
        this.ownerLog = ownerLog;
        ownerTable = ownerLog.getOwnerTable();
        initialOwnerTable = ownerTable;
        diskAssigner = new DiskAssigner(plan.servers(), ownerLog, sessions);
        stopRecorder = new StopRecorder(ownerLog, sessions);
        migrations = new MigrationCoordinator(plan, ownerLog, sessions);
        List<Integer> bootOrders = plan.servers().stream()
                .map(ServerSpec::bootOrder)
                .distinct()
                .sorted()
                .toList();
        stageBootOrders = plan.goal() == Goal.STOPPED ? bootOrders.reversed() : bootOrders;
        if (plan.goal() == Goal.STOPPED) {
            stopCallbacks.add(onStopped);
        }
        plan.servers().forEach(server -> getSession(getHost(server)));
        ownerTable.owners().values().forEach(owner -> getSession(owner.host()));
        ownerTable.instanceIds().keySet().forEach(this::getSession);
        ownerTable.stops().values().forEach(stop -> getSession(stop.host()));
        if (plan.goal() == Goal.RUNNING && stopRecorder.mapStopsOfSpecChange().size() > 1) {
            beginStageOnAllHosts(ORDERED_STOP_STAGE_INDEX);
        }
    }

    /** Takes over the unanswered callbacks of the replaced plan, and the hosts on which it may have left servers. */
    void inheritState(PlanExecution previous) {
        stopCallbacks.addAll(0, previous.stopCallbacks);
        if (previous.plan.equals(plan)) {
            // Hosts would ignore the first stage of a repeated plan as stale.
            stageIndex = previous.stageIndex;
            sessions.putAll(previous.sessions);
            return;
        }
        previous.sessions.forEach((host, session) -> {
            if (sessions.containsKey(host)
                    || !session.listPossiblyRunningServers().isEmpty()) {
                getSession(host).inheritState(session);
            }
        });
    }

    UUID getGroupId() {
        return plan.groupId();
    }

    boolean hasHosts() {
        return !sessions.isEmpty();
    }

    /** A report from a host outside the plan names servers left by an earlier primary. It then gets a directive. */
    void recordReport(String host, ServerReport report) {
        getSession(host).recordReport(report, ownerLog);
    }

    /** Begins every stage that can begin, sends the directives that are due, and answers a finished stop. */
    void advancePlan() {
        if (ownerLog.hasServerMoved()) {
            return;
        }
        ownerLog.getOwnerTable()
                .migrations()
                .forEach(migration -> MigrationCoordinator.listHosts(migration).forEach(this::getSession));
        long nowMillis = loop.getMonotonicMillis();
        if (lastWaitMillis != null) {
            long waitedMillis = nowMillis - lastWaitMillis;
            sessions.values().forEach(session -> session.extendResponseTimeout(waitedMillis));
        }
        stopRecorder.logKills();
        if (stageIndex == ORDERED_STOP_STAGE_INDEX && !stopRecorder.logStopsInOrder(plan.servers())) {
            beginStageOnAllHosts(0);
        }
        boolean areStopsCommitted = stopRecorder.logStops();
        while (areStopsCommitted
                && stageIndex != ORDERED_STOP_STAGE_INDEX
                && stageIndex + 1 < stageBootOrders.size()
                && isStageFinished()) {
            stageIndex++;
            sessions.forEach((host, session) -> {
                if (isHostInStage(host)) {
                    session.replaceDirective(createDirective(host));
                }
            });
            areStopsCommitted = stopRecorder.logStops();
        }
        lastWaitMillis = areStopsCommitted ? null : nowMillis;
        if (!areStopsCommitted) {
            return;
        }
        if (plan.goal() == Goal.RUNNING && stageIndex != ORDERED_STOP_STAGE_INDEX) {
            diskAssigner.assignDisks();
        }
        diskAssigner.removeEndedInstances(plan.goal() == Goal.RUNNING);
        migrations.endMigrations();
        ownerTable = ownerLog.getOwnerTable();
        sessions.forEach(
                (host, session) -> session.updateOwners(ownerTable, migrations.createOrders(host, ownerTable)));
        sessions.values().forEach(HostSession::sendDirectiveIfDue);
        if (!stopCallbacks.isEmpty() && (plan.goal() != Goal.STOPPED || isStageFinished())) {
            runStopCallbacks();
        }
    }

    List<String> listRunningServers() {
        return listServers(session -> session.listRunningServers(plan.goal() == Goal.STOPPED));
    }

    /** While the goal is {@code UNCHANGED}, a moved server keeps running on its former host. */
    List<ServerCondition> listServersNotRunning() {
        return sessions.values().stream()
                .flatMap(session -> session.listServersNotRunning().stream())
                .filter(server -> plan.goal() == Goal.RUNNING
                        || server.state() != ServerCondition.State.STOPPED
                        || !listRunningServers().contains(server.name()))
                .sorted(Comparator.comparing(ServerCondition::name))
                .toList();
    }

    @Nullable
    String findRestartReason(String host, String serverName) {
        HostSession session = sessions.get(host);
        ServerReport report = session == null ? null : session.getReport();
        return report == null ? null : report.restartReasons().get(serverName);
    }

    private void runStopCallbacks() {
        List<String> unstoppedNames = listServers(HostSession::listPossiblyRunningServers);
        Set<String> killedNames = new TreeSet<>(ownerTable.killedServers());
        unstoppedNames.forEach(killedNames::remove);
        var result = new StopResult(unstoppedNames, List.copyOf(killedNames));
        var callbacks = List.copyOf(stopCallbacks);
        stopCallbacks.clear();
        callbacks.forEach(callback -> callback.accept(result));
    }

    private List<String> listServers(Function<HostSession, List<String>> listHostServers) {
        return sessions.values().stream()
                .map(listHostServers)
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .toList();
    }

    private void beginStageOnAllHosts(int nextStageIndex) {
        stageIndex = nextStageIndex;
        sessions.forEach((host, session) -> session.replaceDirective(createDirective(host)));
    }

    private boolean isStageFinished() {
        Duration timeout = plan.goal() == Goal.STOPPED ? STOP_RESPONSE_TIMEOUT : START_RESPONSE_TIMEOUT;
        return sessions.entrySet().stream()
                .filter(entry ->
                        isHostInStage(entry.getKey()) || entry.getValue().hasUnlistedServers())
                .noneMatch(entry -> entry.getValue().isPending(timeout));
    }

    private boolean isHostInStage(String host) {
        return listServersOnHost(host).stream().anyMatch(server -> getStageIndex(server) == stageIndex);
    }

    private HostSession getSession(String host) {
        return sessions.computeIfAbsent(
                host, _ -> new HostSession(loop, network, host, createDirective(host), listLoggedServers(host)));
    }

    /** Releases up to 0.2.0 logged an instance only as the owner of its disks, without its name. */
    private List<String> listLoggedServers(String host) {
        Map<String, UUID> instanceIds = ownerTable.getInstanceIds(host);
        Set<String> assignedDiskNames = new HashSet<>();
        listServersOnHost(host).forEach(server -> assignedDiskNames.addAll(server.listDiskNames()));
        List<String> names = new ArrayList<>(instanceIds.keySet());
        ownerTable.owners().forEach((diskName, owner) -> {
            if (owner.host().equals(host) && instanceIds.isEmpty() && !assignedDiskNames.contains(diskName)) {
                names.add("the owner of disk " + diskName);
            }
        });
        return names;
    }

    private ServerDirective createDirective(String host) {
        Action action = switch (plan.goal()) {
            case RUNNING -> stageIndex == ORDERED_STOP_STAGE_INDEX ? Action.OBSERVE : Action.RUN;
            case UNCHANGED -> Action.OBSERVE;
            case STOPPED -> Action.STOP;
        };
        List<Assignment> assignments = listServersOnHost(host).stream()
                .map(server -> Assignment.create(
                        server, host, getStageIndex(server) <= stageIndex ? action : Action.OBSERVE, ownerTable))
                .toList();
        return new ServerDirective(
                plan.groupId(),
                plan.groupName(),
                new DirectiveVersion(plan.term(), plan.sequence(), stageIndex - ORDERED_STOP_STAGE_INDEX),
                ownerTable.logIndex(),
                plan.epoch(),
                assignments,
                action == Action.OBSERVE ? Action.OBSERVE : Action.STOP,
                StopOrder.listOrders(host, ownerTable),
                null,
                migrations.createOrders(host, ownerTable),
                plan.startAfter(),
                ownerTable.listOwnerInstanceIds(host));
    }

    /** A server that still runs on its former host stops there in the stage of its boot order. */
    private List<ServerSpec> listServersOnHost(String host) {
        Set<String> loggedNames = plan.goal() == Goal.STOPPED
                ? initialOwnerTable.getInstanceIds(host).keySet()
                : Set.of();
        return plan.servers().stream()
                .filter(server -> getHost(server).equals(host) || loggedNames.contains(server.name()))
                .toList();
    }

    private int getStageIndex(ServerSpec server) {
        return stageBootOrders.indexOf(server.bootOrder());
    }

    private String getHost(ServerSpec server) {
        return server.chooseHost(region, plan.homeNode());
    }
}
