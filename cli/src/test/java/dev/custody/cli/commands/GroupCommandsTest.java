package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.createView;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.ApplyResult.Change;
import dev.custody.api.model.ApplyResult.GroupChange;
import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupRecoveryView;
import dev.custody.api.model.GroupView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.FakeNode;
import dev.custody.model.CustodyState;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.model.SpecEffect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class GroupCommandsTest {
    private static final String GROUP_FILE = """
            groups:
              - {name: a, active_region: north, servers: [{name: db, disks: [{name: data, size: 1GiB}]}]}
              - {name: b, active_region: south, servers: [{name: db, disks: [{name: data, size: 1GiB}]}]}
            """;

    @TempDir
    Path directory;

    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void createGroups() throws IOException {
        cluster = new FakeCluster(directory);
        cluster.setGroups(
                List.of(
                        createView("a", CustodyState.ACTIVE, 1, Protection.PROTECTED, 2.0),
                        createView("b", CustodyState.ACTIVE, 1, Protection.PEER_UNREACHABLE, 9.0)),
                List.of(
                        createView("a", CustodyState.STANDBY, 1, Protection.UNKNOWN, null),
                        createView("b", CustodyState.ACTIVE, 2, Protection.SPLIT, 3.0)));
    }

    @ParameterizedTest
    @CsvSource({"name, a, 100, 1.0", "iops, b, 300, 2.0", "bandwidth, c, 200, 3.0", "latency, c, 200, 3.0"})
    void sortsGroupsByRate(String sortKey, String expectedName, int expectedIops, String expectedKibibytes) {
        cluster.setGroups(
                List.of(
                        createView("a", CustodyState.ACTIVE, 1, Protection.PROTECTED, 2.0, 1024),
                        createView("b", CustodyState.ACTIVE, 3, Protection.PROTECTED, 2.0, 2048),
                        createView("c", CustodyState.ACTIVE, 2, Protection.PROTECTED, 2.0, 3072)),
                List.of());

        List<String> lines = cluster.runCommand("group list --sort " + sortKey)
                .stdout()
                .lines()
                .toList();

        assertThat(lines.get(1)).matches("%s .* %d +%s KiB/s".formatted(expectedName, expectedIops, expectedKibibytes));
    }

    @Test
    void exitsWithRefusalCodeForRefusedDiff() {
        cluster.north.setHandler(
                "/v1/groups/orders/diff", _ -> new ApiError(ApiError.Code.REFUSED, "the group is still being copied"));

        assertThat(cluster.runCommand("group diff orders --region north").exitCode())
                .isEqualTo(ExitCode.REFUSED);
    }

    @Test
    void listsBothSidesOfGroupFlaggedInOneRegion() throws IOException {
        JsonNode groups =
                cluster.runCommand("group list --split --json").parseJson().required("groups");

        assertThat(groups).hasSize(1);
        assertThat(groups.requiredAt("/0/protection").asText()).isEqualTo("split");
        assertThat(groups.requiredAt("/0/regions/north/state").asText()).isEqualTo("active");
    }

    @ParameterizedTest
    @CsvSource({"512, 0, ''", "511, 1, 'spec.json:2'"})
    void appliesSpecWithoutGroupList(int sizeBytes, int expectedExitCode, String expectedError) throws IOException {
        Path file = Files.writeString(directory.resolve("spec.json"), """
                {"name": "a", "rpo_millis": 60000, "labels": {"groups": "x"}, "auto_takeover_millis": null,
                 "servers": [{"name": "db", "disks": [{"name": "data", "size_bytes": %d}]}]}
                """.formatted(sizeBytes));
        cluster.north.setHandler(
                "/v1/groups/apply",
                _ -> new ApplyResult("north", false, List.of(new GroupChange("a", Change.UPDATED, null, ""))));
        cluster.south.setHandler(
                "/v1/groups/apply",
                _ -> new ApplyResult("south", false, List.of(new GroupChange("a", Change.SKIPPED, null, ""))));

        FakeCluster.Result result = cluster.runCommand("group apply -f", file);

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(expectedExitCode);
        assertThat(result.stderr()).contains(expectedError);
    }

    @Test
    void reportsRegionThatDoesNotAnswerAsNull() throws IOException {
        cluster.north.crashNode();

        FakeCluster.Result result = cluster.runCommand("group list a --json");

        assertThat(result.exitCode()).isEqualTo(ExitCode.DONE);
        assertThat(result.stderr()).contains("region north did not answer");
        JsonNode group = result.parseJson().requiredAt("/groups/0");
        assertThat(group.requiredAt("/regions/north").isNull()).isTrue();
        assertThat(group.required("lag_seconds").isNull()).isTrue();
        assertThat(group.required("protection").asText()).isEqualTo("unknown");
    }

    @ParameterizedTest
    @CsvSource({
        "group wait --split --for split, 0",
        "group wait --split --for protected --timeout 100ms, 4",
        "group wait --all --for mirrored --timeout 100ms, 4",
        "group wait missing --for protected, 1",
        "group wait --selector tier=gold --for protected, 1",
        "group wait --all --for healthy, 2"
    })
    void waitsForCondition(String commandLine, int expectedExitCode) {
        assertThat(cluster.runCommand(commandLine).exitCode()).isEqualTo(expectedExitCode);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # what south does with b (blank: no answer), exit code, whether north is changed
            CREATED, 0, true
            REFUSED, 3, false
            SKIPPED, 3, false
            FAILED,  1, false
            ,        1, false
            """)
    void appliesFileOnlyIfEveryGroupPassesDryRun(Change southChange, int expectedExitCode, boolean expectedChange)
            throws IOException {
        setChanges(cluster.north, Change.CREATED, Change.SKIPPED);
        if (southChange == null) {
            cluster.south.crashNode();
        } else {
            setChanges(cluster.south, Change.SKIPPED, southChange);
        }

        assertThat(applyFile(GROUP_FILE).exitCode()).isEqualTo(expectedExitCode);

        assertThat(isChanged(cluster.north)).isEqualTo(expectedChange);
    }

    @Test
    void reportsTheOtherRegionsChangesBesideARefusalOfTheFile() throws IOException {
        var requestCount = new AtomicInteger();
        cluster.north.setHandler(
                "/v1/groups/apply",
                _ -> requestCount.getAndIncrement() == 0
                        ? new ApplyResult("north", true, List.of(new GroupChange("a", Change.CREATED, null, "")))
                        : new ApiError(ApiError.Code.REFUSED, "region north was recovered"));
        setChanges(cluster.south, Change.SKIPPED, Change.CREATED);

        FakeCluster.Result result = applyFile(GROUP_FILE);

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(ExitCode.REFUSED);
        assertThat(result.stdout()).contains("region north was recovered", "created");
        assertThat(applyFile(GROUP_FILE).exitCode()).isEqualTo(ExitCode.REFUSED);
    }

    @ParameterizedTest
    @CsvSource({"UNCHANGED, , 0", "SKIPPED, NOT_ACTIVE, 3"})
    void createsNoGroupThatOtherRegionHolds(Change southChange, RefusalReason southReason, int expectedExitCode)
            throws IOException {
        setChanges(cluster.north, Change.CREATED, Change.SKIPPED);
        cluster.south.setHandler(
                "/v1/groups/apply",
                _ -> new ApplyResult(
                        "south",
                        false,
                        List.of(
                                new GroupChange("a", southChange, southReason, ""),
                                new GroupChange("b", Change.CREATED, null, ""))));

        assertThat(applyFile(GROUP_FILE).exitCode()).isEqualTo(expectedExitCode);
        assertThat(cluster.north.listRequests("/v1/groups/apply"))
                .noneMatch(request -> request.query().equals("dry_run=false")
                        && request.body().findValuesAsText("name").contains("a"));
    }

    @Test
    void selectsGroupWhoseFlagMayBeInSilentPrimary() throws IOException {
        cluster.setGroups(
                List.of(
                        createView("a", CustodyState.ACTIVE, 1, Protection.PEER_UNREACHABLE, 9.0),
                        createView("b", CustodyState.ACTIVE, 1, Protection.PEER_UNREACHABLE, 9.0)),
                List.of(
                        new GroupView("a", null, List.of(), List.of(), 1, null),
                        createView("b", CustodyState.ACTIVE, 2, Protection.SPLIT, 3.0)));

        FakeCluster.Result plan = cluster.runCommand("resync plan --split --keep south");

        assertThat(plan.exitCode()).isEqualTo(ExitCode.INCOMPLETE);
        assertThat(plan.stderr()).contains("did not answer for them: a");
        assertThat(cluster.runCommand("group wait --split --for split --timeout 100ms")
                        .exitCode())
                .isEqualTo(ExitCode.INCOMPLETE);
    }

    @Test
    void stopsWaitingForSilentGroupOnceItIsKnownNotToMatch() {
        AtomicInteger queryCount = new AtomicInteger();
        cluster.south.setHandler(
                "/v1/groups/query",
                _ -> new GroupList(
                        "south",
                        List.of(
                                queryCount.incrementAndGet() < 3
                                        ? new GroupView("a", null, List.of(), List.of(), 1, null)
                                        : createView("a", CustodyState.STANDBY, 1, Protection.UNKNOWN, null),
                                createView("b", CustodyState.ACTIVE, 2, Protection.SPLIT, 3.0)),
                        1024L));

        assertThat(cluster.runCommand("group wait --split --for split --timeout 1m")
                        .exitCode())
                .isEqualTo(ExitCode.DONE);
    }

    @Test
    void confirmsOnlyRisksThatRecoveryHasShown() {
        cluster.north.setHandler(
                "/v1/groups/recover",
                _ -> new GroupRecoveryView(
                        true,
                        List.of(
                                new GroupRecoveryView.Result("lossy", Outcome.DONE, true, "one copy"),
                                new GroupRecoveryView.Result("intact", Outcome.DONE, false, "loses nothing"),
                                new GroupRecoveryView.Result("silent", Outcome.REFUSED, true, "did not answer")),
                        false));

        cluster.runCommand("group recover --all --region north --lost north-1 --accept-data-loss --yes");

        assertThat(cluster.north
                        .listRequests("/v1/groups/recover")
                        .getLast()
                        .body()
                        .path("confirmed_risks"))
                .hasToString("{\"lossy\":\"one copy\"}");
    }

    @Test
    void stopsWaitingForDeletedGroup() {
        cluster.south.setHandler("/v1/groups/query", _ -> new GroupList("south", List.of(), null));
        AtomicInteger queryCount = new AtomicInteger();
        cluster.north.setHandler(
                "/v1/groups/query",
                _ -> new GroupList(
                        "north",
                        queryCount.incrementAndGet() > 1
                                ? List.of()
                                : List.of(createView("a", CustodyState.ACTIVE, 1, Protection.SEEDING, 2.0)),
                        null));

        FakeCluster.Result result = cluster.runCommand("group wait a --for protected --timeout 20s");

        assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(result.stderr()).contains("deleted during the wait: a");
    }

    @Test
    void appliesFileWithoutRegionThatHoldsNoneOfItsGroups() throws IOException {
        setChanges(cluster.north, Change.CREATED, Change.UPDATED);
        cluster.south.crashNode();

        FakeCluster.Result result = applyFile(GROUP_FILE);

        assertThat(result.exitCode()).isEqualTo(ExitCode.DONE);
        assertThat(result.stderr()).contains("region south did not answer");
        assertThat(isChanged(cluster.north)).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name: b    | name: a          | :3: groups[1]: group "a" is defined twice
            name: b    | name: ../x       | :3: groups[1]: group name "../x" is invalid
            name: b    | name: "\\e[1mb"  | :3: groups[1]: group name "\\u001b[1mb" is invalid
            south      | east             | :3: groups[1].active_region: region "east" is unknown
            1GiB       | 1000             | :2: groups[0].servers[0].disks[0].size: "1000" (1000 bytes)
            servers    | server           | :2: groups[0].server: unknown key
            '- {name: b' | '-\u00a0{name: b' | line 3 has a no-break space
            """)
    void namesLineOfFaultAndSendsNothing(String original, String replacement, String expectedMessage)
            throws IOException {
        FakeCluster.Result result = applyFile(GROUP_FILE.replace(original, replacement));

        assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(result.stderr()).hasLineCount(1).contains("groups.yaml", expectedMessage);
        assertThat(cluster.north.listRequests("/v1/groups/apply")).isEmpty();
    }

    @Test
    void reportsUnknownDriverOfBothRegionsOnce() throws IOException {
        var refusal = new GroupChange("orders", Change.REFUSED, RefusalReason.UNKNOWN_DRIVER, "");
        for (FakeNode node : List.of(cluster.north, cluster.south)) {
            node.setHandler("/v1/groups/apply", _ -> new ApplyResult("region", true, List.of(refusal)));
        }

        FakeCluster.Result result =
                applyFile("{name: orders, servers: [{name: db, driver: absent, disks: [{name: db, size: 1MiB}]}]}");

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(ExitCode.REFUSED);
        assertThat(result.stdout()).containsOnlyOnce("orders").contains("1 refused");
    }

    @Test
    void confirmsRemovalAndRepeatsItWhileServersStop() throws IOException {
        var removal = new SpecEffect(SpecEffect.Kind.REMOVE_DISK, "old", "x");
        var stop = new SpecEffect(SpecEffect.Kind.STOP_SERVER, "db", "y");
        var realCount = new AtomicInteger();
        setChanges(cluster.south, Change.SKIPPED, Change.SKIPPED);
        cluster.north.setHandler("/v1/groups/apply", request -> {
            int count = request.query().contains("dry_run=true") ? 0 : realCount.incrementAndGet();
            var change = new GroupChange(
                    "a",
                    count == 1 ? Change.STOPPING : Change.UPDATED,
                    null,
                    "",
                    List.of(),
                    count < 2 ? List.of(removal, stop) : List.of(removal),
                    count == 2 ? "a.e1-00000001" : null);
            return new ApplyResult(
                    "north",
                    count == 0,
                    List.of(change, new GroupChange("b", Change.UNCHANGED, null, ""))
                            .subList(0, count == 2 ? 1 : 2));
        });
        Path file = Files.writeString(directory.resolve("groups.yaml"), GROUP_FILE);

        assertThat(cluster.runCommand("group apply --remove-disks -f", file).exitCode())
                .isEqualTo(ExitCode.USAGE);
        assertThat(realCount).hasValue(0);
        FakeCluster.Result result = cluster.runCommand("group apply --remove-disks --yes -f", file);

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(ExitCode.DONE);
        assertThat(result.stdout()).contains("remove disk old", "stop server db", "create backup a.e1-00000001");
    }

    private FakeCluster.Result applyFile(String content) throws IOException {
        return cluster.runCommand("group apply -f", Files.writeString(directory.resolve("groups.yaml"), content));
    }

    private static void setChanges(FakeNode node, Change firstChange, Change secondChange) {
        List<GroupChange> changes =
                List.of(new GroupChange("a", firstChange, null, ""), new GroupChange("b", secondChange, null, ""));
        node.setHandler("/v1/groups/apply", _ -> new ApplyResult("region", false, changes));
    }

    private static boolean isChanged(FakeNode node) {
        return node.listRequests("/v1/groups/apply").stream()
                .anyMatch(request -> request.query().equals("dry_run=false"));
    }
}
