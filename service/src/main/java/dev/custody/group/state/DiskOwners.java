package dev.custody.group.state;

import dev.custody.group.rpc.Attachment;
import dev.custody.model.Stored;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The server instance that owns each disk, which fences every other writer from it. The table is emptied
 * whenever the region becomes active anew, because the epoch then fences all earlier instances. The instances that may
 * be running, with or without disks, stay listed until their hosts report otherwise.
 */
public final class DiskOwners {
    /** No instance has this ID, so a host stops the instance whose disks it owns. */
    private static final UUID FENCED_INSTANCE_ID = new UUID(0, 0);

    private static final Attachment.ServerIdentity NO_INSTANCE = new Attachment.ServerIdentity(null, null);

    /** One start of a managed server, on the node {@code host}. */
    public record Owner(
            @Stored("instanceId") UUID instanceId,
            @Stored("host") String host) {}

    @Stored("owners")
    private final Map<Integer, Owner> owners = new TreeMap<>();

    /** By disk number, the number of the external instance that owns the disk. */
    @Stored("instanceNumbers")
    private final Map<Integer, Long> instanceNumbers = new TreeMap<>();

    /** Outlasts an entry of {@link #instanceNumbers}, so that an instance which a managed server has replaced stays fenced. */
    @Stored("highestInstanceNumbers")
    private final Map<Integer, Long> highestInstanceNumbers = new TreeMap<>();

    /** By host and then by server name. */
    @Stored("instanceIds")
    private final Map<String, Map<String, UUID>> instanceIds = new TreeMap<>();

    /** By disk number, the placement's recovery term when the disk got its owner. It is absent if that was 0. */
    @Stored("recoveryTerms")
    private final Map<Integer, Long> recoveryTerms = new TreeMap<>();

    /** The servers that a stop of the group has killed, until an instance starts again. */
    @Stored("killedServers")
    private final Set<String> killedServers = new TreeSet<>();

    @Stored("logIndex")
    private long logIndex;

    /** Returns the index of the last entry that assigned a disk or removed an instance. */
    public long getLogIndex() {
        return logIndex;
    }

    public boolean isEmpty() {
        return owners.isEmpty() && instanceIds.isEmpty() && killedServers.isEmpty();
    }

    public List<String> listKilledServers() {
        return List.copyOf(killedServers);
    }

    /** Returns the IDs of the instances that may be running, by host and then by server name. */
    public Map<String, Map<String, UUID>> copyInstanceIds() {
        Map<String, Map<String, UUID>> copy = new TreeMap<>();
        instanceIds.forEach((host, idsByServer) -> copy.put(host, new TreeMap<>(idsByServer)));
        return copy;
    }

    public Map<String, Owner> mapOwnersByName(List<String> diskNames, long recoveryTerm) {
        Map<String, Owner> ownersByName = new TreeMap<>();
        owners.keySet()
                .forEach(diskNumber -> ownersByName.put(
                        diskNames.get(diskNumber), Objects.requireNonNull(findOwner(diskNumber, recoveryTerm))));
        return ownersByName;
    }

    /** An export name without an instance may write only a disk without an owner. */
    public boolean isFenced(Attachment attachment) {
        Attachment.ServerIdentity server = Objects.requireNonNullElse(attachment.server(), NO_INSTANCE);
        if (FENCED_INSTANCE_ID.equals(server.instanceId())) {
            return true;
        }
        Owner owner = findOwner(attachment.diskNumber(), attachment.recoveryTerm());
        if (owner != null) {
            return !owner.instanceId().equals(server.instanceId());
        }
        return server.instanceId() != null
                || !Objects.equals(server.instanceNumber(), instanceNumbers.get(attachment.diskNumber()));
    }

    /** Returns whether the external instance {@code instanceNumber} supersedes the disk's owner, or the disk has none. */
    public boolean canClaimDisk(int diskNumber, long instanceNumber) {
        return !owners.containsKey(diskNumber) && instanceNumber > highestInstanceNumbers.getOrDefault(diskNumber, -1L);
    }

    /** Returns whether the external instance {@code instanceNumber} owns the disk, or can claim it. */
    public boolean acceptsInstance(int diskNumber, long instanceNumber) {
        return canClaimDisk(diskNumber, instanceNumber) || isOwner(diskNumber, instanceNumber);
    }

    boolean isOwner(int diskNumber, long instanceNumber) {
        return Objects.equals(instanceNumbers.get(diskNumber), instanceNumber);
    }

    /** An instance from before a recovery may have cached writes that the disk has lost, so it no longer owns the disk. */
    private @Nullable Owner findOwner(int diskNumber, long recoveryTerm) {
        Owner owner = owners.get(diskNumber);
        return owner != null && recoveryTerms.getOrDefault(diskNumber, 0L) < recoveryTerm
                ? new Owner(FENCED_INSTANCE_ID, owner.host())
                : owner;
    }

    void apply(long index, GroupCommand.AssignDisks command) {
        logIndex = index;
        if (command.owner() != null) {
            command.diskNumbers().forEach(instanceNumbers::remove);
        }
        command.diskNumbers().forEach(diskNumber -> owners.compute(diskNumber, (_, _) -> command.owner()));
        if (command.recoveryTerm() != 0) {
            command.diskNumbers().forEach(diskNumber -> recoveryTerms.put(diskNumber, command.recoveryTerm()));
        }
        Owner owner = command.owner();
        if (owner != null && command.serverName() != null) {
            killedServers.clear();
            instanceIds
                    .computeIfAbsent(owner.host(), _ -> new TreeMap<>())
                    .put(command.serverName(), owner.instanceId());
        }
    }

    /** A new recovery term changes the result of {@link #mapOwnersByName}. */
    void recordRecovery(long index) {
        logIndex = index;
    }

    /** A handover can keep the owner's number, which is then below that of a cancelled handover's target. */
    void claimDisk(GroupCommand.ClaimDisk claim) {
        instanceNumbers.put(claim.diskNumber(), claim.instanceNumber());
        fenceInstanceNumber(claim.diskNumber(), claim.instanceNumber());
    }

    /** No number up to {@code instanceNumber} can claim the disk from now on. Its owner keeps it. */
    void fenceInstanceNumber(int diskNumber, long instanceNumber) {
        highestInstanceNumbers.merge(diskNumber, instanceNumber, Math::max);
    }

    void removeInstances(long index, GroupCommand.RemoveInstances command) {
        logIndex = index;
        killedServers.addAll(command.killedServers());
        Set<UUID> removedIdSet = Set.copyOf(command.instanceIds());
        instanceIds.values().forEach(idsByServer -> idsByServer.values().removeAll(removedIdSet));
        instanceIds.values().removeIf(Map::isEmpty);
    }

    void recordKills(List<ServerStops.Stop> kills) {
        kills.stream()
                .filter(kill -> !kill.requestIds().isEmpty())
                .forEach(kill -> killedServers.add(kill.serverName()));
    }

    /** The highest instance number stays, so that the removed disk's last instance cannot claim a later disk. */
    void removeOwner(long index, int diskNumber) {
        logIndex = index;
        owners.remove(diskNumber);
        instanceNumbers.remove(diskNumber);
    }

    void removeOwners() {
        owners.clear();
        instanceNumbers.clear();
        highestInstanceNumbers.clear();
        killedServers.clear();
    }
}
