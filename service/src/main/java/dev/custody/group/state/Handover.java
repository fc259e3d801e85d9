package dev.custody.group.state;

import dev.custody.model.HandoverStatus;
import dev.custody.model.HandoverStatus.Phase;
import dev.custody.model.Stored;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One move of a server's right to write.
 *
 * @param logIndex that of the declaration
 * @param targets the admitted connections, by disk number
 */
public record Handover(
        @Stored("logIndex") long logIndex,
        @Stored("serverName") String serverName,
        @Stored("status") HandoverStatus status,
        @Stored("diskNumbers") List<Integer> diskNumbers,
        @Stored("instances") @Nullable Instances instances,
        @Stored("targets") Map<Integer, Target> targets) {
    /**
     * The two instances of a managed server's live migration, and the recovery term in which the source owns its disks. A restart
     * names the running instance twice, because that may still have to resume from the previous migration.
     */
    public record Instances(
            @Stored("source") DiskOwners.Owner source,
            @Stored("target") DiskOwners.Owner target,
            @Stored("recoveryTerm") long recoveryTerm) {}

    /** A connection that counts as attached at {@code logIndex}. {@code instanceNumber} is that of its export name. */
    public record Target(
            @Stored("connectionId") long connectionId,
            @Stored("instanceNumber") @Nullable Long instanceNumber,
            @Stored("logIndex") long logIndex) {}

    public boolean hasPhase(Phase phase) {
        return status.phase() == phase;
    }

    public boolean hasTarget(int diskNumber, @Nullable Long connectionId) {
        Target target = targets.get(diskNumber);
        return target != null && connectionId != null && target.connectionId() == connectionId;
    }

    Handover addTarget(int diskNumber, Target target) {
        Map<Integer, Target> newTargets = new TreeMap<>(targets);
        newTargets.put(diskNumber, target);
        return new Handover(logIndex, serverName, status, diskNumbers, instances, newTargets);
    }

    Handover endWithPhase(Phase phase, String reason) {
        return new Handover(logIndex, serverName, status.withPhase(phase, reason), List.of(), instances, Map.of());
    }
}
