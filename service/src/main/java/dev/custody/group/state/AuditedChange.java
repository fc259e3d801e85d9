package dev.custody.group.state;

import static java.util.Objects.requireNonNullElse;

import dev.custody.custody.CustodyRecord;
import dev.custody.group.rpc.GroupReply.HistoryEvent;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.AuditEvent;
import dev.custody.model.CommandResult;
import dev.custody.model.GroupSpec;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.ServerStopText;
import dev.custody.model.SpecDifference;
import dev.custody.model.Stored;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a log entry adds to the audit trail. It stays in the group's state until the trail holds it.
 *
 * @param outcome null in state that was stored without one, which stands for done
 */
public record AuditedChange(
        @Stored("action") String action,
        @Stored("timeMillis") long timeMillis,
        @Stored("actor") String actor,
        @Stored("requestId") String requestId,
        @Stored("detail") String detail,
        @Stored("outcome") @Nullable String outcome) {
    private static final int MAX_QUEUED_COUNT = 512;
    private static final int MAX_SPEC_DETAIL_LENGTH = 30_000;
    private static final int MAX_FAILURE_DETAIL_LENGTH = 1_000;

    /** {@code oldSpec} is null for a creation. {@code prefix} precedes the changed keys. */
    public static AuditedChange describeApply(
            GroupRequest.ApplySpec request, @Nullable GroupSpec oldSpec, long timeMillis, String prefix) {
        String differences = SpecDifference.compareSpecs(oldSpec, request.spec()).stream()
                .map(SpecDifference::formatAuditText)
                .collect(Collectors.joining("; "));
        return new AuditedChange(
                oldSpec == null ? "create" : "change_spec",
                timeMillis,
                request.operator(),
                request.requestId(),
                AuditEvent.formatDetail(prefix + differences, MAX_SPEC_DETAIL_LENGTH),
                AuditEvent.DONE);
    }

    /** Returns null for a command that is not audited. There is no default case, so each new command is classified. */
    static @Nullable AuditedChange describeCommand(GroupCommand command, CustodyRecord before, CustodyRecord after) {
        return switch (command) {
            case GroupCommand.TakeOver takeOver -> describeRequest("takeover", takeOver.request(), before, after);
            case GroupCommand.Release release ->
                describeRequest(release.request().formatAction(), release.request(), before, after);
            case GroupCommand.BeginStandDown begin ->
                describeRequest("begin_stand_down", begin.request(), before, after);
            case GroupCommand.Seal seal -> describeRequest("stand_down", seal.request(), before, after);
            case GroupCommand.RestoreInPlace restore -> describeResult(restore.request());
            case GroupCommand.CloseAttempt(RequestTable.Entry request) -> describeResult(request);
            case GroupCommand.RecordCloneCreation(RequestTable.Entry request) -> describeResult(request);
            case GroupCommand.CreateClone create -> describeResult(create.request());
            case GroupCommand.DeleteGroup deletion -> describeResult(deletion.request());
            case GroupCommand.DeleteBackup deletion -> describeResult(deletion.request());
            case GroupCommand.EndOutgoingCopy(RequestTable.Entry request) -> describeResult(request);
            case GroupCommand.ExpireBackup(String backupId, long timeMillis) ->
                describeAutomaticChange("expire_backup", timeMillis, "backup %s has expired".formatted(backupId));
            case GroupCommand.KeepBranch keep ->
                keep.request() != null
                        ? describeResult(keep.request())
                        : describeAutomaticChange(
                                "keep_branch",
                                keep.timeMillis(),
                                "%s no longer retains its branch, which is now backup %s"
                                        .formatted(keep.peerRegion(), keep.backupId()));
            case GroupCommand.CreateRecoveryPoint point ->
                point.request() == null ? null : describeResult(point.request());
            case GroupCommand.RecordTimeline record -> record.audit();
            case GroupCommand.ThinPoints thinning -> thinning.audit();
            case GroupCommand.LockBackup lock -> describeResult(lock.request());
            case GroupCommand.SetHold hold -> describeResult(hold.request());
            case GroupCommand.InheritHold hold -> describePeerHold(hold.backupId(), hold.held(), hold.timeMillis());
            case GroupCommand.MergeHoldRecord merge ->
                merge.newHeld() == null
                        ? null
                        : describePeerHold(merge.backupId(), merge.newHeld(), merge.timeMillis());
            case GroupCommand.StopInstances stop -> describeKills(stop.listKills(), stop.timeMillis());
            case GroupCommand.ClearUnguardedWriters clear ->
                clear.request() == null ? null : describeResult(clear.request());
            case GroupCommand.SetPaused pause -> describeResult(pause.request());
            case GroupCommand.ObservePeer observation ->
                before.state() == after.state()
                        ? null
                        : new AuditedChange(
                                "become_standby",
                                observation.timeMillis(),
                                AuditEvent.AUTOMATIC_ACTOR,
                                observation.peer().custody().requestId(),
                                describeTransition(before, after),
                                AuditEvent.DONE);
            case GroupCommand.CompleteHandover completion -> completion.audit();
            case GroupCommand.CancelHandover cancellation -> cancellation.audit();
            case GroupCommand.Create create -> create.audit();
            case GroupCommand.ChangeSpec change -> change.audit();
            // The trail has the API request for these.
            case GroupCommand.SetResyncPriority _, GroupCommand.RebuildReplicas _, GroupCommand.ConfirmSpec _ -> null;
            case GroupCommand.WriteBlocks _,
                    GroupCommand.ReplaceWriter _,
                    GroupCommand.AssignDisks _,
                    GroupCommand.ClaimDisk _,
                    GroupCommand.ExternalClientCommand _,
                    GroupCommand.HandoverCommand _,
                    GroupCommand.RemoveInstances _,
                    GroupCommand.UnguardedWriterCommand _,
                    GroupCommand.SetEnforcement _,
                    GroupCommand.SetSuspension _,
                    GroupCommand.EndReseedSuspension _,
                    GroupCommand.ArmTakeover _,
                    GroupCommand.SetWitnessTerms _,
                    GroupCommand.SetTakeoverDamping _,
                    GroupCommand.RecordCompleteness _,
                    GroupCommand.RecordRpo _,
                    GroupCommand.RuleOutFork _,
                    GroupCommand.RecordMirroredLosses _,
                    GroupCommand.RecordWriteAges _,
                    GroupCommand.TakeSnapshot _,
                    GroupCommand.StageChunk _,
                    GroupCommand.PinSnapshot _,
                    GroupCommand.UnpinSnapshot _,
                    GroupCommand.TrimHistory _,
                    GroupCommand.RecordComparison _,
                    GroupCommand.ResetComparison _,
                    GroupCommand.RecordLostRanges _,
                    GroupCommand.RecordFork _,
                    GroupCommand.ShareHold _,
                    GroupCommand.ConfirmHoldRecords _,
                    GroupCommand.SetDeletionVote _,
                    GroupCommand.EndDeletionNotices _,
                    GroupCommand.AdvanceRetentionClock _,
                    GroupCommand.ExpirePoints _,
                    GroupCommand.QueuePointCopy _,
                    GroupCommand.PinBackup _,
                    GroupCommand.UnpinBackup _,
                    GroupCommand.SetRetention _,
                    GroupCommand.SetReaderClaim _,
                    GroupCommand.ForgetArrivals _,
                    GroupCommand.BeginOutgoingCopy _,
                    GroupCommand.RebaseOutgoingCopy _,
                    GroupCommand.BeginIncomingCopy _,
                    GroupCommand.StageCopyChunk _,
                    GroupCommand.DiscardIncomingCopy _,
                    GroupCommand.EndAutomaticCopy _,
                    GroupCommand.DeferPointCopy _,
                    GroupCommand.OpenBranch _,
                    GroupCommand.StageBranchChunk _,
                    GroupCommand.DiscardBranchStaging _,
                    GroupCommand.DiscardBranch _,
                    GroupCommand.RetireBranch _,
                    GroupCommand.DiscardFormerBranch _,
                    GroupCommand.BeginClone _,
                    GroupCommand.RetainDisk _,
                    GroupCommand.EndClone _,
                    GroupCommand.FillGap _,
                    GroupCommand.RecordCopiedAddress _,
                    GroupCommand.DetachOrigin _,
                    GroupCommand.CompleteDisk _,
                    GroupCommand.ForgetOrigin _,
                    GroupCommand.ConfirmAudit _ -> null;
        };
    }

    /** A custody change never waits for the trail, so a full queue ends with one event that stands for the rest. */
    void addToQueue(long logIndex, NavigableMap<Long, AuditedChange> queue) {
        if (queue.size() < MAX_QUEUED_COUNT) {
            queue.put(logIndex, this);
            return;
        }
        long firstTimeMillis = queue.pollLastEntry().getValue().timeMillis();
        String overflow = "the trail lacks changes of the next %d ms; see custody group history"
                .formatted(timeMillis - firstTimeMillis);
        queue.put(
                logIndex,
                new AuditedChange(
                        "audit_overflow", firstTimeMillis, AuditEvent.AUTOMATIC_ACTOR, "", overflow, AuditEvent.DONE));
    }

    HistoryEvent toHistoryEvent(long epoch) {
        return new HistoryEvent(action, epoch, timeMillis, requestId, actor);
    }

    public AuditEvent toEvent(String groupName, long logIndex) {
        // The time tells apart two histories of one name, in which log indexes repeat.
        String id = groupName + ":" + logIndex + ":" + timeMillis;
        return new AuditEvent(
                id,
                timeMillis,
                actor,
                action,
                Names.parseJobRequestId(requestId),
                groupName,
                requireNonNullElse(outcome, AuditEvent.DONE),
                detail);
    }

    /** The event has the ID of the latest request that waited for one of the servers. */
    private static @Nullable AuditedChange describeKills(List<ServerStops.Stop> kills, long timeMillis) {
        if (kills.isEmpty()) {
            return null;
        }
        String requestId =
                kills.stream().flatMap(kill -> kill.requestIds().stream()).reduce("", (_, later) -> later);
        String detail = kills.stream()
                .map(kill -> kill.serverName() + " on " + kill.host())
                .collect(Collectors.joining(", ", ServerStopText.KILLED_PREFIX, ""));
        return new AuditedChange(
                "kill_server", timeMillis, AuditEvent.AUTOMATIC_ACTOR, requestId, detail, AuditEvent.DONE);
    }

    /** {@code failure} is null if the migration has completed. */
    public static AuditedChange describeMigration(Handover migration, @Nullable String failure, long timeMillis) {
        String detail = "server %s to %s"
                .formatted(migration.serverName(), migration.status().toNode());
        return new AuditedChange(
                "migrate_server",
                timeMillis,
                AuditEvent.AUTOMATIC_ACTOR,
                migration.status().requestId(),
                failure == null ? detail : AuditEvent.formatDetail(detail + ": " + failure, MAX_FAILURE_DETAIL_LENGTH),
                failure == null ? AuditEvent.DONE : "failed");
    }

    private static AuditedChange describePeerHold(String backupId, boolean held, long timeMillis) {
        return describeAutomaticChange(
                held ? "hold_backup" : "unhold_backup",
                timeMillis,
                "backup %s is %s, after a request in the other region".formatted(backupId, held ? "held" : "not held"));
    }

    public static AuditedChange describeAutomaticChange(String action, long timeMillis, String detail) {
        return new AuditedChange(action, timeMillis, AuditEvent.AUTOMATIC_ACTOR, "", detail, AuditEvent.DONE);
    }

    private static AuditedChange describeRequest(
            String action, RequestTable.Entry request, CustodyRecord before, CustodyRecord after) {
        String backupId = request.result().backupId();
        return new AuditedChange(
                action,
                request.timeMillis(),
                request.operator(),
                request.requestId(),
                describeTransition(before, after) + (backupId == null ? "" : ", backup " + backupId),
                formatOutcome(request.result()));
    }

    /** An abort of 0.4.0 or earlier has no operator, and may have no action. */
    private static AuditedChange describeResult(RequestTable.Entry request) {
        CommandResult result = request.result();
        return new AuditedChange(
                request.action() == null ? "abort_attempt" : request.formatAction(),
                request.timeMillis(),
                request.operator().isEmpty() ? AuditEvent.AUTOMATIC_ACTOR : request.operator(),
                request.requestId(),
                (result.reason() == null ? "" : formatName(result.reason()) + ": ") + result.message(),
                formatOutcome(result));
    }

    private static String formatOutcome(CommandResult result) {
        return result.outcome() == Outcome.RUNNING ? AuditEvent.STARTED : formatName(result.outcome());
    }

    private static String formatName(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    private static String describeTransition(CustodyRecord before, CustodyRecord after) {
        return before.equals(after) ? describeRecord(before) : describeRecord(before) + " to " + describeRecord(after);
    }

    private static String describeRecord(CustodyRecord custody) {
        return formatName(custody.state()) + " at epoch " + custody.epoch();
    }
}
