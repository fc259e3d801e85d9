package dev.custody.group.state;

import dev.custody.model.Stored;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The stops of managed servers' instances. A stop is committed before its host is told to signal the instance, and again
 * before the host may kill it, so no restart of a host or a primary loses either.
 */
public final class ServerStops {
    private static final int MAX_KILL_COUNT = 128;

    /**
     * The stop of one instance.
     *
     * @param requestIds the operators' requests that have waited for it
     * @param isKilled whether the instance has outlasted its stop grace
     */
    public record Stop(
            @Stored("host") String host,
            @Stored("serverName") String serverName,
            @Stored("requestIds") List<String> requestIds,
            @Stored("isKilled") boolean isKilled) {}

    /** By instance ID, until the instance has exited. */
    @Stored("stops")
    private final Map<UUID, Stop> stops = new TreeMap<>();

    /** Oldest first. A request's result can follow the restart of a server that it killed. */
    @Stored("kills")
    private final List<Stop> kills = new ArrayList<>();

    @Stored("logIndex")
    private long logIndex;

    /** Returns the index of the last entry that recorded a stop. */
    public long getLogIndex() {
        return logIndex;
    }

    public Map<UUID, Stop> getStops() {
        return Collections.unmodifiableMap(stops);
    }

    /** Lists the servers that {@code requestId} has begun to stop, and that are within their stop grace. */
    public List<String> listStoppingServers(String requestId) {
        return listServerNames(stops.values().stream().filter(stop -> !stop.isKilled()), requestId);
    }

    public List<String> listKilledServers(String requestId) {
        return listServerNames(kills.stream(), requestId);
    }

    void recordStops(long index, GroupCommand.StopInstances command) {
        logIndex = index;
        stops.putAll(command.stops());
        kills.addAll(command.listKills());
        kills.subList(0, Math.max(0, kills.size() - MAX_KILL_COUNT)).clear();
    }

    void removeStops(List<UUID> instanceIds) {
        instanceIds.forEach(stops::remove);
    }

    /** A host asks to start a server only after its previous instance there has exited. */
    void removePredecessor(GroupCommand.AssignDisks assignment) {
        DiskOwners.Owner owner = assignment.owner();
        if (owner != null) {
            stops.values()
                    .removeIf(stop -> stop.host().equals(owner.host())
                            && stop.serverName().equals(assignment.serverName()));
        }
    }

    private static List<String> listServerNames(Stream<Stop> candidates, String requestId) {
        return candidates
                .filter(stop -> stop.requestIds().contains(requestId))
                .map(Stop::serverName)
                .distinct()
                .sorted()
                .toList();
    }
}
