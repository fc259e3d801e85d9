package dev.custody.api;

import static dev.custody.api.model.ApiError.Code.FORBIDDEN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.AuditPage;
import dev.custody.api.model.BackupList;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.JobView;
import dev.custody.api.model.MissingReplica;
import dev.custody.config.InvalidFileException;
import dev.custody.control.jobs.JobDefinition;
import dev.custody.control.jobs.JobParameters;
import dev.custody.group.rpc.AttachedClient;
import dev.custody.group.rpc.RegionAttachments;
import dev.custody.model.AuditEvent;
import dev.custody.model.Backup;
import dev.custody.model.FeatureLevels;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.RegionPair;
import dev.custody.security.CredentialRequest;
import dev.custody.security.GroupPatterns;
import dev.custody.security.Role;
import dev.custody.security.TokenFile;
import dev.custody.security.TokenIssuer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The token allows {@code web-*} and {@code shop}. The group {@code payroll} is another team's. */
class LimitedTokenTest {
    private static final String PAUSE_ALL = "{'request_id': '%s', 'action': 'pause_mirror', 'groups': {'all': true}}";
    private static final Set<String> LISTS = Set.of(
            "/v1/caller",
            "/v1/change-count",
            "/v1/openapi.yaml",
            "/v1/region",
            "/v1/status",
            "/v1/nodes",
            "/v1/groups",
            "/v1/drills",
            "/v1/servers",
            "/v1/attachments",
            "/v1/backups",
            "/v1/jobs",
            "/v1/audit",
            "/v1/health",
            "/v1/ready");
    private static final Map<String, String> BODIES = Map.of(
            "/v1/groups/query",
            "{'names': ['payroll']}",
            "/v1/backups/query",
            "{'names': ['payroll']}",
            "/v1/reports/rpo",
            "{'names': ['payroll']}",
            "/v1/groups/apply",
            "{'groups': [%s]}".formatted(ApiFixture.formatGroup("payroll", "north", "2GiB")),
            "/v1/jobs",
            "{'request_id': 'new', 'action': 'release', 'groups': {'names': ['web-1', 'payroll']}}",
            "/v1/jobs/{request_id}/priority",
            "{'priority': 1}");

    @AutoClose
    private final ApiFixture api = new ApiFixture();

    private final String unlimitedAuthorization = api.authorization;

    @BeforeEach
    void createGroups() {
        api.createGroups("web-1", "shop", "payroll");
        api.post("/v1/jobs", PAUSE_ALL.formatted("everyone"), JobView.class);
        api.auditTrail.submitEvents(
                List.of(new AuditEvent("1", 1, "alice", "release", "r", "payroll", "done", "")), () -> {});
        api.monitor.missingReplicas = List.of(new MissingReplica("payroll", 2, List.of(), List.of()));
        var client = new AttachedClient("payroll", "data", "payroll/data@1", true, false, "local", null, null);
        api.attachments = new RegionAttachments(List.of(new RegionAttachments.Entry("north-1", client)), List.of());
        api.authorization = "Bearer " + ApiFixture.LIMITED_TOKEN;
    }

    @Test
    void everyRouteOmitsOrForbidsAnotherTeamsGroup() {
        // Reads go first, because the audit trail shows the token its own forbidden changes.
        assertThat(api.server.listRoutes().stream()
                        .filter(route -> !route.path().startsWith("/v1/login"))
                        .sorted(Comparator.comparing(route -> route.method().name())))
                .allSatisfy(route -> {
                    String method = route.method().name();
                    String path = route.path()
                            .replace("{name}", "payroll")
                            .replace("{id}", "payroll.e1-00000000")
                            .replace("{request_id}", "everyone")
                            .replaceAll("\\{\\w+}", "x");
                    if (method.equals("GET") && LISTS.contains(path)) {
                        assertThat(readText(path)).doesNotContain("payroll");
                    } else if (path.equals("/v1/reports/rto")) {
                        assertThat(readText(path + "?request_id=everyone"))
                                .contains("web-1")
                                .doesNotContain("payroll");
                    } else {
                        api.expectError(method, path, BODIES.getOrDefault(route.path(), ""), FORBIDDEN);
                    }
                });
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/groups", "/v1/status", "/v1/nodes", "/v1/servers", "/v1/attachments", "/v1/audit"})
    void anUnlimitedTokenSeesTheOtherTeamsGroup(String path) {
        api.authorization = unlimitedAuthorization;

        assertThat(readText(path)).contains("payroll");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'action': 'delete_backup', 'backups': {'ids': ['payroll.e1-00000000']}",
                "'action': 'stop_drill', 'groups': {'names': ['payroll.drill']}",
                "'action': 'release', 'groups': {'names': ['unknown']}",
                "'action': 'restore_as_group', 'groups': {'names': ['shop']}, 'target': {'backup_id': 'shop.e1-00000000', 'new_group': 'shop2'}",
                "'action': 'resync', 'plan': [{'group': 'payroll', 'keep': 'south', 'regions': {'north': {'state': 'active', 'epoch': 1}, 'south': {'state': 'active', 'epoch': 2}}}]"
            })
    void forbidsAJobThatNamesAnotherGroup(String fields) {
        api.expectError("POST", "/v1/jobs", "{'request_id': 'new', %s}".formatted(fields), FORBIDDEN);

        assertThat(api.jobStore.findJob("new")).isNull();
    }

