package dev.custody.storage;

import dev.custody.model.NodeId;
import dev.custody.model.Wire;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/** The sizes that the state machines of a shard's replicas report, against their common limit. They are all on the heap. */
public final class StateBudget {
    public record Usage(@Wire(1) long totalBytes, @Wire(2) long limitBytes) {
        public boolean hasRoom(long addedBytes) {
            return totalBytes + addedBytes <= limitBytes;
        }
    }

    private final long limitBytes;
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

    /** Lists the local usage, and those that {@code members} last reported. */
    public List<Usage> listUsages(List<NodeId> members) {
        Stream<Usage> remoteUsages = members.stream().map(member -> usagesByNodeName.get(member.name()));
        return Stream.concat(Stream.of(getLocalUsage()), remoteUsages.filter(Objects::nonNull))
                .toList();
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
