package dev.custody.servers;

import dev.custody.group.primary.ServerSupervisor.OwnerLog;
import dev.custody.group.primary.ServerSupervisor.OwnerTable;
import dev.custody.group.state.DiskOwners.Owner;
import dev.custody.model.ServerSpec;
import dev.custody.servers.ServerMessage.ServerReport;
import dev.custody.servers.ServerMessage.StartRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Gives disks to the instances that ask to start under one plan. The log entry alone keeps two instances from writing a
 * disk; the wait before it only lets the earlier instance flush and exit.
 */
final class DiskAssigner {
    private final Map<String, ServerSpec> serversByName = new HashMap<>();
    private final OwnerLog ownerLog;
    private final Map<String, HostSession> sessions;

    /** By server name. A request from before the server's last assignment is a duplicate, or is outdated. */
    private final Map<String, Long> assignmentLogIndexes = new HashMap<>();

    /** The table from which the last removal was proposed. The next one waits until that has changed. */
    private long removalTableLogIndex = -1;

    /** The disks that still have an owner, although their server is now managed externally. */
    private final Set<String> unmanagedDiskNames;

    /** {@code sessions} is a live view, which includes the hosts of all owners. */
    DiskAssigner(List<ServerSpec> servers, OwnerLog ownerLog, Map<String, HostSession> sessions) {
        servers.forEach(server -> serversByName.put(server.name(), server));
        this.ownerLog = ownerLog;
        this.sessions = sessions;
        unmanagedDiskNames = new TreeSet<>(ownerLog.getOwnerTable().owners().keySet());
        servers.forEach(server -> server.listDiskNames().forEach(unmanagedDiskNames::remove));
    }

    void assignDisks() {
        if (!unmanagedDiskNames.isEmpty() && canFence(List.copyOf(unmanagedDiskNames))) {
            ownerLog.assignDisks(List.copyOf(unmanagedDiskNames), null, null);
            unmanagedDiskNames.clear();
        }
        sessions.forEach((host, session) -> {
            ServerReport report = session.getReport();
            if (report != null) {
                report.startRequests().forEach(request -> grantRequest(host, request, report.ownersLogIndex()));
            }
        });
    }

    /** Removes the instances that their hosts no longer have and, if {@code includesUnknownHosts}, those of removed nodes. */
    void removeEndedInstances(boolean includesUnknownHosts) {
        OwnerTable table = ownerLog.getOwnerTable();
        List<UUID> endedIds = new ArrayList<>();
        sessions.forEach((host, session) -> {
            ServerReport report = session.getReport();
            Map<UUID, String> serverNamesById = mapLoggedInstances(table, host);
            if (report != null && report.ownersLogIndex() >= table.logIndex()) {
                Set<String> presentNames = new HashSet<>(report.runningServers());
                report.startRequests().forEach(request -> presentNames.add(request.serverName()));
                serverNamesById.values().removeIf(presentNames::contains);
                endedIds.addAll(serverNamesById.keySet());
            } else if (includesUnknownHosts && !session.isHostKnown()) {
                endedIds.addAll(serverNamesById.keySet());
            }
        });
        if (!endedIds.isEmpty() && removalTableLogIndex != table.logIndex()) {
            removalTableLogIndex = table.logIndex();
            ownerLog.removeInstances(endedIds);
        }
    }

    /** Returns server names by instance ID. The log lacks the start of an instance that its host has only announced. */
    private static Map<UUID, String> mapLoggedInstances(OwnerTable table, String host) {
        Map<UUID, String> serverNamesById = new TreeMap<>();
        table.getInstanceIds(host).forEach((serverName, instanceId) -> serverNamesById.put(instanceId, serverName));
        table.stops().forEach((instanceId, stop) -> {
            if (stop.host().equals(host)) {
                serverNamesById.put(instanceId, stop.serverName());
            }
        });
        return serverNamesById;
    }

    private void grantRequest(String host, StartRequest request, long ownersLogIndex) {
        ServerSpec server = serversByName.get(request.serverName());
        if (server != null
                && ownersLogIndex >= assignmentLogIndexes.getOrDefault(server.name(), 0L)
                && canFence(server.listDiskNames())) {
            long logIndex =
                    ownerLog.assignDisks(server.listDiskNames(), new Owner(request.instanceId(), host), server.name());
            assignmentLogIndexes.put(server.name(), logIndex);
        }
    }

    private boolean canFence(List<String> diskNames) {
        Set<String> ownerHosts = diskNames.stream()
                .map(ownerLog.getOwnerTable().owners()::get)
                .filter(Objects::nonNull)
                .map(Owner::host)
                .collect(Collectors.toSet());
        return sessions.entrySet().stream()
                .noneMatch(entry -> entry.getValue().mayBeStopping(ownerHosts.contains(entry.getKey())));
    }
}
