package dev.custody.servers;

import dev.custody.group.primary.ServerSupervisor.OwnerLog;
import dev.custody.group.primary.ServerSupervisor.OwnerTable;
import dev.custody.model.ServerCondition;
import dev.custody.runtime.EventLoop;
import dev.custody.servers.ServerMessage.Assignment;
import dev.custody.servers.ServerMessage.MigrationOrder;
import dev.custody.servers.ServerMessage.ServerDirective;
import dev.custody.servers.ServerMessage.ServerReport;
import dev.custody.servers.ServerMessage.StopOrder;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A primary's exchange with one host during one plan: the current directive, its resending and the last report. */
final class HostSession {
    private static final Logger LOG = LoggerFactory.getLogger(HostSession.class);
    private static final long RESEND_INTERVAL_MILLIS = 1000;

    /** A host keeps no directive across a restart, so even a settled one is repeated. */
    private static final long REFRESH_INTERVAL_MILLIS = 5000;

    private final EventLoop loop;
    private final Network network;
    private final String host;
    private ServerDirective directive;
    private @Nullable ServerReport report;
    private List<String> runningServers = List.of();

    /** Servers that an earlier plan assigned to this host, and that it has not confirmed as stopped. */
    private List<String> inheritedServers = List.of();

    private @Nullable Long lastSendMillis;
    private long lastSendGeneration;
    private long lastResponseMillis;
    private boolean unknownHostLogged;

    /** A higher version that the host has reported, and whether this node has since been confirmed as the primary. */
    private @Nullable DirectiveVersion higherVersion;

    private boolean isHigherVersionAbandoned;

    /** {@code loggedServers} are those that may be running on the host according to the group's log. */
    HostSession(EventLoop loop, Network network, String host, ServerDirective directive, List<String> loggedServers) {
        inheritedServers = loggedServers;
        this.loop = loop;
        this.network = network;
        this.host = host;
        this.directive = directive;
        lastResponseMillis = loop.getMonotonicMillis();
    }

    void inheritState(HostSession previous) {
        runningServers = previous.runningServers;
        inheritedServers = Stream.concat(inheritedServers.stream(), previous.listPossiblyRunningServers().stream())
                .distinct()
                .toList();
        unknownHostLogged = previous.unknownHostLogged;
    }

    void replaceDirective(ServerDirective nextDirective) {
        if (report != null) {
            // The host has answered the previous stage, and gets the full timeout for this one.
            lastResponseMillis = loop.getMonotonicMillis();
        }
        directive = nextDirective;
        report = null;
        lastSendMillis = null;
    }

    /** Sends the same stage again if the owners or the migrations have changed. The last report stays valid. */
    void updateOwners(OwnerTable table, Map<String, MigrationOrder> migrations) {
        if (table.logIndex() == directive.ownersLogIndex() && migrations.equals(directive.migrations())) {
            return;
        }
        List<Assignment> assignments = directive.assignments().stream()
                .map(assignment -> Assignment.create(assignment.server(), host, assignment.action(), table))
                .toList();
        directive = copyDirective(
                table.logIndex(),
                assignments,
                StopOrder.listOrders(host, table),
                null,
                migrations,
                table.listOwnerInstanceIds(host));
        lastSendMillis = null;
    }

    /**
     * A version above the directive's comes from a newer primary or, if this node is the primary even after the report, from
     * a history that a restore or a replacement of the region has discarded.
     */
    void recordReport(ServerReport receivedReport, OwnerLog ownerLog) {
        DirectiveVersion version = receivedReport.version();
        if (version.equals(directive.version())) {
            if (!receivedReport.equals(report)) {
                ownerLog.handleChangedReport();
            }
            report = receivedReport;
            runningServers = receivedReport.runningServers();
            inheritedServers = List.of();
            lastResponseMillis = loop.getMonotonicMillis();
            higherVersion = null;
            isHigherVersionAbandoned = false;
        } else if (version.compareTo(directive.version()) > 0 && !version.equals(higherVersion)) {
            higherVersion = version;
            isHigherVersionAbandoned = false;
            ownerLog.confirmTerm(() -> {
                isHigherVersionAbandoned |= version.equals(higherVersion);
                lastSendMillis = null;
            });
        }
    }

    private ServerDirective copyDirective(
            long ownersLogIndex,
            List<Assignment> assignments,
            List<StopOrder> stopOrders,
            @Nullable DirectiveVersion abandonedVersion,
            Map<String, MigrationOrder> migrations,
            List<UUID> ownerInstanceIds) {
        return new ServerDirective(
                directive.groupId(),
                directive.groupName(),
                directive.version(),
                ownersLogIndex,
                directive.epoch(),
                assignments,
                directive.unlistedAction(),
                stopOrders,
                abandonedVersion,
                migrations,
                directive.startAfter(),
                ownerInstanceIds);
    }

