package dev.custody.servers;

import dev.custody.group.primary.ServerSupervisor.OwnerLog;
import dev.custody.group.primary.ServerSupervisor.OwnerTable;
import dev.custody.group.state.DiskOwners.Owner;
import dev.custody.group.state.Handover;
import dev.custody.group.state.ServerStops.Stop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/** Commits each assignment at once. */
final class InMemoryOwnerLog implements OwnerLog {
    boolean isTermCurrent = true;
    boolean commitsStops = true;
    private OwnerTable table = OwnerTable.EMPTY;

    @Override
    public OwnerTable getOwnerTable() {
        return table;
    }

    @Override
    public long assignDisks(List<String> diskNames, Owner owner, String serverName) {
        var owners = new HashMap<>(table.owners());
        diskNames.forEach(diskName -> owners.compute(diskName, (_, _) -> owner));
        Map<String, Map<String, UUID>> instanceIds = copyInstanceIds();
        if (owner != null) {
            instanceIds.computeIfAbsent(owner.host(), _ -> new HashMap<>()).put(serverName, owner.instanceId());
        }
        table = new OwnerTable(table.logIndex() + 1, owners, instanceIds, table.stops(), List.of(), List.of());
        return table.logIndex();
    }

    @Override
    public boolean logStops(Map<UUID, Stop> newStops) {
        Map<UUID, Stop> stops = new TreeMap<>(table.stops());
        newStops.forEach((id, stop) -> stops.merge(id, stop, (logged, next) -> logged.isKilled() ? logged : next));
        if (commitsStops && !stops.equals(table.stops())) {
            Stream<String> killedServers =
                    newStops.values().stream().filter(Stop::isKilled).map(Stop::serverName);
            table = new OwnerTable(
                    table.logIndex() + 1,
                    table.owners(),
                    table.instanceIds(),
                    stops,
                    Stream.concat(table.killedServers().stream(), killedServers).toList(),
                    List.of());
        }
        return table.stops().keySet().containsAll(newStops.keySet());
    }

    @Override
    public void removeInstances(List<UUID> removedIds) {
        Map<UUID, Stop> stops = new TreeMap<>(table.stops());
        removedIds.forEach(stops::remove);
        Map<String, Map<String, UUID>> instanceIds = copyInstanceIds();
        instanceIds.values().forEach(idsByServer -> idsByServer.values().removeAll(removedIds));
        instanceIds.values().removeIf(Map::isEmpty);
        table = new OwnerTable(
                table.logIndex() + 1, table.owners(), instanceIds, stops, table.killedServers(), List.of());
    }

    @Override
    public void endMigration(Handover migration, String cancellationReason) {
        throw new AssertionError("the table has no migration=" + migration);
    }

    @Override
    public boolean hasServerMoved() {
        return false;
    }

    @Override
    public void handleChangedReport() {}

    @Override
    public void confirmTerm(Runnable callback) {
        if (isTermCurrent) {
            callback.run();
        }
    }

    private Map<String, Map<String, UUID>> copyInstanceIds() {
        Map<String, Map<String, UUID>> instanceIds = new HashMap<>();
        table.instanceIds().forEach((host, idsByServer) -> instanceIds.put(host, new HashMap<>(idsByServer)));
        return instanceIds;
    }
}
