package dev.custody.group;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.custody.custody.Demotion;
import dev.custody.custody.PeerRecord;
import dev.custody.mirror.Delta;
import dev.custody.mirror.Layout;
import dev.custody.mirror.Snapshot;
import dev.custody.model.Backup;
import dev.custody.model.GroupSpec;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The command of a log entry. The primary has checked it against all earlier entries, so applying it cannot fail, and
 * it carries every time and random value, so all replicas reach the same state.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
sealed interface GroupCommand {
    /** Applied by {@link CloneState}. */
    sealed interface CloneCommand extends GroupCommand {}

    /** Applied by {@link BackupTable}. */
    sealed interface BackupCommand extends GroupCommand {}

    /** Applied by {@link BackupCopies}. */
    sealed interface CopyCommand extends GroupCommand {}

    /** The entry's blocks are whole, even if the client's write was not aligned. */
    record WriteBlocks(int diskNumber, long sequence, long timeMillis) implements GroupCommand {}

    record ReplaceWriter(int diskNumber, long sessionId) implements GroupCommand {}

    /** Fences the disks' earlier owners. A null {@code owner} leaves the disks to externally managed servers. */
    record AssignDisks(List<Integer> diskNumbers, DiskOwners.@Nullable Owner owner) implements GroupCommand {}

    /** Also creates a deleted group again. */
    record Create(GroupSpec spec, long epoch, UUID takeoverId, long timeMillis) implements GroupCommand {}

    record CreateClone(RequestTable.Entry request, CloneOrigin origin, UUID takeoverId) implements GroupCommand {}

    /** Writes the entry's blocks, which are copied from the clone's origin. */
    record FillGap(long timeMillis) implements GroupCommand {}

    record RecordCopiedAddress(long address) implements CloneCommand {}

    record DetachOrigin() implements CloneCommand {}

    /** The former origin has released its backup. */
    record ForgetOrigin(String requestId) implements CloneCommand {}

    /** Pins the source of a clone: a backup or, for a drill, the newest snapshot. */
    record BeginClone(RequestTable.Entry request, BackupTable.Clone order, String region) implements GroupCommand {}

    record RecordCloneCreation(RequestTable.Entry request) implements BackupCommand {}

    record EndClone(String requestId) implements BackupCommand {}

    /** Erases the disks with the entry's blocks and releases custody, so that the peer follows as after any release. */
    record DeleteGroup(RequestTable.Entry request, UUID finalSnapshotId) implements GroupCommand {}

    /** The request's result has the new epoch, and the ID of the backup that keeps the replaced state. */
    record RestoreInPlace(RequestTable.Entry request, String backupId, UUID takeoverId, String region)
            implements GroupCommand {}

    record BeginOutgoingCopy(RequestTable.Entry request, BackupCopies.Outgoing copy) implements CopyCommand {}

    record RebaseOutgoingCopy(BackupCopies.Outgoing copy) implements CopyCommand {}

    record EndOutgoingCopy(RequestTable.Entry request) implements CopyCommand {}

    /** Replaces any other incoming copy. */
    record BeginIncomingCopy(UUID copyId, long baseLayerId, Backup label, Layout layout, long timeMillis)
            implements CopyCommand {}

    record StageCopyChunk(long endAddress, long timeMillis) implements CopyCommand {}

    record DiscardIncomingCopy() implements CopyCommand {}

    record SetPaused(RequestTable.Entry request, boolean paused) implements GroupCommand {}

    record SetHold(RequestTable.Entry request, String backupId, boolean held) implements BackupCommand {}

    record DeleteBackup(RequestTable.Entry request, String backupId) implements BackupCommand {}

    record ChangeSpec(GroupSpec spec, long timeMillis) implements GroupCommand {}

    record TakeOver(RequestTable.Entry request, UUID takeoverId) implements GroupCommand {}

    record Release(RequestTable.Entry request, UUID finalSnapshotId) implements GroupCommand {}

    /** The point of no return of a resync. */
    record BeginStandDown(RequestTable.Entry request, Demotion demotion) implements GroupCommand {}

    /** Fences writes, labels everything after the fork as the backup, and makes the region standby at the fork. */
    record Seal(RequestTable.Entry request, String region) implements GroupCommand {}

    /** Records a refused or aborted attempt, so that a delayed copy of it cannot act later. */
    record CloseAttempt(RequestTable.Entry request) implements GroupCommand {}

    record ObservePeer(PeerRecord peer, long timeMillis) implements GroupCommand {}

    /** The standby holds every write that its peer acknowledged before {@code timeMillis}. */
    record RecordCompleteness(long timeMillis) implements GroupCommand {}

    record ArmTakeover(boolean armed) implements GroupCommand {}

    record SetResyncPriority(String requestId, int priority, int version) implements GroupCommand {}

    record SetEnforcement(boolean enforcing) implements GroupCommand {}

    record TakeSnapshot(UUID snapshotId, long timeMillis) implements GroupCommand {}

    /** Stages the entry's blocks and, with {@code completed}, commits the delta. */
    record StageChunk(
            Delta delta,
            long endAddress,
            long dataBytes,
            @Nullable Snapshot completed) implements GroupCommand {}

    /** The audit trail durably holds the group's changes up to {@code logIndex}. */
    record ConfirmAudit(long logIndex) implements GroupCommand {}

    record PinSnapshot(UUID snapshotId) implements GroupCommand {}

    record UnpinSnapshot(UUID snapshotId) implements GroupCommand {}

    record RecordComparison(String backupId, long divergedBytes, long differingBytes) implements BackupCommand {}
}
