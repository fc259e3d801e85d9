package dev.custody.nbd;

import dev.custody.gateway.DiskHandle;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** One shard's connections to live disks, for each disk in the order of their attaches. */
final class WritableConnections {
    private record DiskKey(UUID groupId, int diskNumber) {
        DiskKey(DiskHandle disk) {
            this(disk.getGroupId(), disk.getDiskNumber());
        }
    }

    private final Map<DiskKey, Set<Transmission>> connectionsByDisk = new HashMap<>();

    /** Returns the barrier that orders the writes of {@code connection} after the older connections' requests. */
    WriteBarrier addConnection(DiskHandle disk, Transmission connection) {
        if (disk.isReadOnly()) {
            return new WriteBarrier(List.of());
        }
        Set<Transmission> connections =
                connectionsByDisk.computeIfAbsent(new DiskKey(disk), _ -> new LinkedHashSet<>());
        var barrier = new WriteBarrier(connections);
        connections.add(connection);
        return barrier;
    }

    void removeConnection(DiskHandle disk, Transmission connection) {
        connectionsByDisk.computeIfPresent(new DiskKey(disk), (_, connections) -> {
            connections.remove(connection);
            return connections.isEmpty() ? null : connections;
        });
    }
}
