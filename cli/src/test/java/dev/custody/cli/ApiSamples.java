package dev.custody.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.JobState;
import dev.custody.api.model.JobView;
import dev.custody.api.model.Json;
import dev.custody.model.Backup;
import dev.custody.model.Blocks;
import dev.custody.model.ClientEntries;
import dev.custody.model.CustodyState;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.model.Reprotection;
import dev.custody.model.RequestRates;
import dev.custody.model.ServerSpec;
import dev.custody.model.WriteRestriction;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** API responses for tests. */
public final class ApiSamples {
    public static final String REQUEST_ID = "request-1";

    private ApiSamples() {}

    public static GroupView createView(
            String name, CustodyState state, long epoch, Protection protection, Double lagSeconds) {
        return createView(name, state, epoch, protection, lagSeconds, 4096);
    }

    public static GroupView createView(
            String name, CustodyState state, long epoch, Protection protection, Double lagSeconds, long divergedBytes) {
        return createView(name, state, epoch, protection, lagSeconds, divergedBytes, false);
    }

    public static GroupView createView(
            String name,
            CustodyState state,
            long epoch,
            Protection protection,
            Double lagSeconds,
            long divergedBytes,
            boolean isDeleted) {
        GroupView.Peer peer =
                new GroupView.Peer(protection != Protection.PEER_UNREACHABLE, CustodyState.ACTIVE, 1, protection);
        GroupView.Status status = new GroupView.Status(
                state,
                epoch,
                protection == Protection.SPLIT,
                protection,
                null,
                lagSeconds,
                lagSeconds,
                WriteRestriction.NONE,
                null,
                divergedBytes,
                divergedBytes,
                0,
                new UUID(0, 7),
                peer,
                5,
                Map.of(),
                List.of(),
                List.of(),
                ClientEntries.NONE,
                null,
                null,
                null,
                0,
                isDeleted,
                null,
                state == CustodyState.ACTIVE
                        ? new RequestRates(100.0 * epoch, divergedBytes, epoch == 2 ? 0.02 : 0.001)
                        : RequestRates.NONE);
        return new GroupView(name, "node-1", List.of("node-1"), List.of("node-1"), 1, status);
    }

    /** {@code fieldName} is the name in JSON. */
    public static GroupView replaceStatusField(GroupView view, String fieldName, Object value) {
        ObjectNode document = Json.MAPPER.valueToTree(view);
        document.withObjectProperty("status").set(fieldName, Json.MAPPER.valueToTree(value));
        return Json.MAPPER.convertValue(document, GroupView.class);
    }

    public static JobView createJob(List<JobView.Result> results) {
        return createJob("north", JobAction.RESYNC, null, Map.of(), results.toArray(JobView.Result[]::new));
    }

    public static JobView createJob(
            String region,
            JobAction action,
            Integer planGroupCount,
            Map<String, Reprotection> unprotectedGroups,
            JobView.Result... results) {
        List<Outcome> outcomes = Stream.of(results).map(JobView.Result::outcome).toList();
        return new JobView(
                REQUEST_ID,
                region,
                action,
                false,
                false,
                "ann",
                0,
                1,
                !outcomes.contains(Outcome.RUNNING),
                List.of(results),
                JobState.deriveState(outcomes, unprotectedGroups.values()),
                planGroupCount,
                unprotectedGroups,
                null,
                false);
    }

    public static JobView.Result createResult(String groupName, Outcome outcome) {
        RefusalReason reason = outcome == Outcome.REFUSED ? RefusalReason.PEER_UNREACHABLE : null;
        return new JobView.Result(groupName, outcome, reason, null, 1L, "message for " + groupName);
    }

    /** Returns a copy of north's backup, which has one disk of one block. */
    public static BackupView createBackup(String backupId, String storedIn) {
        return BackupView.describeBackup(createLabel(backupId), storedIn, Map.of(), false, false);
    }

    public static Backup createLabel(String backupId) {
        String groupName = Names.findGroupOfBackup(backupId);
        var server =
                new ServerSpec("db", 1, null, Map.of(), Map.of(), List.of(new DiskSpec("data", Blocks.BLOCK_BYTES)));
        var spec = new GroupSpec(groupName, 5, 60_000, GroupSpec.RpoPolicy.ENFORCE, Map.of(), List.of(server));
        return new Backup(
                backupId,
                groupName,
                "north",
                1,
                List.of(1L),
                new UUID(0, 1),
                0,
                0,
                "incident",
                "ann",
                spec,
                0,
                null,
                Backup.Cause.STAND_DOWN,
                false);
    }
}
