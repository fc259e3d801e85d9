package dev.custody.servers;

import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.EventLoop;
import dev.custody.servers.HostedServer.Target;
import dev.custody.servers.ServerMessage.Action;
import dev.custody.servers.ServerMessage.Assignment;
import dev.custody.servers.ServerMessage.ServerDirective;
import dev.custody.servers.ServerMessage.ServerReport;
import dev.custody.servers.ServerMessage.StopOrder;
import dev.custody.transport.Network;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The host's side of one group: applies the newest directive to the group's servers here, and reports on them. */
final class HostedGroup {
    /** Servers that no primary has asked about for this long are announced to every node. */
    private static final long ANNOUNCEMENT_INTERVAL_MILLIS = 30_000;

    private final EventLoop loop;
    private final Network network;
    private final ServerDriver driver;
    private final HostCommands commands;
    private final UUID groupId;
    private final Map<String, HostedServer> servers = new TreeMap<>();
    /** One run serves all driver calls that ended together, because it visits every server. */
    private final CoalescedTask reconcileTask;

    private DirectiveVersion version;
    private long ownersLogIndex;

    /** The sender of directive {@code version}; null while that is only known from adopted instances. */
    private @Nullable String primary;

    private @Nullable ServerReport lastReport;
    private long lastContactMillis;

    HostedGroup(
            EventLoop loop,
            Network network,
            ServerDriver driver,
            HostCommands commands,
            UUID groupId,
            DirectiveVersion version) {
        this.loop = loop;
        this.network = network;
        this.driver = driver;
        this.commands = commands;
        this.groupId = groupId;
        this.version = version;
        reconcileTask = new CoalescedTask(loop, this::reconcileServers);
        lastContactMillis = loop.getMonotonicMillis();
    }

    void adoptInstance(ServerInstance instance) {
        getServer(instance.groupName(), instance.serverName()).adoptInstance(instance);
        if (instance.version().compareTo(version) > 0) {
            version = instance.version();
        }
    }

    void applyDirective(String sender, ServerDirective directive) {
        int order = directive.version().compareTo(version);
        if (order < 0 && !version.equals(directive.abandonedVersion())) {
            // A sender that is still the primary learns from this that the version is abandoned.
            network.send(sender, createReport());
            return;
        }
        if (order == 0 && directive.ownersLogIndex() < ownersLogIndex) {
            return;
        }
        version = directive.version();
        ownersLogIndex = directive.ownersLogIndex();
        primary = sender;
        lastContactMillis = loop.getMonotonicMillis();
        Map<String, Assignment> assignments = new HashMap<>();
        Map<String, Integer> bootOrders = new HashMap<>();
        for (Assignment assignment : directive.assignments()) {
            bootOrders.put(assignment.server().name(), assignment.server().bootOrder());
            assignments.put(assignment.server().name(), assignment);
            getServer(directive.groupName(), assignment.server().name());
        }
        driver.setStartOrder(directive.groupName(), new ServerDriver.StartOrder(bootOrders, directive.startAfter()));
        Set<String> incomingNames = new HashSet<>();
        directive.migrations().forEach((serverName, migration) -> {
            if (migration.incomingServer() != null) {
                getServer(directive.groupName(), serverName);
                incomingNames.add(serverName);
            }
        });
        Map<UUID, StopOrder> stopOrders = new HashMap<>();
        directive.stopOrders().forEach(stopOrder -> stopOrders.put(stopOrder.instanceId(), stopOrder));
        servers.forEach((name, server) -> {
            server.applyStopOrders(stopOrders);
            server.updateMigration(directive);
            Assignment assignment = assignments.get(name);
            if (assignment != null && directive.unlistedAction() == Action.STOP) {
                server.updateAssignment(assignment);
            }
            if (assignment != null && assignment.action() == Action.RUN) {
                server.setTarget(new Target.Run(assignment.server(), directive.epoch(), version));
            } else {
                Action action = assignment == null ? directive.unlistedAction() : assignment.action();
                server.setTarget(
                        action == Action.STOP && !incomingNames.contains(name)
                                ? new Target.Stop()
                                : new Target.Observe());
            }
        });
        lastReport = null;
        reconcileServers();
    }

    @Nullable
    HostedServer findServer(String serverName) {
        return servers.get(serverName);
    }

    void reconcileServers() {
        servers.values().forEach(HostedServer::reconcileState);
        servers.values().removeIf(HostedServer::isStoppedOnRequest);
        reportChange();
        announceUnclaimedServers();
    }

    private void reportChange() {
        ServerReport report = createReport();
        if (primary != null && !report.equals(lastReport)) {
            lastReport = report;
            network.send(primary, report);
        }
    }

    /** A new primary knows only the hosts in its spec and its log, so any other host must make itself known. */
    private void announceUnclaimedServers() {
        if (loop.getMonotonicMillis() - lastContactMillis >= ANNOUNCEMENT_INTERVAL_MILLIS) {
            lastContactMillis = loop.getMonotonicMillis();
            ServerReport report = createReport();
            if (!report.runningServers().isEmpty()) {
                network.listNodes().forEach(node -> network.send(node, report));
            }
        }
    }

    private ServerReport createReport() {
        List<String> runningServers = servers.entrySet().stream()
                .filter(entry -> entry.getValue().hasInstance())
                .map(Map.Entry::getKey)
                .toList();
        boolean settled = primary != null && servers.values().stream().allMatch(HostedServer::isIdle);
        String host = network.getLocalNode().name();
        Map<String, UUID> overdueInstanceIds = new TreeMap<>();
        servers.forEach((name, server) -> overdueInstanceIds.compute(name, (_, _) -> server.findOverdueInstanceId()));
        Map<String, String> restartReasons = new TreeMap<>();
        servers.forEach((name, server) -> restartReasons.compute(name, (_, _) -> server.findRestartReason()));
        Map<String, Integer> bootOrders = new TreeMap<>();
        servers.forEach((name, server) -> bootOrders.compute(name, (_, _) -> server.findBootOrder()));
        return new ServerReport(
                groupId,
                version,
                ownersLogIndex,
                settled,
                runningServers,
                servers.values().stream().anyMatch(HostedServer::isStopping),
                servers.values().stream()
                        .map(HostedServer::findStartRequest)
                        .filter(Objects::nonNull)
                        .toList(),
                servers.values().stream()
                        .map(server -> server.findCondition(host))
                        .filter(Objects::nonNull)
                        .toList(),
                overdueInstanceIds,
                servers.values().stream()
                        .map(HostedServer::findMigrationReport)
                        .filter(Objects::nonNull)
                        .toList(),
                restartReasons,
                bootOrders);
    }

    private HostedServer getServer(String groupName, String serverName) {
        return servers.computeIfAbsent(
                serverName,
                _ -> new HostedServer(loop, driver, commands, groupName, serverName, reconcileTask::scheduleRun));
    }
}
