package dev.custody.group.state;

import static java.util.Objects.requireNonNull;

import dev.custody.group.rpc.Attachment;
import dev.custody.model.HandoverStatus;
import dev.custody.model.HandoverStatus.Phase;
import dev.custody.model.Stored;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One move of a server's right to write.
 *
 * @param logIndex that of the declaration
 * @param targets the admitted connections, by disk number
 * @param guard that of a pending external handover, or of one that has expired without fencing its target; null if it was declared below feature level 2
 */
public record Handover(
        @Stored("logIndex") long logIndex,
        @Stored("serverName") String serverName,
        @Stored("status") HandoverStatus status,
        @Stored("diskNumbers") List<Integer> diskNumbers,
        @Stored("instances") @Nullable Instances instances,
        @Stored("targets") Map<Integer, Target> targets,
        @Stored("guard") @Nullable TargetGuard guard) {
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
            @Stored("logIndex") long logIndex) {
        public boolean isOtherInstance(Attachment attachment) {
            return instanceNumber != null
                    && (attachment.server() == null
                            || !instanceNumber.equals(attachment.server().instanceNumber()));
        }
    }

    /**
     * Keeps a target with a higher instance number from writing on outdated content.
     *
     * @param instanceNumber the declared one, or else the highest that has been admitted. A cancellation fences it
     * @param reads those of an undeclared instance. It may be a cold start, which caches what it reads
     * @param wasAdmitted whether that instance has attached, so that a migration may be in progress
     * @param qcow2DiskNumbers the disks whose reads are not recorded, because a migration's target reads their metadata too
     * @param addedDiskNumbers the disks that the server has gained since the declaration, which the guest may not have
     */
    public record TargetGuard(
            @Stored("instanceNumber") @Nullable Long instanceNumber,
            @Stored("isDeclared") boolean isDeclared,
            @Stored("reads") List<TargetRead> reads,
            @Stored("wasAdmitted") boolean wasAdmitted,
            @Stored("qcow2DiskNumbers") List<Integer> qcow2DiskNumbers,
            @Stored("addedDiskNumbers") List<Integer> addedDiskNumbers) {
        public static TargetGuard create(@Nullable Long declaredNumber) {
            return new TargetGuard(declaredNumber, declaredNumber != null, List.of(), false, List.of(), List.of());
        }

        private TargetGuard addInstance(@Nullable Long number) {
            return number == null || (instanceNumber != null && instanceNumber > number)
                    ? this
                    : new TargetGuard(number, isDeclared, reads, true, qcow2DiskNumbers, addedDiskNumbers);
        }
    }

    /** A range of bytes. */
    public record TargetRead(
            @Stored("diskNumber") int diskNumber,
            @Stored("offset") long offset,
            @Stored("length") long length) {
        public boolean overlapsRange(int otherDiskNumber, long otherOffset, long otherLength) {
            return diskNumber == otherDiskNumber && offset < otherOffset + otherLength && otherOffset < offset + length;
        }
    }

    public boolean hasPhase(Phase phase) {
        return status.phase() == phase;
    }

    public boolean hasTarget(int diskNumber, @Nullable Long connectionId) {
        Target target = targets.get(diskNumber);
        return target != null && connectionId != null && target.connectionId() == connectionId;
    }

    /** Lists the disks to which the target must be attached before a command can complete the handover. */
    public List<Integer> listRequiredDiskNumbers() {
        return diskNumbers.stream()
                .filter(number -> guard == null || !guard.addedDiskNumbers().contains(number))
                .toList();
    }

    /** Returns the guard's instance number, or null if the source has it too, and so owns one of the disks with it. */
    public @Nullable Long findExclusiveTargetNumber(DiskOwners owners) {
        Long number = guard == null ? null : guard.instanceNumber();
        return number == null || diskNumbers.stream().anyMatch(diskNumber -> owners.isOwner(diskNumber, number))
                ? null
                : number;
    }

    Handover addTarget(int diskNumber, Target target) {
        Map<Integer, Target> newTargets = new TreeMap<>(targets);
        newTargets.put(diskNumber, target);
        return new Handover(
                logIndex,
                serverName,
                status,
                diskNumbers,
                instances,
                newTargets,
                guard == null ? null : guard.addInstance(target.instanceNumber()));
    }

    Handover removeTarget(int diskNumber) {
        Map<Integer, Target> newTargets = new TreeMap<>(targets);
        newTargets.remove(diskNumber);
        return new Handover(logIndex, serverName, status, diskNumbers, instances, newTargets, guard);
    }

    Handover addRead(TargetRead read) {
        TargetGuard oldGuard = requireNonNull(guard);
        List<TargetRead> reads =
                Stream.concat(oldGuard.reads().stream(), Stream.of(read)).toList();
        var newGuard = new TargetGuard(
                oldGuard.instanceNumber(),
                oldGuard.isDeclared(),
                reads,
                oldGuard.wasAdmitted(),
                oldGuard.qcow2DiskNumbers(),
                oldGuard.addedDiskNumbers());
        return new Handover(logIndex, serverName, status, diskNumbers, instances, targets, newGuard);
    }

    Handover addQcow2Disk(int diskNumber) {
        TargetGuard oldGuard = requireNonNull(guard);
        var newGuard = new TargetGuard(
                oldGuard.instanceNumber(),
                oldGuard.isDeclared(),
                oldGuard.reads().stream()
                        .filter(read -> read.diskNumber() != diskNumber)
                        .toList(),
                oldGuard.wasAdmitted(),
                Stream.concat(oldGuard.qcow2DiskNumbers().stream(), Stream.of(diskNumber))
                        .toList(),
                oldGuard.addedDiskNumbers());
        return new Handover(logIndex, serverName, status, diskNumbers, instances, targets, newGuard);
    }

    /** {@code serverDiskNumbers} must include {@link #diskNumbers}. */
    Handover extendToDisks(List<Integer> serverDiskNumbers) {
        TargetGuard oldGuard = requireNonNull(guard);
        List<Integer> requiredNumbers = listRequiredDiskNumbers();
        var newGuard = new TargetGuard(
                oldGuard.instanceNumber(),
                oldGuard.isDeclared(),
                oldGuard.reads(),
                oldGuard.wasAdmitted(),
                oldGuard.qcow2DiskNumbers(),
                serverDiskNumbers.stream()
                        .filter(number -> !requiredNumbers.contains(number))
                        .toList());
        return new Handover(logIndex, serverName, status, serverDiskNumbers, instances, targets, newGuard);
    }

    /** Keeps the guard, so that a later cancellation still fences the target's number. */
    Handover endWithoutFence(String reason) {
        return new Handover(
                logIndex,
                serverName,
                status.withPhase(Phase.CANCELLED, reason),
                diskNumbers,
                instances,
                Map.of(),
                guard);
    }

    Handover endWithPhase(Phase phase, String reason) {
        return new Handover(
                logIndex, serverName, status.withPhase(phase, reason), List.of(), instances, Map.of(), null);
    }
}
