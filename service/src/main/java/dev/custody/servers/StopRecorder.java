package dev.custody.servers;

import static java.util.Objects.requireNonNull;

import dev.custody.group.primary.ServerSupervisor.OwnerLog;
import dev.custody.group.primary.ServerSupervisor.OwnerTable;
import dev.custody.group.state.ServerStops.Stop;
import dev.custody.model.ServerSpec;
import dev.custody.servers.ServerMessage.Action;
import dev.custody.servers.ServerMessage.Assignment;
import dev.custody.servers.ServerMessage.ServerDirective;
import dev.custody.servers.ServerMessage.ServerReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;

/** Logs the stops that a plan's directives cause, and the kills that its hosts ask for. {@code sessions} is a live view. */
record StopRecorder(OwnerLog ownerLog, Map<String, HostSession> sessions) {
    /** Returns whether the sessions' directives may be sent, because every stop that they cause is committed. */
    boolean logStops() {
        return ownerLog.logStops(mapStops(session -> session.getDirective().unlistedAction() == Action.STOP));
    }

    /** Returns the stops of the instances that a plan to run the servers has moved, removed or deprived of a disk. */
    Map<UUID, Stop> mapStopsOfSpecChange() {
        return mapStops(_ -> true);
    }

    /**
     * Logs those of {@link #mapStopsOfSpecChange} that have the highest boot order. Returns false once the remaining ones can stop
     * together. A silent host or a stop that has timed out delays no other.
     */
    boolean logStopsInOrder(List<ServerSpec> servers) {
        OwnerTable table = ownerLog.getOwnerTable();
        NavigableMap<Integer, Map<UUID, Stop>> stopsByBootOrder = new TreeMap<>();
        for (Map.Entry<UUID, Stop> entry : mapStopsOfSpecChange().entrySet()) {
            Stop stop = entry.getValue();
            HostSession session = requireNonNull(sessions.get(stop.host()));
            ServerReport report = session.getReport();
            if (!session.isResponding(PlanExecution.STOP_RESPONSE_TIMEOUT)) {
                continue;
            }
            if (report == null) {
                return true;
            }
            if (!table.stops().containsKey(entry.getKey())
                    || report.ownersLogIndex() < table.logIndex()
                    || report.stopping()) {
                stopsByBootOrder
                        .computeIfAbsent(findBootOrder(stop.serverName(), report, servers), _ -> new TreeMap<>())
                        .put(entry.getKey(), stop);
            }
        }
        if (stopsByBootOrder.size() < 2) {
            return false;
        }
        var _ = ownerLog.logStops(stopsByBootOrder.lastEntry().getValue());
        return true;
    }

    /** A removed server whose host has restarted since counts as the last to have started. */
    private static int findBootOrder(String serverName, ServerReport report, List<ServerSpec> servers) {
        Integer reportedOrder = report.bootOrders().get(serverName);
        return reportedOrder != null
                ? reportedOrder
                : servers.stream()
                        .filter(server -> server.name().equals(serverName))
                        .mapToInt(ServerSpec::bootOrder)
                        .findFirst()
                        .orElse(Integer.MAX_VALUE);
    }

    private Map<UUID, Stop> mapStops(Predicate<HostSession> includesSession) {
        OwnerTable table = ownerLog.getOwnerTable();
        Map<UUID, List<String>> diskNamesByOwner = new HashMap<>();
        table.owners()
                .forEach((diskName, owner) -> diskNamesByOwner
                        .computeIfAbsent(owner.instanceId(), _ -> new ArrayList<>())
                        .add(diskName));
        Map<UUID, Stop> stops = new TreeMap<>();
        sessions.forEach((host, session) -> {
            if (includesSession.test(session)) {
                selectStoppedInstances(session.getDirective(), table.getInstanceIds(host), diskNamesByOwner)
                        .forEach((serverName, instanceId) ->
                                stops.put(instanceId, new Stop(host, serverName, List.of(), false)));
            }
        });
        return stops;
    }

    /** A report that predates the table may name an instance whose kill and exit are already logged. */
    void logKills() {
        Map<UUID, Stop> kills = new TreeMap<>();
        sessions.forEach((host, session) -> {
            ServerReport report = session.getReport();
            if (report != null
                    && report.ownersLogIndex() >= ownerLog.getOwnerTable().logIndex()) {
                report.overdueInstanceIds()
                        .forEach((serverName, instanceId) ->
                                kills.put(instanceId, new Stop(host, serverName, List.of(), true)));
            }
        });
        var _ = ownerLog.logStops(kills);
    }

    /** A directive also stops an instance that owns a disk which its server has lost. Both maps are by server name. */
    private static Map<String, UUID> selectStoppedInstances(
            ServerDirective directive, Map<String, UUID> instanceIds, Map<UUID, List<String>> diskNamesByOwner) {
        Map<String, UUID> stoppedIds = new TreeMap<>(instanceIds);
        for (Assignment assignment : directive.assignments()) {
            String serverName = assignment.server().name();
            List<String> ownedDiskNames = diskNamesByOwner.getOrDefault(instanceIds.get(serverName), List.of());
            if (assignment.action() != Action.STOP
                    && Set.copyOf(assignment.server().listDiskNames()).containsAll(ownedDiskNames)) {
                stoppedIds.remove(serverName);
            }
        }
        return stoppedIds;
    }
}
