package dev.custody.group.state;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.custody.custody.Demotion;
import dev.custody.custody.PeerRecord;
import dev.custody.custody.WitnessTerms;
import dev.custody.mirror.DeletionNotice;
import dev.custody.mirror.Delta;
import dev.custody.mirror.Layout;
import dev.custody.mirror.PeerWriter;
import dev.custody.mirror.Snapshot;
import dev.custody.model.AuditEvent;
import dev.custody.model.Backup;
import dev.custody.model.GroupSpec;
import dev.custody.model.HandoverStatus;
import dev.custody.model.HoldRecord;
import dev.custody.model.LostRange;
import dev.custody.model.RecoveryTimeline;
import dev.custody.model.RpoHistory;
import dev.custody.model.ServerSpec;
import dev.custody.model.Stored;
import dev.custody.model.SuspensionReason;
import dev.custody.storage.AddressRange;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The command of a log entry. The primary has checked it against all earlier entries, so applying it cannot fail, and
 * it carries every time and random value, so all replicas reach the same state.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface GroupCommand {
    /** Applied by {@link CloneState}. */
    sealed interface CloneCommand extends GroupCommand {}

    /** Applied by {@link BackupTable}. */
    sealed interface BackupCommand extends GroupCommand {}

    /** Applied by {@link BackupCopies}. */
    sealed interface CopyCommand extends GroupCommand {}

    /** Applied by {@link PeerBranch}. */
    sealed interface BranchCommand extends GroupCommand {}

    /** One or more writes of a session, up to {@code sequence}. The blocks are whole, even if a write was not aligned. */
    @Stored("WriteBlocks")
    record WriteBlocks(
            @Stored("diskNumber") int diskNumber,
            @Stored("sequence") long sequence,
            @Stored("timeMillis") long timeMillis)
            implements GroupCommand {}

    /** {@code isTracked} is false in the entries of releases that kept no {@link UnguardedWriters}. */
    @Stored("ReplaceWriter")
    record ReplaceWriter(
            @Stored("diskNumber") int diskNumber,
            @Stored("sessionId") long sessionId,
            @Stored("gatewayId") long gatewayId,
            @Stored("isTracked") boolean isTracked)
            implements GroupCommand {}

    /**
     * Fences the disks' earlier owners. A null {@code owner} leaves the disks to externally managed servers.
     *
     * @param serverName that of {@code owner}, which may now start; null in entries of releases up to 0.2.0
     */
    @Stored("AssignDisks")
    record AssignDisks(
            @Stored("diskNumbers") List<Integer> diskNumbers,
            @Stored("owner") DiskOwners.@Nullable Owner owner,
            @Stored("serverName") @Nullable String serverName,
            @Stored("recoveryTerm") long recoveryTerm)
            implements GroupCommand {}

    /** A change of {@link UnguardedWriters}. */
    sealed interface UnguardedWriterCommand extends GroupCommand {}

    /** {@code areEarlierWritersStale} is {@link GroupState#mayHaveUnmarkedWriters}, and null in the entries of 0.3.0. */
    @Stored("AddUnguardedWriter")
    record AddUnguardedWriter(
            @Stored("connectionId") long connectionId,
            @Stored("description") String description,
            @Stored("areEarlierWritersStale") @Nullable Boolean areEarlierWritersStale)
            implements UnguardedWriterCommand {}

    @Stored("RemoveUnguardedWriter")
    record RemoveUnguardedWriter(@Stored("connectionId") long connectionId) implements UnguardedWriterCommand {}

    /** Precedes an entry that replaces the disks' content, if any client is listed. */
    @Stored("MarkWritersStale")
    record MarkWritersStale() implements UnguardedWriterCommand {}

    /** Names the clients of {@code GROUP/DISK} that the peer lists, or is null if it has none. From feature level 2 on. */
    @Stored("RecordPeerClients")
    record RecordPeerClients(
            @Stored("description") @Nullable String description) implements UnguardedWriterCommand {}

    /** The client has closed the connection without DISC. From feature level 2 on. */
    @Stored("RecordAbortedWriter")
    record RecordAbortedWriter(
            @Stored("connectionId") long connectionId,
            @Stored("timeMillis") long timeMillis) implements UnguardedWriterCommand {}

    /** A later connection of those clients' host has written their disk, and sent DISC. From feature level 2 on. */
    @Stored("RecordSupersededWriters")
    record RecordSupersededWriters(@Stored("connectionIds") List<Long> connectionIds)
            implements UnguardedWriterCommand {}

    /** The peer has found that this region lost log entries, which may have listed clients. */
    @Stored("RecordLostWriters")
    record RecordLostWriters() implements UnguardedWriterCommand {}

    /** The disks may have lost acknowledged writes before {@code term}. A region recovery can make the placement forget that. */
    @Stored("RecordLossyRecovery")
    record RecordLossyRecovery(@Stored("term") long term) implements UnguardedWriterCommand {}

    /**
     * An operator has confirmed that the clients have stopped, except those of {@code keptConnectionIds}, which are not stale.
     *
     * @param request null if that was the {@code --force} of another command
     * @param keptConnectionIds null in the entries of 0.3.0
     * @param recoveryTerm that of the latest recovery with data loss
     */
    @Stored("ClearUnguardedWriters")
    record ClearUnguardedWriters(
            @Stored("request") RequestTable.@Nullable Entry request,
            @Stored("keptConnectionIds") @Nullable List<Long> keptConnectionIds,
            @Stored("recoveryTerm") long recoveryTerm)
            implements UnguardedWriterCommand {}

    /** A change of {@link ExternalClients}, from feature level 2 on. */
    sealed interface ExternalClientCommand extends GroupCommand {}

    /** An unmanaged client has attached to the disk with {@code @EPOCH}, and can write. */
    @Stored("RecordEpochClient")
    record RecordEpochClient(@Stored("diskNumber") int diskNumber) implements ExternalClientCommand {}

    /** Precedes the first write of a connection. {@code identity} is null if the connection has none. */
    @Stored("RecordDiskWriter")
    record RecordDiskWriter(
            @Stored("diskNumber") int diskNumber,
            @Stored("connectionId") long connectionId,
            @Stored("identity") @Nullable String identity,
            @Stored("timeMillis") long timeMillis,
            @Stored("hasEpoch") boolean hasEpoch)
            implements ExternalClientCommand {}

    /** A second server has the identity of the disk's writer. {@code connectionId} is that of the second one. */
    @Stored("RecordRivalWriter")
    record RecordRivalWriter(
            @Stored("diskNumber") int diskNumber,
            @Stored("connectionId") long connectionId,
            @Stored("identity") String identity,
            @Stored("timeMillis") long timeMillis)
            implements ExternalClientCommand {}

    @Stored("RemoveDiskWriter")
    record RemoveDiskWriter(@Stored("connectionId") long connectionId) implements ExternalClientCommand {}

    /** All replicas have restarted, and the group has resumed in {@code term}. From feature level 2 on. */
    @Stored("RecordResumption")
    record RecordResumption(
            @Stored("term") long term,
            @Stored("needsConfirmation") boolean needsConfirmation) implements ExternalClientCommand {}

    @Stored("RecordPeerHosts")
    record RecordPeerHosts(@Stored("hosts") PeerHosts hosts) implements ExternalClientCommand {}

    @Stored("RecordPeerWriters")
    record RecordPeerWriters(@Stored("writers") List<PeerWriter> writers) implements ExternalClientCommand {}

    @Stored("ClearFencedClients")
    record ClearFencedClients() implements ExternalClientCommand {}

    /** Makes an external server's instance the disk's owner, which fences every other writer. */
    @Stored("ClaimDisk")
    record ClaimDisk(
            @Stored("diskNumber") int diskNumber,
            @Stored("instanceNumber") long instanceNumber) implements GroupCommand {}

    /** A change of {@link Handovers}. */
    sealed interface HandoverCommand extends GroupCommand {}

    /** A restart completes at once, and has no {@code diskNumbers}, because its source must be able to flush. */
    @Stored("DeclareHandover")
    record DeclareHandover(
            @Stored("serverName") String serverName,
            @Stored("status") HandoverStatus status,
            @Stored("diskNumbers") List<Integer> diskNumbers,
            @Stored("instances") Handover.@Nullable Instances instances,
            @Stored("guard") Handover.@Nullable TargetGuard guard)
            implements HandoverCommand {}

    @Stored("AdmitHandoverTarget")
    record AdmitHandoverTarget(
            @Stored("diskNumber") int diskNumber,
            @Stored("connectionId") long connectionId,
            @Stored("instanceNumber") @Nullable Long instanceNumber)
            implements HandoverCommand {}

    /** The admitted connection has closed. From feature level 2 on. */
    @Stored("RemoveHandoverTarget")
    record RemoveHandoverTarget(@Stored("diskNumber") int diskNumber) implements HandoverCommand {}

    /** Precedes that read. From feature level 2 on. */
    @Stored("RecordTargetRead")
    record RecordTargetRead(@Stored("read") Handover.TargetRead read) implements HandoverCommand {}

    /** The handover's target has read the header of a qcow2 image. From feature level 2 on. */
    @Stored("RecordQcow2Disk")
    record RecordQcow2Disk(@Stored("diskNumber") int diskNumber) implements HandoverCommand {}

    /** Ends a handover, and lets its target's instance number claim the disks at its next attach. From feature level 2 on. */
    @Stored("ExpireHandover")
    record ExpireHandover(
            @Stored("serverName") String serverName,
            @Stored("reason") String reason) implements HandoverCommand {}

    /** Fences every connection to the server's disks except the admitted ones. {@code audit} is null below feature level 2. */
    @Stored("CompleteHandover")
    record CompleteHandover(
            @Stored("serverName") String serverName,
            @Stored("audit") @Nullable AuditedChange audit) implements HandoverCommand {
        public CompleteHandover(String serverName) {
            this(serverName, null);
        }
    }

    @Stored("CancelHandover")
    record CancelHandover(
            @Stored("serverName") String serverName,
            @Stored("reason") String reason,
            @Stored("audit") @Nullable AuditedChange audit)
            implements HandoverCommand {
        public CancelHandover(String serverName, String reason) {
            this(serverName, reason, null);
        }
    }

    /** Adds or replaces entries of {@link ServerStops}. It never replaces that of a killed instance. */
    @Stored("StopInstances")
    record StopInstances(
            @Stored("stops") Map<UUID, ServerStops.Stop> stops,
            @Stored("timeMillis") long timeMillis) implements GroupCommand {
        List<ServerStops.Stop> listKills() {
            return stops.values().stream().filter(ServerStops.Stop::isKilled).toList();
        }
    }

    /** Records that these instances have exited, or will never start. Only entries of 0.3.0 have {@code killedServers}. */
    @Stored("RemoveInstances")
    record RemoveInstances(
            @Stored("instanceIds") List<UUID> instanceIds,
            @Stored("killedServers") List<String> killedServers) implements GroupCommand {}

    /**
     * Also creates a deleted group again.
     *
     * @param clearsLastWrite false only in the entries of 0.1.0 and 0.2.0
     * @param audit null in the entries of releases up to 0.3.0
     * @param origins those of the new disks that start with the content of a backup; null without any
     */
    @Stored("Create")
    record Create(
            @Stored("spec") GroupSpec spec,
            @Stored("epoch") long epoch,
            @Stored("takeoverId") UUID takeoverId,
            @Stored("timeMillis") long timeMillis,
            @Stored("clearsLastWrite") boolean clearsLastWrite,
            @Stored("audit") @Nullable AuditedChange audit,
            @Stored("origins") @Nullable List<CloneOrigin> origins)
            implements GroupCommand {}

    /** {@code clearsLastWrite} is as in {@link Create}. */
    @Stored("CreateClone")
    record CreateClone(
            @Stored("request") RequestTable.Entry request,
            @Stored("origin") CloneOrigin origin,
            @Stored("takeoverId") UUID takeoverId,
            @Stored("clearsLastWrite") boolean clearsLastWrite)
            implements GroupCommand {}

    /** Writes the entry's blocks, which are copied from the clone's origin. */
    @Stored("FillGap")
    record FillGap(@Stored("timeMillis") long timeMillis) implements GroupCommand {}

    /** {@code dataBytes} is the origin's data between the previous address and {@code address}. */
    @Stored("RecordCopiedAddress")
    record RecordCopiedAddress(
            @Stored("address") long address,
            @Stored("dataBytes") long dataBytes) implements CloneCommand {}

    @Stored("DetachOrigin")
    record DetachOrigin() implements CloneCommand {}

    /** Like {@link DetachOrigin}, for a disk that has accepted no write until now. Feature level 2. */
    @Stored("CompleteDisk")
    record CompleteDisk(
            @Stored("diskNumber") int diskNumber,
            @Stored("timeMillis") long timeMillis) implements GroupCommand {}

    /** The former origin has released its backup. */
    @Stored("ForgetOrigin")
    record ForgetOrigin(@Stored("requestId") String requestId) implements CloneCommand {}

    /** Pins the source of a clone: a backup or, for a drill, the newest snapshot. Only a drill has a {@code timeline}. */
    @Stored("BeginClone")
    record BeginClone(
            @Stored("request") RequestTable.Entry request,
            @Stored("order") BackupTable.Clone order,
            @Stored("region") String region,
            @Stored("timeline") @Nullable RecoveryTimeline timeline)
            implements GroupCommand {}

    @Stored("RecordCloneCreation")
    record RecordCloneCreation(@Stored("request") RequestTable.Entry request) implements BackupCommand {}

    @Stored("RetainDisk")
    record RetainDisk(@Stored("order") BackupTable.Clone order) implements BackupCommand {}

    @Stored("EndClone")
    record EndClone(@Stored("requestId") String requestId) implements BackupCommand {}

    /**
     * Erases the disks with the entry's blocks and releases custody, so that the peer follows as after any release. If
     * the request's result has a backup ID, that backup keeps the final state, and {@code region} is not null.
     */
    @Stored("DeleteGroup")
    record DeleteGroup(
            @Stored("request") RequestTable.Entry request,
            @Stored("finalSnapshotId") UUID finalSnapshotId,
            @Stored("region") @Nullable String region)
            implements GroupCommand {}

    /**
     * The request's result has the new epoch, and the ID of the backup that keeps the replaced state.
     *
     * @param comparesWithRestored false if the two number their disks differently, and in the entries of the first release
     * @param keepsPolicy whether only the servers of the spec are restored; null below feature level 2
     * @param servers the backup's servers with other hosts; null if none gets another, and below feature level 2
     */
    @Stored("RestoreInPlace")
    record RestoreInPlace(
            @Stored("request") RequestTable.Entry request,
            @Stored("backupId") String backupId,
            @Stored("takeoverId") UUID takeoverId,
            @Stored("region") String region,
            @Stored("comparesWithRestored") boolean comparesWithRestored,
            @Stored("keepsEnforcement") boolean keepsEnforcement,
            @Stored("tracksDeletion") boolean tracksDeletion,
            @Stored("keepsPolicy") @Nullable Boolean keepsPolicy,
            @Stored("servers") @Nullable List<ServerSpec> servers)
            implements GroupCommand {}

    /**
     * Labels the head as a recovery point.
     *
     * @param request null unless a job has created the point
     * @param removal null unless the next entry removes disks
     * @param snapshotId if not null, the point is also the mirror's next snapshot
     * @param resumedTerm the latest term at which the log may have gone back, or 0; null below feature level 2
     */
    @Stored("CreateRecoveryPoint")
    record CreateRecoveryPoint(
            @Stored("request") RequestTable.@Nullable Entry request,
            @Stored("backupId") String backupId,
            @Stored("region") String region,
            @Stored("timeMillis") long timeMillis,
            @Stored("retentionMillis") @Nullable Long retentionMillis,
            @Stored("localOnly") boolean localOnly,
            @Stored("snapshotId") @Nullable UUID snapshotId,
            @Stored("removal") @Nullable Requester removal,
            @Stored("quiesced") @Nullable Boolean quiesced,
            @Stored("resumedTerm") @Nullable Long resumedTerm)
            implements GroupCommand {
        /** What a point's label says of the request that caused it. */
        public record Requester(
                @Stored("requestId") String requestId,
                @Stored("operator") String operator) {}

        Backup.Cause getCause() {
            if (removal != null) {
                return Backup.Cause.REMOVE_DISKS;
            }
            return request == null ? Backup.Cause.SCHEDULE : Backup.Cause.MANUAL;
        }

        Requester getRequester() {
            return request != null
                    ? new Requester(request.requestId(), request.operator())
                    : requireNonNullElse(removal, new Requester("", AuditEvent.AUTOMATIC_ACTOR));
        }
    }

    /** Queues the copy of a recovery point, against {@code baseBackupId} or, if that is null, the standby's snapshot. */
    @Stored("QueuePointCopy")
    record QueuePointCopy(
            @Stored("backupId") String backupId,
            @Stored("copyId") UUID copyId,
            @Stored("baseBackupId") @Nullable String baseBackupId)
            implements CopyCommand {}

    /** Removes scheduled points. There are too many for the audit trail. */
    @Stored("ExpirePoints")
    record ExpirePoints(@Stored("backupIds") List<String> backupIds) implements BackupCommand {}

    /**
     * Removes scheduled points for lack of space.
     *
     * @param keptIds see {@link RetentionClock.Shortage}
     * @param audit null unless the entry begins a shortage
     */
    @Stored("ThinPoints")
    record ThinPoints(
            @Stored("backupIds") List<String> backupIds,
            @Stored("keptIds") List<String> keptIds,
            @Stored("audit") @Nullable AuditedChange audit)
            implements BackupCommand {}

    @Stored("BeginOutgoingCopy")
    record BeginOutgoingCopy(
            @Stored("request") RequestTable.Entry request,
            @Stored("copy") BackupCopies.Outgoing copy) implements CopyCommand {}

    @Stored("RebaseOutgoingCopy")
    record RebaseOutgoingCopy(@Stored("copy") BackupCopies.Outgoing copy) implements CopyCommand {}

    @Stored("EndOutgoingCopy")
    record EndOutgoingCopy(@Stored("request") RequestTable.Entry request) implements CopyCommand {}

    @Stored("EndAutomaticCopy")
    record EndAutomaticCopy(@Stored("backupId") String backupId) implements CopyCommand {}

    /** Undoes a {@link QueuePointCopy}, so that another point can go first. It needs feature level 2. */
    @Stored("DeferPointCopy")
    record DeferPointCopy(@Stored("backupId") String backupId) implements CopyCommand {}

    /**
     * Replaces any other incoming copy.
     *
     * @param forkLayerId null unless this region holds the backup's fork
     * @param replacesBranch whether the backup descends from the peer branch
     * @param forkDiskNames null unless that fork has an incomplete disk, which needs feature level 2
     */
    @Stored("BeginIncomingCopy")
    record BeginIncomingCopy(
            @Stored("copyId") UUID copyId,
            @Stored("baseLayerId") long baseLayerId,
            @Stored("label") Backup label,
            @Stored("layout") Layout layout,
            @Stored("timeMillis") long timeMillis,
            @Stored("forkLayerId") @Nullable Long forkLayerId,
            @Stored("replacesBranch") boolean replacesBranch,
            @Stored("automatic") boolean automatic,
            @Stored("forkDiskNames") @Nullable List<String> forkDiskNames)
            implements CopyCommand {}

    /** {@code recordsArrival} is false only in the entries of releases before 0.3.0. Releases before 0.4.0 logged {@code held} in place of {@code holdRecord}. */
    @Stored("StageCopyChunk")
    record StageCopyChunk(
            @Stored("endAddress") long endAddress,
            @Stored("timeMillis") long timeMillis,
            @Stored("lostRanges") @Nullable List<LostRange> lostRanges,
            @Stored("held") @Nullable Boolean held,
            @Stored("recordsArrival") boolean recordsArrival,
            @Stored("holdRecord") @Nullable HoldRecord holdRecord)
            implements CopyCommand {}

    /** Releases before 0.4.0 logged this in place of {@link MergeHoldRecord}. */
    @Stored("InheritHold")
    record InheritHold(
            @Stored("backupId") String backupId,
            @Stored("held") boolean held,
            @Stored("timeMillis") long timeMillis) implements CopyCommand {}

    /** The peer has ended all its copies. */
    @Stored("ForgetArrivals")
    record ForgetArrivals() implements CopyCommand {}

    @Stored("DiscardIncomingCopy")
    record DiscardIncomingCopy() implements CopyCommand {}

    @Stored("SetPaused")
    record SetPaused(
            @Stored("request") RequestTable.Entry request,
            @Stored("paused") boolean paused) implements GroupCommand {}

    /** {@code holdRecord} is null if the change applies to this copy alone, and in the entries of releases before 0.4.0. */
    @Stored("SetHold")
    record SetHold(
            @Stored("request") RequestTable.Entry request,
            @Stored("backupId") String backupId,
            @Stored("held") boolean held,
            @Stored("allCopies") boolean allCopies,
            @Stored("holdRecord") @Nullable HoldRecord holdRecord)
            implements BackupCommand {}

    @Stored("LockBackup")
    record LockBackup(
            @Stored("request") RequestTable.Entry request,
            @Stored("backupId") String backupId,
            @Stored("holdRecord") HoldRecord holdRecord)
            implements BackupCommand {}

    /** A scheduled point stays for {@link dev.custody.model.PointSchedule#REMOVAL_DELAY}. {@code notice} is for the peer, and null below feature level 2. */
    @Stored("DeleteBackup")
    record DeleteBackup(
            @Stored("request") RequestTable.Entry request,
            @Stored("backupId") String backupId,
            @Stored("notice") @Nullable DeletionNotice notice)
            implements BackupCommand {}

    /** The peer has answered these notices. From feature level 2. */
    @Stored("EndDeletionNotices")
    record EndDeletionNotices(@Stored("backupIds") List<String> backupIds) implements BackupCommand {}

    /** The entry's blocks erase the disks that {@code spec} lacks. {@code audit} and {@code origins} are as in {@link Create}. */
    @Stored("ChangeSpec")
    record ChangeSpec(
            @Stored("spec") GroupSpec spec,
            @Stored("timeMillis") long timeMillis,
            @Stored("audit") @Nullable AuditedChange audit,
            @Stored("origins") @Nullable List<CloneOrigin> origins)
            implements GroupCommand {}

    /** An operator has applied the present spec again, which fences the changes that were decided before it. */
    @Stored("ConfirmSpec")
    record ConfirmSpec() implements GroupCommand {}

    /**
     * {@code recoveryBackupId} is null if the region has a snapshot, and in entries of releases before 0.3.0.
     * {@code keepsStrictPolicy} is false if the peer did not answer. A takeover that sets the flag suspends that policy anyway.
     * {@code timeline} is null in entries of releases before 0.4.0.
     */
    @Stored("TakeOver")
    record TakeOver(
            @Stored("request") RequestTable.Entry request,
            @Stored("takeoverId") UUID takeoverId,
            @Stored("recoveryBackupId") @Nullable String recoveryBackupId,
            @Stored("keepsEnforcement") boolean keepsStrictPolicy,
            @Stored("timeline") @Nullable RecoveryTimeline timeline)
            implements GroupCommand {}

    /** Only a failover has a {@code timeline}. */
    @Stored("Release")
    record Release(
            @Stored("request") RequestTable.Entry request,
            @Stored("finalSnapshotId") UUID finalSnapshotId,
            @Stored("timeline") @Nullable RecoveryTimeline timeline)
            implements GroupCommand {
        public Release(RequestTable.Entry request, UUID finalSnapshotId) {
            this(request, finalSnapshotId, null);
        }
    }

    /** Extends the {@link RpoHistory}. {@code mark} is null if the next primary must not continue the last segment. */
    @Stored("RecordRpo")
    record RecordRpo(
            @Stored("segments") List<RpoHistory.Segment> segments,
            @Stored("mark") @Nullable RpoMark mark) implements GroupCommand {}

    /** Adds or replaces the timeline of the present activation. */
    @Stored("RecordTimeline")
    record RecordTimeline(
            @Stored("timeline") RecoveryTimeline timeline,
            @Stored("audit") @Nullable AuditedChange audit) implements GroupCommand {}

    /** The point of no return of a resync. */
    @Stored("BeginStandDown")
    record BeginStandDown(
            @Stored("request") RequestTable.Entry request,
            @Stored("demotion") Demotion demotion,
            @Stored("expectedBytes") long expectedBytes,
            @Stored("adoptsBranch") boolean adoptsBranch)
            implements GroupCommand {}

    /**
     * Fences writes, labels everything after the fork as the backup, and makes the region standby: at the peer's branch
     * if the point of no return chose that, and otherwise at the fork.
     *
     * @param copyId if not null, the backup is queued for the peer region
     * @param keepsFork false only in the entries of releases before 0.4.0
     */
    @Stored("Seal")
    record Seal(
            @Stored("request") RequestTable.Entry request,
            @Stored("region") String region,
            @Stored("copyId") @Nullable UUID copyId,
            @Stored("tracksDeletion") boolean tracksDeletion,
            @Stored("keepsFork") boolean keepsFork)
            implements GroupCommand {}

    /** Records a refused or aborted attempt, so that a delayed copy of it cannot act later. */
    @Stored("CloseAttempt")
    record CloseAttempt(@Stored("request") RequestTable.Entry request) implements GroupCommand {}

    /** {@code isRolledBack} says that the peer has lost the state of its previous record. {@code lacksPoint} is true or null, as in the peer's report. */
    @Stored("ObservePeer")
    record ObservePeer(
            @Stored("peer") PeerRecord peer,
            @Stored("timeMillis") long timeMillis,
            @Stored("isRolledBack") boolean isRolledBack,
            @Stored("lacksPoint") @Nullable Boolean lacksPoint)
            implements GroupCommand {}

    /** The standby holds every write that its peer acknowledged before {@code timeMillis}. */
    @Stored("RecordCompleteness")
    record RecordCompleteness(@Stored("timeMillis") long timeMillis) implements GroupCommand {}

    /** Replaces the ranges that this region's deltas have carried as lost. Needs feature level 2. */
    @Stored("RecordMirroredLosses")
    record RecordMirroredLosses(@Stored("ranges") List<AddressRange> ranges) implements GroupCommand {}

    /** A current answer of the peer has listed no snapshot of this region, whose oldest was {@code snapshotId}. */
    @Stored("RuleOutFork")
    record RuleOutFork(@Stored("snapshotId") UUID snapshotId) implements GroupCommand {}

    /**
     * Tells a replica that has just joined how old the first unmirrored write of each layer is.
     *
     * @param estimatedLayerIds the layers whose ages are only lower bounds
     */
    @Stored("RecordWriteAges")
    record RecordWriteAges(
            @Stored("ageMillisByLayerId") Map<Long, Long> ageMillisByLayerId,
            @Stored("estimatedLayerIds") List<Long> estimatedLayerIds)
            implements GroupCommand {}

    @Stored("SetTakeoverDamping")
    record SetTakeoverDamping(@Stored("damping") TakeoverDamping damping) implements GroupCommand {}

    @Stored("SetWitnessTerms")
    record SetWitnessTerms(@Stored("terms") WitnessTerms terms) implements GroupCommand {}

    @Stored("ArmTakeover")
    record ArmTakeover(@Stored("armed") boolean armed) implements GroupCommand {}

    @Stored("SetResyncPriority")
    record SetResyncPriority(
            @Stored("requestId") String requestId,
            @Stored("priority") @Nullable Integer priority,
            @Stored("version") int version)
            implements GroupCommand {}

    /** A null {@code reason} ends the suspension of the RPO. */
    @Stored("SetSuspension")
    record SetSuspension(@Stored("reason") @Nullable SuspensionReason reason) implements GroupCommand {}

    /** Ends a suspension although the standby still lacks its snapshot, because the full copy is blocked. Feature level 2. */
    @Stored("EndReseedSuspension")
    record EndReseedSuspension() implements GroupCommand {}

    /** Only releases before 0.4.0 logged it. */
    @Stored("SetEnforcement")
    record SetEnforcement(@Stored("enforcing") boolean enforcing) implements GroupCommand {}

    @Stored("TakeSnapshot")
    record TakeSnapshot(
            @Stored("snapshotId") UUID snapshotId,
            @Stored("timeMillis") long timeMillis) implements GroupCommand {}

    /** Stages the entry's blocks and, with {@code completed}, commits the delta. With {@code sourceBackupId}, that backup has the whole content. */
    @Stored("StageChunk")
    record StageChunk(
            @Stored("delta") Delta delta,
            @Stored("endAddress") long endAddress,
            @Stored("dataBytes") long dataBytes,
            @Stored("completed") @Nullable Snapshot completed,
            @Stored("sourceBackupId") @Nullable String sourceBackupId)
            implements GroupCommand {}

    @Stored("OpenBranch")
    record OpenBranch(@Stored("forkSnapshotId") UUID forkSnapshotId) implements BranchCommand {}

    /** Like {@link StageChunk}, in the peer branch. */
    @Stored("StageBranchChunk")
    record StageBranchChunk(
            @Stored("delta") Delta delta,
            @Stored("endAddress") long endAddress,
            @Stored("dataBytes") long dataBytes,
            @Stored("completed") @Nullable Snapshot completed)
            implements BranchCommand {}

    @Stored("DiscardBranchStaging")
    record DiscardBranchStaging(
            @Stored("forgetsLatestDelta") boolean forgetsLatestDelta) implements BranchCommand {}

    /** Closes the branch of a resolved split, and keeps its content as a former branch. */
    @Stored("RetireBranch")
    record RetireBranch() implements BranchCommand {}

    @Stored("DiscardFormerBranch")
    record DiscardFormerBranch(@Stored("snapshotId") UUID snapshotId) implements BranchCommand {}

    @Stored("DiscardBranch")
    record DiscardBranch() implements BranchCommand {}

    /** Labels the branch's snapshot as a backup. Without an operator's {@code request}, it also closes the branch. */
    @Stored("KeepBranch")
    record KeepBranch(
            @Stored("request") RequestTable.@Nullable Entry request,
            @Stored("backupId") String backupId,
            @Stored("peerRegion") String peerRegion,
            @Stored("timeMillis") long timeMillis,
            @Stored("tracksDeletion") boolean tracksDeletion,
            @Stored("keepsFork") boolean keepsFork)
            implements BranchCommand {}

    /** The audit trail durably holds the group's changes up to {@code logIndex}. */
    @Stored("ConfirmAudit")
    record ConfirmAudit(@Stored("logIndex") long logIndex) implements GroupCommand {}

    @Stored("PinSnapshot")
    record PinSnapshot(@Stored("snapshotId") UUID snapshotId) implements GroupCommand {}

    /** Each of these nodes that applies it marks its replica as damaged. {@code requestId} is null below feature level 2. */
    @Stored("RebuildReplicas")
    record RebuildReplicas(
            @Stored("nodeNames") List<String> nodeNames,
            @Stored("requestId") @Nullable String requestId) implements GroupCommand {}

    @Stored("UnpinSnapshot")
    record UnpinSnapshot(@Stored("snapshotId") UUID snapshotId) implements GroupCommand {}

    @Stored("RecordComparison")
    record RecordComparison(
            @Stored("backupId") String backupId,
            @Stored("divergedBytes") long divergedBytes,
            @Stored("differingBytes") long differingBytes)
            implements BackupCommand {}

    /** Makes all the backup's data count as its changes. */
    @Stored("ResetComparison")
    record ResetComparison(@Stored("backupId") String backupId) implements BackupCommand {}

    /** See {@link StoredBackup#inferUnrecordedFork}. */
    @Stored("RecordFork")
    record RecordFork(
            @Stored("backupId") String backupId,
            @Stored("fork") Backup.Fork fork) implements BackupCommand {}

    @Stored("RecordLostRanges")
    record RecordLostRanges(
            @Stored("backupId") String backupId,
            @Stored("ranges") List<LostRange> ranges) implements BackupCommand {}

    @Stored("PinBackup")
    record PinBackup(@Stored("pin") BackupTable.Pin pin) implements BackupCommand {}

    @Stored("UnpinBackup")
    record UnpinBackup(@Stored("requestId") String requestId) implements BackupCommand {}

    /** {@code newHeld} is for the audit trail: null unless the merge holds, locks or releases this region's copy. */
    @Stored("MergeHoldRecord")
    record MergeHoldRecord(
            @Stored("backupId") String backupId,
            @Stored("holdRecord") HoldRecord holdRecord,
            @Stored("newHeld") @Nullable Boolean newHeld,
            @Stored("timeMillis") long timeMillis)
            implements BackupCommand {}

    /** Converts a hold that an earlier release has not passed to the peer for certain. */
    @Stored("ShareHold")
    record ShareHold(
            @Stored("backupId") String backupId,
            @Stored("holdRecord") HoldRecord holdRecord) implements BackupCommand {}

    /** The peer has merged the present records of these backups. */
    @Stored("ConfirmHoldRecords")
    record ConfirmHoldRecords(@Stored("backupIds") List<String> backupIds) implements BackupCommand {}

    @Stored("SetDeletionVote")
    record SetDeletionVote(
            @Stored("backupId") String backupId,
            @Stored("vote") BackupTable.@Nullable DeletionVote vote) implements BackupCommand {}

    /** Sets the {@link RetentionClock} to {@code elapsedMillis}, at the wall-clock time {@code timeMillis}. {@code featureLevel} is null below 2. */
    @Stored("AdvanceRetentionClock")
    record AdvanceRetentionClock(
            @Stored("elapsedMillis") long elapsedMillis,
            @Stored("timeMillis") long timeMillis,
            @Stored("featureLevel") @Nullable Integer featureLevel)
            implements GroupCommand {}

    /** Sets the time that the {@link RetentionClock} counts from its next entry, before the backup may expire. */
    @Stored("SetRetention")
    record SetRetention(
            @Stored("backupId") String backupId,
            @Stored("retentionMillis") long retentionMillis) implements BackupCommand {}

    /** Starts or extends one of the {@link ReaderClaims} or, with a null {@code endMillis}, ends it. */
    @Stored("SetReaderClaim")
    record SetReaderClaim(
            @Stored("backupId") String backupId,
            @Stored("readerId") long readerId,
            @Stored("endMillis") @Nullable Long endMillis)
            implements BackupCommand {}

    @Stored("ExpireBackup")
    record ExpireBackup(
            @Stored("backupId") String backupId,
            @Stored("timeMillis") long timeMillis) implements BackupCommand {}

    /** Shortens the request table and the history. */
    @Stored("TrimHistory")
    record TrimHistory() implements GroupCommand {}
}
