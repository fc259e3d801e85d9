package dev.custody.group.state;

import dev.custody.group.rpc.Attachment;
import dev.custody.model.Stored;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The instance of a managed server that owns each disk, which fences every other server from it. The table is emptied
 * whenever the region becomes active anew, because the epoch then fences all earlier instances. The instances that may
 * be running, with or without disks, stay listed until their hosts report otherwise.
 */
public final class DiskOwners {
    /** One start of a managed server, on the node {@code host}. */
    public record Owner(
            @Stored("instanceId") UUID instanceId,
            @Stored("host") String host) {}

    @Stored("owners")
    private final Map<Integer, Owner> owners = new TreeMap<>();

    /** By host and then by server name. */
    @Stored("instanceIds")
    private final Map<String, Map<String, UUID>> instanceIds = new TreeMap<>();

    @Stored("logIndex")
    private long logIndex;

    /** Returns the index of the last entry that assigned a disk or removed an instance. */
    public long getLogIndex() {
        return logIndex;
    }

    public boolean isEmpty() {
        return owners.isEmpty() && instanceIds.isEmpty();
    }

    /** Returns the IDs of the instances that may be running, by host and then by server name. */
    public Map<String, Map<String, UUID>> copyInstanceIds() {
        Map<String, Map<String, UUID>> copy = new TreeMap<>();
        instanceIds.forEach((host, idsByServer) -> copy.put(host, new TreeMap<>(idsByServer)));
        return copy;
    }

    public Map<String, Owner> mapOwnersByName(List<String> diskNames) {
        Map<String, Owner> ownersByName = new TreeMap<>();
        owners.forEach((diskNumber, owner) -> ownersByName.put(diskNames.get(diskNumber), owner));
        return ownersByName;
    }

    /** A server without an instance ID may write only a disk without an owner. A tool is never fenced. */
    public boolean isFenced(Attachment attachment) {
        Attachment.ServerIdentity server = attachment.server();
        if (server == null) {
            return false;
        }
        Owner owner = owners.get(attachment.diskNumber());
        return !Objects.equals(server.instanceId(), owner == null ? null : owner.instanceId());
    }

    void apply(long index, GroupCommand.AssignDisks command) {
        logIndex = index;
        command.diskNumbers().forEach(diskNumber -> owners.compute(diskNumber, (_, _) -> command.owner()));
        Owner owner = command.owner();
        if (owner != null && command.serverName() != null) {
            instanceIds
                    .computeIfAbsent(owner.host(), _ -> new TreeMap<>())
                    .put(command.serverName(), owner.instanceId());
        }
    }

    void removeInstances(long index, List<UUID> removedIds) {
        logIndex = index;
        Set<UUID> removedIdSet = Set.copyOf(removedIds);
        instanceIds.values().forEach(idsByServer -> idsByServer.values().removeAll(removedIdSet));
        instanceIds.values().removeIf(Map::isEmpty);
    }

    void removeOwners() {
        owners.clear();
    }
}
