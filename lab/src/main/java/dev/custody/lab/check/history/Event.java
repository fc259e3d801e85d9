package dev.custody.lab.check.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupHistory;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.JobView;
import dev.custody.model.JobAction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line of a history: something that a client sent or received, or a fault. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(Event.Start.class),
    @JsonSubTypes.Type(Event.Fault.class),
    @JsonSubTypes.Type(Event.Stall.class),
    @JsonSubTypes.Type(Event.Session.class),
    @JsonSubTypes.Type(Event.Round.class),
    @JsonSubTypes.Type(Event.Read.class),
    @JsonSubTypes.Type(Event.ConnectionFailure.class),
    @JsonSubTypes.Type(Event.StatusSample.class),
    @JsonSubTypes.Type(Event.JobAnswer.class),
    @JsonSubTypes.Type(Event.CustodyLog.class),
    @JsonSubTypes.Type(Event.BackupImage.class),
    @JsonSubTypes.Type(Event.ForkImage.class),
    @JsonSubTypes.Type(Event.StoredBackups.class),
    @JsonSubTypes.Type(Event.PointImage.class),
    @JsonSubTypes.Type(Event.StoredPoints.class),
    @JsonSubTypes.Type(Event.PointLock.class),
    @JsonSubTypes.Type(Event.AwaitedCopies.class),
    @JsonSubTypes.Type(Event.CloneStep.class),
    @JsonSubTypes.Type(Event.Resize.class),
    @JsonSubTypes.Type(Event.RemovedDiskRead.class),
    @JsonSubTypes.Type(Event.Reconnection.class),
    @JsonSubTypes.Type(Event.Handover.class),
    @JsonSubTypes.Type(Event.AttachedRestore.class),
    @JsonSubTypes.Type(Event.StaleClientProbe.class),
    @JsonSubTypes.Type(Event.RemainingCopies.class),
    @JsonSubTypes.Type(Event.DeletedClone.class),
    @JsonSubTypes.Type(Event.FinalImage.class)
})
public sealed interface Event {
    /**
     * The first event. If faults are injected from outside, neither a broken connection nor the lag bound can be judged.
     *
     * @param autoTakeoverMillis of every group; null if it is off
     * @param usesWitness whether the pair has a witness, and every group has {@code on_isolation: hold}
     */
    record Start(
            long seed,
            long wallClockMillis,
            boolean faultsRecorded,
            long rpoMillis,
            @Nullable Long autoTakeoverMillis,
            boolean strictRpo,
            boolean usesWitness)
            implements Event {}

    /**
     * A fault. The interval of a link cut lies within the cut; that of a node fault lasts until the nodes are ready.
     *
     * @param splitGroups like {@code resyncingGroups}, as the API reported just before a node fault
     */
    record Fault(
            FaultKind kind, List<String> nodes, Interval time, List<String> splitGroups, List<String> resyncingGroups)
            implements Event {}

    /** A step that timed out or failed unexpectedly. {@code subject} is a group or a component of the checker. */
    record Stall(String subject, String message) implements Event {}

    /** A disk that is created and removed in turn was read. {@code value} is null if the group lacked it. That group has no other events. */
    record RemovedDiskRead(
            String group,
            String region,
            Cause cause,
            long expectedValue,
            @Nullable Long value) implements Event {
        /** What preceded the read. */
        public enum Cause {
            NEW_DISK,
            COPIED_DISK,
            REMOVAL_DURING_SPLIT,
            BACKUP
        }
    }

    /** An observation of one group. */
    sealed interface GroupEvent extends Event {
        String group();
    }

    /**
     * The group's only writer in {@code region} attached to all its disks at {@code epoch}, fenced its own earlier
     * connections, and read {@code image}.
     */
    record Session(String group, int sessionId, String region, long epoch, Interval time, List<CellRun> image)
            implements GroupEvent {}

    /**
     * Pipelined writes to disjoint cells. A session sends a round only after the whole previous one was acknowledged. A
     * request to write zeroes is alone in its round, which follows a round of data writes to other cells.
     */
    record Round(String group, int sessionId, List<Write> writes) implements GroupEvent {}

    /** A read through any node of the session's region that returned before the session ended. */
    record Read(String group, int sessionId, String gateway, Interval time, List<CellRun> runs) implements GroupEvent {}

    /** An NBD error or a disconnection, but not a timeout. {@code time} starts when the client connected. */
    record ConnectionFailure(String group, String region, String gateway, Interval time, String message)
            implements GroupEvent {}