    @Test
    void forbidsADiskFromAnotherTeamsBackup() {
        api.expectError(
                "POST",
                "/v1/groups/apply",
                "{'groups': [{'name': 'web-2', 'active_region': 'north', 'servers': [{'name': 'a', 'disks': [{'name': 'a', 'size': '1GiB', 'from': 'backup:payroll.e1-00000000/data'}]}]}]}",
                FORBIDDEN);
    }

    @Test
    void selectsOnlyItsGroupsAndSharesThatJobWithNoOtherScope() {
        assertThat(api.post("/v1/jobs", PAUSE_ALL.formatted("team"), JobView.class)
                        .results())
                .extracting(JobView.Result::group)
                .containsExactly("shop", "web-1");
        assertThat(readText("/v1/jobs")).contains("\"team\"").doesNotContain("everyone");

        api.expectError("POST", "/v1/jobs", PAUSE_ALL.formatted("everyone"), ApiError.Code.REQUEST_ID_CONFLICT);
        api.authorization = unlimitedAuthorization;
        api.expectError("POST", "/v1/jobs", PAUSE_ALL.formatted("team"), ApiError.Code.REQUEST_ID_CONFLICT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "[]", "[null]", "['*web']", "''"})
    void refusesAnUnclearListOfGroups(String value, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("tokens.yaml"),
                "tokens:\n- name: a\n  role: viewer\n  sha256: %s\n  groups: %s\n".formatted("a".repeat(64), value));

