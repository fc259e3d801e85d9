package dev.custody.servers;

import dev.custody.group.primary.Hooks;
import dev.custody.group.primary.ServerSupervisor;
import dev.custody.group.primary.StopResult;
import dev.custody.model.Names;
import dev.custody.model.NodeId;
import dev.custody.model.RegionHosts;
import dev.custody.model.ServerCondition;
import dev.custody.model.ServerLogs;
import dev.custody.model.ServerSpec;
import dev.custody.model.Shards;
import dev.custody.runtime.EventLoop;
import dev.custody.servers.ServerMessage.ServerDirective;
import dev.custody.servers.ServerMessage.ServerReport;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's server supervision, in both roles: it executes the plans of the groups whose primary is this node, and
 * it hosts the servers that any primary assigns to this node.
 */
public final class ShardSupervisor implements ServerSupervisor {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    private final EventLoop loop;
    private final Network network;
    private final String region;
    private final int shardIndex;
    private final ServerDriver driver;
    private final HostCommands commands;
    private final LogQueries logQueries;
    private final FreezeOrders freezeOrders;
    private final Supplier<List<RegionHosts.Host>> hosts;
    private final Map<UUID, PlanExecution> executions = new HashMap<>();
    private final Map<UUID, HostedGroup> hostedGroups = new LinkedHashMap<>();

    /** The executions that a tick visits. Those of groups without managed servers are absent. */
    private final Set<PlanExecution> activeExecutions = new LinkedHashSet<>();

    /** {@code network} is the region's, and must decode {@link ServerMessage}. A node's shards share one driver. */
    public ShardSupervisor(
            EventLoop loop,
            Network network,
            String region,
            int shardIndex,
            ServerDriver driver,
            HostCommands commands,
            Supplier<List<RegionHosts.Host>> hosts) {
        this.loop = loop;
        this.network = network;
        this.region = region;
        this.shardIndex = shardIndex;
        this.driver = driver;
        this.commands = commands;
        this.hosts = hosts;
        freezeOrders = new FreezeOrders(loop, network, commands);
        logQueries = new LogQueries(loop, network, driver);
    }

    /** Adopts this shard's running servers and starts to handle messages. Call it once, on the event loop. */
    public void start() {
        for (ServerInstance instance : driver.listAdoptedInstances()) {
            UUID groupId = Names.deriveGroupId(instance.groupName());
            if (Shards.getShardIndex(groupId) == shardIndex) {
                getHostedGroup(groupId, instance.version()).adoptInstance(instance);
            }
        }
        network.registerHandler(ServerMessage.class, this::handleMessage);
        loop.scheduleRepeatedly(
                () -> hostedGroups.isEmpty() && activeExecutions.isEmpty()
                        ? EventLoop.IDLE_TICK_INTERVAL
                        : TICK_INTERVAL,
                this::runTick);
    }

    @Override
    public void applyPlan(Plan plan, OwnerLog ownerLog, Consumer<StopResult> onStopped) {
        var execution = new PlanExecution(loop, network, region, plan, ownerLog, onStopped);
        PlanExecution previous = executions.put(plan.groupId(), execution);
        if (previous != null) {
            activeExecutions.remove(previous);
            execution.inheritState(previous);
        }
        // Deferred, so that onStopped never runs inside this call.
        loop.execute(() -> advanceExecution(plan.groupId()));
    }

    @Override
    public void withdrawPlan(UUID groupId) {
        activeExecutions.remove(executions.remove(groupId));
    }

    @Override
    public List<RegionHosts.Host> listRegionHosts() {
        return hosts.get();
    }

    @Override
    public Hooks getHooks() {
        return commands;
    }

    @Override
    public boolean hasHosts(UUID groupId) {
        PlanExecution execution = executions.get(groupId);
        return execution != null && execution.hasHosts();
    }

    @Override
    public List<String> listRunningServers(UUID groupId) {
        PlanExecution execution = executions.get(groupId);
        return execution == null ? List.of() : execution.listRunningServers();
    }

    @Override
    public List<ServerCondition> listServersNotRunning(UUID groupId) {
        PlanExecution execution = executions.get(groupId);
        return execution == null ? List.of() : execution.listServersNotRunning();
    }

    @Override
    public @Nullable String findRestartReason(UUID groupId, String host, String serverName) {
        PlanExecution execution = executions.get(groupId);
        return execution == null ? null : execution.findRestartReason(host, serverName);
    }

    @Override
    public void readLogs(String host, String groupName, String serverName, Consumer<@Nullable ServerLogs> callback) {
        logQueries.readLogs(host, groupName, serverName, callback);
    }

    @Override
    public Runnable freezeServer(String host, UUID groupId, ServerSpec server, Consumer<@Nullable String> callback) {
        return freezeOrders.freezeServer(host, groupId, server, callback);
    }

    @Override
    public Runnable predictFreeze(String host, UUID groupId, String serverName, Consumer<@Nullable String> callback) {
        return freezeOrders.predictFreeze(host, groupId, serverName, callback);
    }

    private void handleMessage(NodeId sender, ServerMessage message) {
        switch (message) {
            case ServerDirective directive ->
                getHostedGroup(directive.groupId(), directive.version()).applyDirective(sender.name(), directive);
            case ServerMessage.LogQuery query -> logQueries.answerQuery(sender.name(), query);
            case ServerMessage.LogAnswer answer -> logQueries.handleAnswer(answer);
            case ServerMessage.FreezeOrder order -> {
                HostedGroup group = hostedGroups.get(order.groupId());
                freezeOrders.handleOrder(
                        sender.name(),
                        order,
                        group == null ? null : group.findServer(order.server().name()));
            }
            case ServerMessage.FreezeQuery query -> {
                HostedGroup group = hostedGroups.get(query.groupId());
                freezeOrders.answerQuery(
                        sender.name(), query, group == null ? null : group.findServer(query.serverName()));
            }
            case ServerMessage.FreezeAnswer answer -> freezeOrders.handleAnswer(answer);
            case ServerMessage.ThawOrder order -> freezeOrders.thawServer(order.orderId());
            case ServerReport report -> {
                PlanExecution execution = executions.get(report.groupId());
                if (execution != null) {
                    execution.recordReport(sender.name(), report);
                    advanceExecution(report.groupId());
                }
            }
        }
    }

    private HostedGroup getHostedGroup(UUID groupId, DirectiveVersion initialVersion) {
        return hostedGroups.computeIfAbsent(
                groupId, _ -> new HostedGroup(loop, network, driver, commands, groupId, initialVersion));
    }

    private void runTick() {
        hostedGroups.values().forEach(HostedGroup::reconcileServers);
        // A callback may apply or withdraw plans, hence the copy.
        List.copyOf(activeExecutions).forEach(execution -> advanceExecution(execution.getGroupId()));
    }

    private void advanceExecution(UUID groupId) {
        PlanExecution execution = executions.get(groupId);
        if (execution != null) {
            if (execution.hasHosts()) {
                activeExecutions.add(execution);
            }
            execution.advancePlan();
        }
    }
}