    /**
     * A client replaced its connections, and {@code gateway} acknowledged its write of {@code acknowledgedValue}. Once
     * each of {@code abandonedWrites} to the same bytes was answered or had failed, a read returned {@code readValue}.
     */
    record Reconnection(
            String group,
            String gateway,
            Interval time,
            List<AbandonedWrite> abandonedWrites,
            int acknowledgedValue,
            int readValue)
            implements GroupEvent {}

    record StatusSample(String group, String region, Interval time, GroupView.Status status) implements GroupEvent {}

    /** The result of one attempt of a request. {@code time} starts before the attempt was first sent. */
    record JobAnswer(
            String group,
            String region,
            JobAction action,
            String requestId,
            @Nullable String targetBackupId,
            Interval time,
            JobView.Result result)
            implements GroupEvent {}

    /** The region's own list of custody changes, fetched after the last request. */
    record CustodyLog(String group, String region, List<GroupHistory.Event> changes) implements GroupEvent {}

    /** A backup that {@code region} listed, with its content: at the end of the run, or before it was used. */
    record BackupImage(String group, String region, BackupView label, List<CellRun> image) implements GroupEvent {}

    /** The fork of a backup that {@code region} listed. */
    record ForkImage(String group, String region, String backupId, List<CellRun> image) implements GroupEvent {}

    /** A scheduled recovery point, as the region {@code label.storedIn} served it. */
    record PointImage(String group, BackupView label, List<CellRun> image) implements GroupEvent {}

    /** The scheduled points that {@code region} listed. One region's listings do not overlap. */
    record StoredPoints(String group, String region, Interval time, List<String> pointIds) implements GroupEvent {}

    /** During {@code time}, {@code region} confirmed a hold that no request can end for {@code durationMillis}. */
    record PointLock(String group, String region, String pointId, Interval time, long durationMillis)
            implements GroupEvent {}

    /** The IDs of the backups that {@code region} listed at the end of the run. */
    record StoredBackups(String group, String region, List<String> backupIds) implements GroupEvent {}

    /** The audit waited for the peer of {@code region} to list the backup of each stand-down, and it still lacked these. */
    record AwaitedCopies(String group, String region, List<String> missingBackupIds) implements GroupEvent {}

    /** The restored group or drill that {@code requestId} created acknowledged {@code writes}, in order, and then held {@code image}. */
    record CloneStep(String group, String requestId, List<CellRun> writes, List<CellRun> image) implements GroupEvent {}

    /** The restored group that {@code requestId} created was deleted. {@code backupImage} is null without a backup. */
    record DeletedClone(
            String group, String requestId, @Nullable List<CellRun> backupImage) implements GroupEvent {}

    /** A client kept a connection to {@code gateway} during {@code time}, which includes an unforced restore in place. */
    record AttachedRestore(String group, String gateway, Interval time, boolean restored) implements GroupEvent {}

    /** A client attached to {@code GROUP/DISK} through {@code gateway}, and sent no DISC during {@code time}, which includes {@code step}. */
    record StaleClientProbe(String group, String gateway, Interval time, Step step, boolean accepted)
            implements GroupEvent {
        /** What must be refused because of that client. */
        public enum Step {
            WRITE_AFTER_TAKEOVER,
            WRITE_AFTER_FORCED_RESTORE,
            UNFORCED_REUSE_OF_NAME
        }
    }

    /** The regions that listed a backup after both were asked at once to delete it with {@code require_peer_copy}. */
    record RemainingCopies(String group, String backupId, List<String> regions) implements GroupEvent {}

    /** A disk was grown to {@code requestedBytes}. A new connection then saw these two figures. */
    record Resize(String group, String region, long requestedBytes, long attachedBytes, long addedNonZeroBytes)
            implements GroupEvent {}

    /** The disks after the last resync. There is one for each region, with a planned failover between them. */
    record FinalImage(String group, String region, long epoch, List<CellRun> image) implements GroupEvent {}

    /** After {@code ending}, the side of a handover that it must have fenced wrote to each of the server's disks. */
    record Handover(
            String group,
            String sourceGateway,
            String targetGateway,
            Interval time,
            Ending ending,
            boolean acknowledged)
            implements GroupEvent {
        /** The first two fence the source, and the others the target. */
        public enum Ending {
            FIRST_WRITE,
            COMPLETION,
            CANCELLATION,
            RECONNECTION
        }
    }
}
