package dev.custody.servers;

import dev.custody.group.primary.ServerSupervisor.OwnerLog;
import dev.custody.group.primary.ServerSupervisor.OwnerTable;
import dev.custody.group.state.ServerStops.Stop;
import dev.custody.servers.ServerMessage.Action;
import dev.custody.servers.ServerMessage.Assignment;
import dev.custody.servers.ServerMessage.ServerDirective;
import dev.custody.servers.ServerMessage.ServerReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;

/** Logs the stops that a plan's directives cause, and the kills that its hosts ask for. {@code sessions} is a live view. */
record StopRecorder(OwnerLog ownerLog, Map<String, HostSession> sessions) {
    /** Returns whether the sessions' directives may be sent, because every stop that they cause is committed. */
    boolean logStops() {
        OwnerTable table = ownerLog.getOwnerTable();
        Map<UUID, List<String>> diskNamesByOwner = new HashMap<>();
        table.owners()
                .forEach((diskName, owner) -> diskNamesByOwner
                        .computeIfAbsent(owner.instanceId(), _ -> new ArrayList<>())
                        .add(diskName));
        Map<UUID, Stop> stops = new TreeMap<>();
        sessions.forEach((host, session) -> selectStoppedInstances(
                        session.getDirective(), table.getInstanceIds(host), diskNamesByOwner)
                .forEach((serverName, instanceId) ->
                        stops.put(instanceId, new Stop(host, serverName, List.of(), false))));
        return ownerLog.logStops(stops);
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
        if (directive.unlistedAction() != Action.STOP) {
            return Map.of();
        }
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