    void sendDirectiveIfDue() {
        long nowMillis = loop.getMonotonicMillis();
        long generation = network.getConnectionGeneration(host);
        boolean isAnswered = lastSendMillis != null && lastResponseMillis >= lastSendMillis;
        long intervalMillis = isIdle() && isAnswered ? REFRESH_INTERVAL_MILLIS : RESEND_INTERVAL_MILLIS;
        if (lastSendMillis != null && nowMillis - lastSendMillis < intervalMillis && generation == lastSendGeneration) {
            return;
        }
        lastSendMillis = nowMillis;
        lastSendGeneration = generation;
        if (!unknownHostLogged && !isHostKnown()) {
            unknownHostLogged = true;
            LOG.warn(
                    "group={}: host={} of servers={} is not a node of this region",
                    directive.groupName(),
                    host,
                    listAssignedServers());
        }
        network.send(
                host,
                isHigherVersionAbandoned
                        ? copyDirective(
                                directive.ownersLogIndex(),
                                directive.assignments(),
                                directive.stopOrders(),
                                higherVersion,
                                directive.migrations(),
                                directive.ownerInstanceIds())
                        : directive);
    }

    /** A host cannot answer a directive that has not been sent. */
    void extendResponseTimeout(long durationMillis) {
        lastResponseMillis = Math.min(loop.getMonotonicMillis(), lastResponseMillis + durationMillis);
    }

    ServerDirective getDirective() {
        return directive;
    }

    /** Returns whether the next stage must still wait for this host. */
    boolean isPending(Duration responseTimeout) {
        return !isIdle() && isResponding(responseTimeout);
    }

    /** Returns whether an instance on this host may still be flushing, which a fence would cut short. */
    boolean mayBeStopping(boolean ownsDisk) {
        return isResponding(PlanExecution.STOP_RESPONSE_TIMEOUT)
                && (report == null ? ownsDisk || !runningServers.isEmpty() || hasUnlistedServers() : report.stopping());
    }

    @Nullable
    ServerReport getReport() {
        return report;
    }

    List<ServerCondition> listServersNotRunning() {
        List<String> names = listAssignedServers();
        if (report != null && isResponding(PlanExecution.STOP_RESPONSE_TIMEOUT)) {
            return report.conditions().stream()
                    .filter(condition -> names.contains(condition.name()))
                    .toList();
        }
        return names.stream().map(this::describeUnreportedServer).toList();
    }

    /** Returns whether the host may run servers that the plan no longer assigns to it. */
    boolean hasUnlistedServers() {
        return !Set.copyOf(listAssignedServers()).containsAll(listPossiblyRunningServers());
    }

    /** Omits paused servers, failed ones unless the group is stopping, and all those of a host that does not answer. */
    List<String> listRunningServers(boolean stopsGroup) {
        if (!isResponding(PlanExecution.STOP_RESPONSE_TIMEOUT)) {
            return List.of();
        }
        return runningServers.stream()
                .filter(name -> !hasState(name, ServerCondition.State.PAUSED))
                .filter(name -> stopsGroup || !hasState(name, ServerCondition.State.FAILED))
                .toList();
    }

    /** Returns the servers last reported as running and, until the host has settled, all that it may be starting. */
    List<String> listPossiblyRunningServers() {
        Set<String> names = new TreeSet<>(runningServers);
        if (!isIdle()) {
            names.addAll(inheritedServers);
            names.addAll(listAssignedServers());
        }
        return List.copyOf(names);
    }

    private List<String> listAssignedServers() {
        return directive.assignments().stream()
                .map(assignment -> assignment.server().name())
                .toList();
    }

    private ServerCondition describeUnreportedServer(String name) {
        if (!isHostKnown()) {
            return new ServerCondition(name, host, ServerCondition.State.FAILED, "the region has no such node");
        }
        return isResponding(PlanExecution.STOP_RESPONSE_TIMEOUT)
                ? ServerCondition.createUnreported(name, host)
                : new ServerCondition(name, host, ServerCondition.State.UNKNOWN, "the host does not answer");
    }

    private boolean hasState(String name, ServerCondition.State state) {
        return report != null
                && report.conditions().stream()
                        .anyMatch(condition -> condition.name().equals(name) && condition.state() == state);
    }

    boolean isResponding(Duration responseTimeout) {
        return loop.getMonotonicMillis() - lastResponseMillis < responseTimeout.toMillis() && isHostKnown();
    }

    private boolean isIdle() {
        return report != null && report.settled();
    }

    boolean isHostKnown() {
        return host.equals(network.getLocalNode().name()) || network.listNodes().contains(host);
    }
}
