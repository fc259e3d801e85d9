package dev.custody.servers;

import dev.custody.runtime.EventLoop;
import dev.custody.servers.ServerMessage.ServerDirective;
import dev.custody.servers.ServerMessage.ServerReport;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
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

    HostSession(EventLoop loop, Network network, String host, ServerDirective directive) {
        this.loop = loop;
        this.network = network;
        this.host = host;
        this.directive = directive;
        lastResponseMillis = loop.getMonotonicMillis();
    }

    void inheritState(HostSession previous) {
        runningServers = previous.runningServers;
        inheritedServers = previous.listPossiblyRunningServers();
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

    void recordReport(ServerReport receivedReport) {
        if (receivedReport.version().equals(directive.version())) {
            report = receivedReport;
            runningServers = receivedReport.runningServers();
            inheritedServers = List.of();
            lastResponseMillis = loop.getMonotonicMillis();
        }
    }

    void sendDirectiveIfDue() {
        long nowMillis = loop.getMonotonicMillis();
        long generation = network.getConnectionGeneration(host);
        long intervalMillis = isSettled() ? REFRESH_INTERVAL_MILLIS : RESEND_INTERVAL_MILLIS;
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
        network.send(host, directive);
    }

    /** Returns whether the next stage must still wait for this host. */
    boolean isPending(Duration responseTimeout) {
        return !isSettled()
                && loop.getMonotonicMillis() - lastResponseMillis < responseTimeout.toMillis()
                && isHostKnown();
    }

    /** Returns whether the host may run servers that the plan no longer assigns to it. */
    boolean hasUnlistedServers() {
        return !listAssignedServers().containsAll(listPossiblyRunningServers());
    }

    List<String> listRunningServers() {
        return runningServers;
    }

    /** Returns the servers last reported as running and, until the host has settled, all that it may be starting. */
    List<String> listPossiblyRunningServers() {
        Set<String> names = new TreeSet<>(runningServers);
        if (!isSettled()) {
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

    private boolean isSettled() {
        return report != null && report.settled();
    }

    private boolean isHostKnown() {
        return host.equals(network.getLocalNode().name()) || network.listNodes().contains(host);
    }
}