        assertThatThrownBy(() -> TokenFile.load(file))
                .isInstanceOf(InvalidFileException.class)
                .hasMessageContaining("group");
    }

    @Test
    void storesTheGroupsOfAnIssuedToken(@TempDir Path directory) {
        var groups = new GroupPatterns(List.of("web-*", "*"));
        var issuer = new TokenIssuer(directory.resolve("tokens.yaml"));
        issuer.addToken(new CredentialRequest.Token("a", Role.VIEWER, groups));
        issuer.addToken(new CredentialRequest.Token("b", Role.VIEWER));

        assertThat(TokenFile.load(issuer.writeFiles(directory::resolve).getLast())
                        .tokens())
                .extracting(TokenFile.Entry::groups)
                .containsExactly(groups, null);
    }

    @Test
    void hidesJobWithoutGroupsFromAllButItsSubmitter() {
        for (String operator : List.of("alice", "web-team")) {
            api.jobStore.createJob(new JobDefinition(
                    "by-" + operator, new JobParameters(JobAction.CREATE_BACKUP, false, ""), operator, 1, List.of()));
        }

        assertThat(readText("/v1/jobs")).contains("by-web-team").doesNotContain("by-alice");
        assertThat(api.get("/v1/jobs/by-web-team", JobView.class).results()).isEmpty();
        api.expectError("GET", "/v1/jobs/by-alice", "", ApiError.Code.UNKNOWN_JOB);
        api.expectError("POST", "/v1/jobs/by-alice/cancel", "", ApiError.Code.UNKNOWN_JOB);
    }

    @Test
    void usesRequestIdThatAnotherTeamHasTaken() {
        submitPayrollJob();

        for (int index = 0; index < 2; index++) {
            assertThat(api.post("/v1/jobs", formatPause("shop"), JobView.class).requestId())
                    .isEqualTo("incident");
        }
        assertThat(api.get("/v1/jobs/incident", JobView.class).results())
                .extracting(JobView.Result::group)
                .containsExactly("shop");
        api.expectError("POST", "/v1/jobs", formatPause("web-1"), ApiError.Code.REQUEST_ID_CONFLICT);
        api.post("/v1/jobs/incident/cancel", "", JobView.class);

        api.authorization = unlimitedAuthorization;
        assertThat(api.get("/v1/jobs/incident", JobView.class).results())
                .extracting(JobView.Result::group, JobView.Result::outcome)
                .containsExactly(tuple("payroll", Outcome.QUEUED));
        assertThat(api.get("/v1/jobs/incident:2", JobView.class).results())
                .extracting(JobView.Result::group)
                .containsExactly("shop");
        assertThat(api.jobStore.findJob("incident:3")).isNull();
    }

    @Test
    void separatesTheRecordsOfTwoJobsWithOneRequestId() {
        submitPayrollJob();
        api.post("/v1/jobs", formatPause("shop"), JobView.class);
        addRecordsOfJob("incident", "payroll");
        addRecordsOfJob("incident:2", "shop");

        assertRecordsBelongTo("incident", "shop");
        api.authorization = unlimitedAuthorization;
        assertRecordsBelongTo("incident", "payroll");
        assertRecordsBelongTo("incident:2", "shop");
    }

    /** The other region's job of that ID has left the copy of a backup here. */
    @ParameterizedTest
    @ValueSource(strings = {"delete_backup", "unhold_backup"})
    void separatesTheBackupsOfTwoRegionsJobsWithOneRequestId(String action) {
        submitPayrollJob();
        addRecordsOfJob("incident", "payroll");
        addRecordsOfJob("incident", "shop", "south", "web-team");
        api.authorization = unlimitedAuthorization;
        String body =
                "{'request_id': 'cleanup', 'action': '%s', 'backups': {'created_by': 'incident'}}".formatted(action);

        assertThat(api.expectError("POST", "/v1/jobs", body, ApiError.Code.REFUSED))
                .contains("north=[operator]", "south=[web-team]");
        assertThat(api.jobStore.findJob("cleanup")).isNull();

        // The two halves of one operator's plan.
        addRecordsOfJob("incident", "shop", "south", "operator");
        assertThat(api.post("/v1/jobs", body, JobView.class).results()).hasSize(2);
    }

    private void addRecordsOfJob(String jobKey, String groupName) {
        addRecordsOfJob(jobKey, groupName, "north", "operator");
    }

    /** Adds a backup and an audit event under the request ID that the job sends to its group. */
    private void addRecordsOfJob(String jobKey, String groupName, String regionName, String operator) {
        String requestId = api.jobStore.findJob(jobKey).formatRowRequestId(0);
        FakeRegion.Group group = api.region.getGroup(groupName);
        group.backups = List.of(new Backup(
                groupName + ".e1-0000002a",
                groupName,
                regionName,
                1,
                List.of(1L),
                new UUID(1, 1),
                0,
                1,
                requestId,
                operator,
                group.spec,
                0,
                null,
                Backup.Cause.STAND_DOWN,
                false));
        api.auditTrail.submitEvents(
                List.of(new AuditEvent(jobKey, 1, "operator", "resync", requestId, groupName, "done", "")), () -> {});
    }

    private void assertRecordsBelongTo(String requestId, String groupName) {
        assertThat(api.get("/v1/backups?created_by=" + requestId, BackupList.class)
                        .backups())
                .extracting(BackupView::group, BackupView::requestId)
                .containsExactly(tuple(groupName, requestId));
        assertThat(api.get("/v1/audit?action=resync&request_id=" + requestId, AuditPage.class)
                        .events())
                .extracting(AuditEvent::group, AuditEvent::requestId)
                .containsExactly(tuple(groupName, requestId));
    }

    @Test
    void storesNoAlternateKeyDuringUpgrade() {
        submitPayrollJob();
        api.region.pair = new RegionPair("north", "south", true, FeatureLevels.FIRST);

        assertThat(api.expectError("POST", "/v1/jobs", formatPause("shop"), ApiError.Code.REQUEST_ID_CONFLICT))
                .doesNotContain("pause_mirror");
    }

    @Test
    void cutsDependencyMessageAtAnotherTeamsGroup() {
        String foreign = "blocked (start_after shop -> billing -> payroll: server db on north-1: failed (hunter2))";
        String own = "start_after shop: server db on north-1: crashed";
        api.auditTrail.submitEvents(
                List.of(
                        new AuditEvent("2", 1, "(automatic)", "await_dependencies", "r", "web-1", "failed", foreign),
                        new AuditEvent("3", 1, "(automatic)", "await_dependencies", "r", "web-1", "failed", own)),
                () -> {});

        assertThat(readText("/v1/audit"))
                .contains("shop -> billing: it is not ready", own)
                .doesNotContain("payroll", "hunter2");
        api.authorization = unlimitedAuthorization;
        assertThat(readText("/v1/audit")).contains(foreign);
    }

    @Test
    void refusesCycleThroughAnotherTeamsGroup() {
        api.authorization = unlimitedAuthorization;
        api.applyGroups("", formatDependant("payroll", "web-1"), formatDependant("shop", "payroll"));
        api.authorization = "Bearer " + ApiFixture.LIMITED_TOKEN;

        assertThat(api.expectError(
                        "POST",
                        "/v1/groups/apply",
                        "{'groups': [%s]}".formatted(formatDependant("web-1", "shop")),
                        ApiError.Code.INVALID_REQUEST))
                .contains("cycle")
                .doesNotContain("payroll");
    }

    private static String formatDependant(String name, String dependency) {
        return ApiFixture.formatGroup(name, "north", "1GiB")
                .replace("'labels'", "'start_after': ['%s'], 'labels'".formatted(dependency));
    }

    private void submitPayrollJob() {
        api.authorization = unlimitedAuthorization;
        api.post("/v1/jobs", formatPause("payroll"), JobView.class);
        api.authorization = "Bearer " + ApiFixture.LIMITED_TOKEN;
    }

    private static String formatPause(String groupName) {
        return "{'request_id': 'incident', 'action': 'pause_mirror', 'groups': {'names': ['%s']}}".formatted(groupName);
    }

    private String readText(String path) {
        var response = api.sendRequest("GET", path, "");
        assertThat(response.statusCode()).as(path).isEqualTo(200);
        return new String(response.body(), UTF_8);
    }
}
