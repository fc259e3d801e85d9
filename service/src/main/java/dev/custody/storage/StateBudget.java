package dev.custody.storage;

import dev.custody.model.NodeId;
import dev.custody.model.Wire;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sizes that the state machines of a shard's replicas report, against their common limit. They are all on the heap. */
public final class StateBudget {
    public record Usage(@Wire(1) long totalBytes, @Wire(2) long limitBytes) {
        public boolean hasRoom(long addedBytes) {
            return totalBytes + addedBytes <= limitBytes;
        }
    }

    /** Outlasts the interval of an idle group's reports. A peer that is lost must not limit this region. */
    private static final long PEER_USAGE_TIMEOUT_MILLIS = 45_000;

    private record PeerUsage(Usage usage, long expiryMillis) {}

    private final long limitBytes;
    private final Map<UUID, PeerUsage> peerUsagesByGroupId = new HashMap<>();
    private final Map<String, Usage> usagesByNodeName = new HashMap<>();
    private final Map<UUID, Long> bytesByGroupId = new HashMap<>();
    private long totalBytes;

    public StateBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public Usage getLocalUsage() {
        return new Usage(totalBytes, limitBytes);
    }

    /** Records what the same shard of another node has reported. */
    public void recordRemoteUsage(String nodeName, Usage usage) {
        usagesByNodeName.put(nodeName, usage);
    }

    public @Nullable Usage findRemoteUsage(String nodeName) {
        return usagesByNodeName.get(nodeName);
    }

    /** Lists the local usage, and those that {@code members} last reported. */
    public List<Usage> listUsages(List<NodeId> members) {
        Stream<Usage> remoteUsages = members.stream().map(member -> usagesByNodeName.get(member.name()));
        return Stream.concat(Stream.of(getLocalUsage()), remoteUsages.filter(Objects::nonNull))
                .toList();
    }

    /** Records the fullest shard among the group's replicas in the peer region; null if all have ample room. */
    public void recordPeerUsage(UUID groupId, @Nullable Usage usage, long nowMillis) {
        if (usage == null) {
            peerUsagesByGroupId.remove(groupId);
        } else {
            peerUsagesByGroupId.put(groupId, new PeerUsage(usage, nowMillis + PEER_USAGE_TIMEOUT_MILLIS));
        }
    }

    /** Lists those of all groups, because a new group's standby can be placed on the same nodes. */
    public List<Usage> listPeerUsages(long nowMillis) {
        peerUsagesByGroupId.values().removeIf(peer -> peer.expiryMillis() <= nowMillis);
        return peerUsagesByGroupId.values().stream().map(PeerUsage::usage).toList();
    }

    public int countGroups() {
        return bytesByGroupId.size();
    }

    public void recordSize(UUID groupId, long byteCount) {
        removeGroup(groupId);
        bytesByGroupId.put(groupId, byteCount);
        totalBytes += byteCount;
    }

    public void removeGroup(UUID groupId) {
        totalBytes -= Objects.requireNonNullElse(bytesByGroupId.remove(groupId), 0L);
    }
}
