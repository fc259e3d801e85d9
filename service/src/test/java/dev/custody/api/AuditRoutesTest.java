package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.AuditPage;
import dev.custody.api.model.JobView;
import dev.custody.model.AuditEvent;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AuditRoutesTest {
    private static final String RELEASE =
            "{'request_id': 'r1', 'action': 'release', 'groups': {'all': true}, 'client_user': 'root', 'dry_run': %s}";

    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @Test
    void recordsChangesUnderTheTokensNameButNoDryRun() {
        api.applyGroups("?dry_run=true", ApiFixture.formatGroup("orders", "north", "1GiB"));
        api.expectError("POST", "/v1/jobs", RELEASE.formatted(true), ApiError.Code.EMPTY_SELECTION);
        api.createGroups("orders");
        JobView job = api.post("/v1/jobs", RELEASE.formatted(false), JobView.class);
        api.expectError("POST", "/v1/jobs/r2/cancel", "", ApiError.Code.UNKNOWN_JOB);

        assertThat(job.operator()).isEqualTo("alice");
        assertThat(api.auditTrail.events)
                .extracting(AuditEvent::actor, AuditEvent::action, AuditEvent::outcome)
                .containsExactly(
                        tuple("alice", "apply_groups", "done"),
                        tuple("alice", "submit_job", "done"),
                        tuple("alice", "cancel_job", "unknown_job"));
        assertThat(api.auditTrail.events).extracting(AuditEvent::requestId).endsWith("r1", "r2");
        assertThat(api.auditTrail.events.get(1).detail()).contains("\"client_user\":\"root\"");
    }

    @Test
    void listsNeitherARefusedFileNorASubmittedJobAsDone() {
        api.applyGroups("", ApiFixture.formatGroup("orders", "north", "2GiB"));
        api.applyGroups("", ApiFixture.formatGroup("orders", "north", "1GiB"));
        api.post("/v1/jobs", RELEASE.formatted(false), JobView.class);

        assertThat(api.get("/v1/audit", AuditPage.class).events())
                .extracting(AuditEvent::outcome, AuditEvent::group)
                .containsExactly(
                        tuple("accepted", null),
                        tuple("refused", "orders"),
                        tuple("refused", null),
                        tuple("done", null));
    }

    @Test
    void recordsWhyAnApplyRefusedAGroup() {
        api.applyGroups("", ApiFixture.formatGroup("orders", "north", "2GiB"));
        String smallerGroup = ApiFixture.formatGroup("orders", "north", "1GiB");
        api.applyGroups("?dry_run=true", smallerGroup);

        ApplyResult.GroupChange refusal = api.applyGroups(
                        "", smallerGroup, ApiFixture.formatGroup("shop", "north", "1GiB"))
                .results()
                .getFirst();

        String expectedDetail = refusal.reason().name().toLowerCase(Locale.ROOT) + ": " + refusal.message();
        assertThat(api.auditTrail.events)
                .filteredOn(event -> event.group() != null)
                .extracting(AuditEvent::actor, AuditEvent::group, AuditEvent::outcome, AuditEvent::detail)
                .containsExactly(tuple("alice", "orders", "refused", expectedDetail));
    }

    @Test
    void keepsLettersAsTypedAndEscapesInvisibleCharacters() {
        api.createGroups("orders");
        String user = "J\\u00F6rg\\u009B\\u202E";

        api.expectError(
                "POST", "/v1/jobs", RELEASE.formatted(false).replace("root", user), ApiError.Code.INVALID_REQUEST);

        assertThat(api.auditTrail.events.getLast().detail()).contains("Jörg\\u009B\\u202E");
    }

    @Test
    void changesNothingIfTheRequestCannotBeRecorded() {
        api.createGroups("orders");
        api.auditTrail.available = false;

        api.expectError("POST", "/v1/jobs", RELEASE.formatted(false), ApiError.Code.UNAVAILABLE);

        assertThat(api.jobStore.findJob("r1")).isNull();
    }

    @Test
    void keepsASelectorsKeyNamedParameters() {
        api.sendRequest(
                "POST",
                "/v1/jobs",
                "{'request_id': 'r', 'action': 'takeover', 'groups': {'selector': {'parameters': 'tuned'}}}");

        assertThat(api.auditTrail.events.getFirst().detail()).contains("{\"parameters\":\"tuned\"}");
    }

    @Test
    void boundsTheDetailAndOmitsServerParameters() {
        String group = ApiFixture.formatGroup("g%d", "north", "1GiB")
                .replace("'disks'", "'parameters': {'password': 'hunter2'}, 'disks'")
                .replace("'labels': {'id': 'g%d'}, ", "");

        api.applyGroups("", IntStream.range(0, 100).mapToObj(group::formatted).toArray(String[]::new));

        assertThat(api.auditTrail.events.getFirst().detail())
                .contains("g0")
                .doesNotContain("hunter2")
                .hasSizeLessThan(1010);
    }

    @ParameterizedTest
    @CsvSource({
        "'', cba",
        "group=orders, ba",
        "actor=bob, cb",
        "actor=BOB&group=Orders, b",
        "action=release, a",
        "request_id=r2, cb",
        "since_millis=20, cb",
        "until_millis=20, a",
        "group=orders&actor=bob, b",
        "limit=1, c"
    })
    void filtersEvents(String query, String expectedIds) {
        api.auditTrail.events.addAll(List.of(
                new AuditEvent("a", 10, "alice", "release", "r1", "orders", "done", ""),
                new AuditEvent("b", 20, "bob", "takeover", "r2", "orders", "done", ""),
                new AuditEvent("c", 30, "bob", "submit_job", "r2", null, "done", "")));

        assertThat(api.get("/v1/audit?" + query, AuditPage.class).events().stream()
                        .map(AuditEvent::id)
                        .reduce("", String::concat))
                .isEqualTo(expectedIds);
    }

    @Test
    void selectsTheRequestsWhosePathNamesTheGroup() {
        api.auditTrail.events.addAll(List.of(
                new AuditEvent(
                        "a", 10, "alice", "change_server", "r1", null, "accepted", "/v1/groups/orders/servers/db {}"),
                new AuditEvent(
                        "b", 20, "alice", "change_server", "r2", null, "accepted", "/v1/groups/orders-2/servers/db {}"),
                new AuditEvent(
                        "c", 30, "alice", "change_server", "r3", null, "accepted", "/v1/groups/%6Frders/servers/db {}"),
                new AuditEvent(
                        "d",
                        40,
                        "alice",
                        "change_server",
                        "r4",
                        null,
                        "invalid_request",
                        "/v1/groups/%/servers/db {}")));

        assertThat(api.get("/v1/audit?group=orders", AuditPage.class).events())
                .extracting(AuditEvent::id)
                .containsExactly("c", "a");
    }

    @Test
    void hidesParameterValuesThatAnEarlierReleaseStored() {
        String detail =
                "rpo: \"1m\" -> \"2m\"; servers[db].parameters.a: \"x\\\"; y\" -> \"z\"; servers[db].parameters.b: unset -> \"cut...";
        api.auditTrail.submitEvents(
                List.of(new AuditEvent("p", 1, "alice", "change_spec", "old", "orders", "done", detail)), () -> {});

        assertThat(api.get("/v1/audit?request_id=old", AuditPage.class).events())
                .extracting(AuditEvent::detail)
                .containsExactly(
                        "rpo: \"1m\" -> \"2m\"; servers[db].parameters.a: hidden -> hidden; servers[db].parameters.b: unset -> hidden");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'dry_run': ''",
                "'dry_run': 'true'",
                "'dry_run': 1",
                "'dry_run': null",
                "'force': 'true'",
                "'attempt': '1'",
                "'client_user': 1"
            })
    void refusesValueOfAnotherType(String field) {
        api.createGroups("typed");

        api.expectError(
                "POST",
                "/v1/jobs",
                "{'request_id': 'typed', 'action': 'takeover', 'groups': {'names': ['typed']}, %s}".formatted(field),
                ApiError.Code.INVALID_REQUEST);

        assertThat(api.jobStore.findJob("typed")).isNull();
        assertThat(api.get("/v1/audit?request_id=typed", AuditPage.class).events())
                .noneMatch(event -> event.outcome().equals(AuditEvent.ACCEPTED));
    }
}
