package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.createResult;
import static dev.custody.cli.ApiSamples.createView;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.AttachmentList;
import dev.custody.api.model.AuditPage;
import dev.custody.api.model.BackupChanges;
import dev.custody.api.model.BackupList;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.CapacityReport;
import dev.custody.api.model.EnsembleHealth;
import dev.custody.api.model.GroupDetail;
import dev.custody.api.model.GroupDiff;
import dev.custody.api.model.GroupHistory;
import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupRecoveryView;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.JobList;
import dev.custody.api.model.JobProgress;
import dev.custody.api.model.JobRequest;
import dev.custody.api.model.JobView;
import dev.custody.api.model.Json;
import dev.custody.api.model.NodeChangeView;
import dev.custody.api.model.NodeList;
import dev.custody.api.model.NodeState;
import dev.custody.api.model.PinnedSnapshot;
import dev.custody.api.model.RangeDigest;
import dev.custody.api.model.RebuildView;
import dev.custody.api.model.RegionRecoveryView;
import dev.custody.api.model.RegionStatus;
import dev.custody.api.model.RegionStopView;
import dev.custody.api.model.RegionView;
import dev.custody.api.model.RpoHistoryList;
import dev.custody.api.model.ServerChangeView;
import dev.custody.api.model.ServerList;
import dev.custody.api.model.SparseStreamWriter;
import dev.custody.api.model.TimelineList;
import dev.custody.cli.ApiSamples;
import dev.custody.cli.FakeNode;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.ServerLogs;
import dev.custody.model.ServerStatus;
import dev.custody.model.WitnessStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Makes a {@link FakeNode} accept every command. The group "orders" is active in north, where its server "db" runs, and has a drill
 * in south. Both regions store {@link #BACKUP_ID}. The request "pause" has a job in each, "resync" in north and "takeover" in south.
 */
record FakeRegion(FakeNode node, String name, boolean isPeerReachable) {
    static final String BACKUP_ID = "orders.e1-00000001";

    void installHandlers() {
        installGroupHandlers();
        installBackupHandlers();
        installJobHandlers();
        installNodeHandlers();
    }

    private boolean isActive() {
        return name.equals("north");
    }

    private void installGroupHandlers() {
        Protection protection = isPeerReachable ? Protection.PROTECTED : Protection.PEER_UNREACHABLE;
        GroupView group = ApiSamples.replaceStatusField(
                createView("orders", isActive() ? CustodyState.ACTIVE : CustodyState.STANDBY, 1, protection, 0.0),
                "labels",
                Map.of("tier", "gold"));
        node.setHandler("/v1/groups/query", request -> {
            JsonNode names = request.body().path("names");
            boolean isSelected = names.isEmpty() || names.toString().contains("\"orders\"");
            return new GroupList(name, isSelected ? List.of(group) : List.of(), 1024L);
        });
        GroupSpec spec = ApiSamples.createLabel(BACKUP_ID).spec();
        setResponse("/v1/groups/orders", GroupDetail.class, Map.of("group", group, "spec", spec));
        setResponse("/v1/groups/orders/history", GroupHistory.class, Map.of());
        setResponse("/v1/groups/orders/diff", GroupDiff.class, Map.of());
        setResponse("/v1/groups/orders/rebuild", RebuildView.class, Map.of());
        node.setHandler("/v1/groups/copy", _ -> new ApiError(ApiError.Code.UNKNOWN_GROUP, "absent"));
        node.setHandler("/v1/groups/copy/history", _ -> new ApiError(ApiError.Code.UNKNOWN_GROUP, "absent"));
        setResponse("/v1/groups/recover", GroupRecoveryView.class, Map.of());
        setResponse("/v1/drills", GroupList.class, Map.of());
        setResponse("/v1/groups", GroupList.class, Map.of());
        setResponse("/v1/attachments", AttachmentList.class, Map.of());
        node.setHandler(
                "/v1/groups/orders/pins",
                _ -> new PinnedSnapshot(new UUID(0, 1), spec.listDisks(), List.of(name + "-1")));
        node.setHandler("/v1/groups/orders/digest", _ -> new RangeDigest("aa", 4096, 4096));
        node.setHandler("/v1/groups/apply", request -> {
            ObjectNode change = createDocument(
                    ApplyResult.GroupChange.class,
                    Map.of(
                            "group",
                            request.body().at("/groups/0/name").asText(),
                            "change",
                            isActive() ? ApplyResult.Change.CREATED : ApplyResult.Change.SKIPPED));
            return createDocument(ApplyResult.class, Map.of("results", List.of(change)));
        });
        ObjectNode server = createDocument(ServerStatus.class, Map.of("group", "orders", "name", "db"));
        setResponse("/v1/servers", ServerList.class, Map.of("servers", isActive() ? List.of(server) : List.of()));
        setResponse("/v1/groups/orders/servers/db", ServerChangeView.class, Map.of("server", server));
        setResponse("/v1/groups/orders/servers/db/logs", ServerLogs.class, Map.of());
        setResponse("/v1/reports/rpo", RpoHistoryList.class, Map.of("time_millis", System.currentTimeMillis()));
        setResponse("/v1/reports/rto", TimelineList.class, Map.of());
    }

    private void installBackupHandlers() {
        String forkId = Names.formatForkId(BACKUP_ID);
        ObjectNode label = Json.MAPPER.valueToTree(ApiSamples.createBackup(BACKUP_ID, name));
        BackupView backup = Json.MAPPER.convertValue(label.put("fork_id", forkId), BackupView.class);
        node.setHandler("/v1/backups/" + forkId, _ -> backup);
        String path = "/v1/backups/" + BACKUP_ID;
        node.setHandler(path, _ -> backup);
        node.setHandler("/v1/backups/query", _ -> new BackupList(name, List.of(backup), List.of()));
        node.setHandler(path + "/disks/data/changes", _ -> new BackupChanges(List.of(), 4096));
        node.setHandler(path + "/disks/data/content", _ -> {
            var content = new ByteArrayOutputStream();
            new SparseStreamWriter(content, 4096).writeEnd();
            return content.toByteArray();
        });
    }

    private void installJobHandlers() {
        node.setHandler(
                "/v1/jobs",
                request -> request.body().isMissingNode() ? new JobList(name, List.of()) : acceptJob(request.body()));
        installJob("pause", JobAction.PAUSE_MIRROR, isActive());
        installJob(isActive() ? "resync" : "takeover", isActive() ? JobAction.RESYNC : JobAction.TAKEOVER, true);
        setResponse("/v1/jobs/resync/progress", JobProgress.class, Map.of());
        setResponse("/v1/jobs/resync/priority", JobProgress.class, Map.of());
    }

    private void installJob(String requestId, JobAction action, boolean hasRow) {
        ObjectNode job =
                createJob(requestId, action, hasRow ? List.of(createResult("orders", Outcome.DONE)) : List.of());
        node.setHandler("/v1/jobs/" + requestId, _ -> job);
        node.setHandler("/v1/jobs/" + requestId + "/cancel", _ -> job);
    }

    private ObjectNode acceptJob(JsonNode request) throws IOException {
        JobRequest job = Json.MAPPER.treeToValue(request, JobRequest.class);
        boolean hasRow = switch (job.action().getGroups(job.target())) {
            case ACTIVE, NOT_STANDBY -> isActive();
            case STANDBY, DRILLS -> !isActive();
            default -> true;
        };
        var row = new JobView.Result("orders", Outcome.DONE, null, BACKUP_ID, 1L, "done");
        return createJob(job.requestId(), job.action(), hasRow ? List.of(row) : List.of())
                .put("dry_run", job.dryRun());
    }

    private ObjectNode createJob(String requestId, JobAction action, List<JobView.Result> rows) {
        ObjectNode job = Json.MAPPER.valueToTree(
                ApiSamples.createJob(name, action, null, Map.of(), rows.toArray(JobView.Result[]::new)));
        return job.put("request_id", requestId);
    }

    private void installNodeHandlers() {
        String nodeName = name + "-1";
        ObjectNode ensemble = createDocument(EnsembleHealth.class, Map.of());
        ObjectNode nodeView = createDocument(
                NodeList.NodeView.class,
                Map.of(
                        "name",
                        nodeName,
                        "state",
                        NodeState.UNKNOWN,
                        "live",
                        true,
                        "controller",
                        true,
                        "storage",
                        true,
                        "api_url",
                        node.getUrl(),
                        "nbd_url",
                        "nbd://127.0.0.1:1"));
        setResponse("/v1/status", RegionStatus.class, Map.of("ensemble", ensemble));
        setResponse("/v1/nodes", NodeList.class, Map.of("ensemble", ensemble, "nodes", List.of(nodeView)));
        for (String action : List.of("drain", "maintenance", "remove")) {
            setResponse("/v1/nodes/%s/%s".formatted(nodeName, action), NodeChangeView.class, Map.of());
        }
        setResponse("/v1/region/stop", RegionStopView.class, Map.of());
        setResponse("/v1/region/recover", RegionRecoveryView.class, Map.of());
        setResponse("/v1/region/pair", RegionView.class, Map.of("name", name));
        setResponse("/v1/audit", AuditPage.class, Map.of());
        setResponse("/v1/reports/capacity", CapacityReport.class, Map.of());
        node.setHandler("/v1/witness/reset", _ -> WitnessStatus.NONE);
        node.setHandler("/metrics", _ -> new byte[] {'\n'});
    }

    private void setResponse(String path, Class<? extends Record> type, Map<String, ?> fields) {
        node.setHandler(path, _ -> createDocument(type, fields));
    }

    /** The strings and collections that {@code fields} omits are empty. */
    private ObjectNode createDocument(Class<? extends Record> type, Map<String, ?> fields) {
        ObjectNode document = Json.MAPPER.createObjectNode();
        for (RecordComponent component : type.getRecordComponents()) {
            String key = new PropertyNamingStrategies.SnakeCaseStrategy().translate(component.getName());
            if (Collection.class.isAssignableFrom(component.getType())) {
                document.putArray(key);
            } else if (component.getType() == Map.class) {
                document.putObject(key);
            } else if (component.getType() == String.class) {
                document.put(key, key.equals("region") ? name : "");
            }
        }
        return document.setAll(Json.MAPPER.<ObjectNode>valueToTree(fields));
    }
}
