package dev.custody.control;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.StoredCopy;
import dev.custody.replication.WaitingCopy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An index of what the nodes report about their copies. */
final class CopyTable {
    private final Map<String, Map<UUID, StoredCopy>> copiesByNode = new HashMap<>();
    private final Set<NodeId> runningBoots = new HashSet<>();
    private final Map<UUID, Long> bytesByGroup = new HashMap<>();
    private final Map<UUID, Long> writeRateByGroup = new HashMap<>();
    private final Map<UUID, Set<String>> waitingNodesByGroup = new HashMap<>();

    /** {@code waitingCopies} are the reports of the groups' primaries. */
    CopyTable(List<Placement> placements, List<StorageReport> reports, List<WaitingCopy> waitingCopies) {
        for (StorageReport report : reports) {
            Map<UUID, StoredCopy> copies = new HashMap<>();
            report.copies().forEach(copy -> copies.put(copy.groupId(), copy));
            copiesByNode.put(report.node().name(), copies);
            runningBoots.add(report.node());
        }
        for (Placement placement : placements) {
            for (NodeId member : placement.inSync()) {
                StoredCopy copy = findCopy(placement, member.name());
                if (copy != null) {
                    bytesByGroup.merge(copy.groupId(), copy.byteCount(), Math::max);
                    writeRateByGroup.merge(copy.groupId(), copy.writeRate(), Math::max);
                }
            }
        }
        for (WaitingCopy copy : waitingCopies) {
            bytesByGroup.merge(copy.groupId(), copy.copyBytes(), Math::max);
            waitingNodesByGroup
                    .computeIfAbsent(copy.groupId(), _ -> new HashSet<>())
                    .add(copy.nodeName());
        }
    }

    boolean hasReported(String nodeName) {
        return copiesByNode.containsKey(nodeName);
    }

    int countCopies(String nodeName) {
        return copiesByNode.getOrDefault(nodeName, Map.of()).size();
    }

    long sumStoredBytes(String nodeName) {
        return copiesByNode.getOrDefault(nodeName, Map.of()).values().stream()
                .mapToLong(StoredCopy::byteCount)
                .sum();
    }

    boolean isRunning(NodeId boot) {
        return runningBoots.contains(boot);
    }

    boolean isSizeKnown(Placement placement) {
        return bytesByGroup.containsKey(placement.groupId());
    }

    /** Returns the largest size that an in-sync member reports, or 0. */
    long getGroupBytes(Placement placement) {
        return bytesByGroup.getOrDefault(placement.groupId(), 0L);
    }

    long getWriteRate(Placement placement) {
        return writeRateByGroup.getOrDefault(placement.groupId(), 0L);
    }

    /** Returns the space that the node still needs. It catches up, or discards its outdated copy if an image needs that space. */
    long computeMissingBytes(Placement placement, String nodeName) {
        StoredCopy copy = findCopy(placement, nodeName);
        return Math.max(0, getGroupBytes(placement) - (copy == null ? 0 : copy.byteCount()));
    }

    boolean hasCompleteCopy(Placement placement, String nodeName) {
        StoredCopy copy = findCopy(placement, nodeName);
        return copy != null && copy.complete();
    }

    /** Returns whether the node's copy waits for space. A report can be older than the node's admission. */
    boolean isWaiting(Placement placement, String nodeName) {
        return waitingNodesByGroup.getOrDefault(placement.groupId(), Set.of()).contains(nodeName)
                && placement.inSync().stream()
                        .filter(member -> member.name().equals(nodeName))
                        .noneMatch(member -> member.namesBoot() && (isRunning(member) || !hasReported(nodeName)));
    }

    private @Nullable StoredCopy findCopy(Placement placement, String nodeName) {
        return copiesByNode.getOrDefault(nodeName, Map.of()).get(placement.groupId());
    }
}
