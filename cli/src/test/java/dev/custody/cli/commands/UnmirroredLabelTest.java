package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.createJob;
import static dev.custody.cli.ApiSamples.createResult;
import static dev.custody.cli.ApiSamples.createView;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.JobView;
import dev.custody.cli.ApiSamples;
import dev.custody.cli.ExitCode;
import dev.custody.cli.FakeNode;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both regions know the label of "orders", and only south, which is active, knows that of "billing". */
@Timeout(120)
class UnmirroredLabelTest {
    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new FakeCluster(directory);
    }

    @Test
    void resyncDoesNotOmitPreviewedGroup() {
        assertNoSilentOmission(JobAction.RESYNC, "resync --stand-down north");
    }

    @Test
    void takeoverDoesNotOmitGroup() {
        assertNoSilentOmission(JobAction.TAKEOVER, "takeover --region north --force");
    }

    @Test
    void drillDoesNotOmitGroup() {
        assertNoSilentOmission(JobAction.START_DRILL, "drill start");
    }

    @Test
    void drillStopNamesDrillWithOlderLabels() {
        GroupView billing = createView("billing", CustodyState.ACTIVE, 1, Protection.PROTECTED, 0.0);
        setGroups(cluster.north, "north", List.of(addLabel(billing)));
        setGroups(cluster.south, "south", List.of());
        GroupView drill = createView("billing.drill", CustodyState.ACTIVE, 1, Protection.UNKNOWN, null);
        cluster.north.setHandler("/v1/drills", _ -> new GroupList("north", List.of(), 1024L));
        cluster.south.setHandler("/v1/drills", _ -> new GroupList("south", List.of(drill), 1024L));
        cluster.north.setHandler("/v1/jobs", _ -> createJob("north", JobAction.STOP_DRILL, null, Map.of()));
        cluster.south.setHandler(
                "/v1/jobs",
                _ -> createJob(
                        "south", JobAction.STOP_DRILL, null, Map.of(), createResult("orders.drill", Outcome.DONE)));

        FakeCluster.Result result = cluster.runCommand("drill stop --selector tier=gold --yes");

        assertThat(result.exitCode()).isEqualTo(ExitCode.INCOMPLETE);
        assertThat(result.stderr()).contains("billing.drill");
    }

    @ParameterizedTest
    @ValueSource(strings = {"takeover --region north --force", "drill start"})
    void namesGroupThatStandbyHasNotHeardOf(String commandLine) {
        GroupView orders = createView("orders", CustodyState.ACTIVE, 2, Protection.PROTECTED, 0.0);
        cluster.setGroups(
                List.of(createView("orders", CustodyState.STANDBY, 2, Protection.UNKNOWN, null)),
                List.of(createView("billing", CustodyState.ACTIVE, 2, Protection.PEER_UNREACHABLE, 1.0), orders));
        cluster.north.setHandler(
                "/v1/jobs",
                _ -> createJob("north", JobAction.TAKEOVER, null, Map.of(), createResult("orders", Outcome.DONE)));
        cluster.south.setHandler("/v1/jobs", _ -> createJob("south", JobAction.TAKEOVER, null, Map.of()));

        FakeCluster.Result result = cluster.runCommand(commandLine + " --all");

        assertThat(result.exitCode()).isEqualTo(ExitCode.INCOMPLETE);
        assertThat(result.stderr()).contains("billing");
    }

    /** The first attempt took only "orders". The label of "billing" has reached north since. */
    @ParameterizedTest
    @CsvSource({"true, 4", "false, 0"})
    void repeatNamesOmittedGroupAfterLabelIsMirrored(boolean hasBillingLabel, int expectedExitCode) {
        for (FakeNode node : List.of(cluster.north, cluster.south)) {
            boolean isNorth = node.equals(cluster.north);
            CustodyState state = isNorth ? CustodyState.STANDBY : CustodyState.ACTIVE;
            GroupView billing = createView("billing", state, 2, Protection.PROTECTED, 0.0);
            GroupView orders = createView("orders", state, 2, Protection.PROTECTED, 0.0);
            setGroups(
                    node,
                    isNorth ? "north" : "south",
                    List.of(hasBillingLabel ? addLabel(billing) : billing, addLabel(orders)));
        }
        cluster.north.setHandler(
                "/v1/jobs",
                _ -> createJob("north", JobAction.TAKEOVER, null, Map.of(), createResult("orders", Outcome.DONE)));

        FakeCluster.Result result = cluster.runCommand(
                "takeover --region north --force --selector tier=gold --yes --no-wait --request-id",
                ApiSamples.REQUEST_ID);

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(expectedExitCode);
        assertThat(result.stderr().contains("billing")).as(result.stderr()).isEqualTo(hasBillingLabel);
    }

    private void assertNoSilentOmission(JobAction action, String commandLine) {
        boolean isSplit = action == JobAction.RESYNC;
        CustodyState northState = isSplit ? CustodyState.ACTIVE : CustodyState.STANDBY;
        Protection protection = isSplit ? Protection.SPLIT : Protection.PAUSED;
        long northEpoch = isSplit ? 1 : 2;
        setGroups(
                cluster.north,
                "north",
                List.of(
                        createView("billing", northState, northEpoch, protection, 1.0),
                        addLabel(createView("orders", northState, northEpoch, protection, 1.0))));
        setGroups(
                cluster.south,
                "south",
                List.of(
                        addLabel(createView("billing", CustodyState.ACTIVE, 2, protection, 1.0)),
                        addLabel(createView("orders", CustodyState.ACTIVE, 2, protection, 1.0))));
        JobView.Result orders = createResult("orders", Outcome.DONE);
        cluster.north.setHandler(
                "/v1/jobs",
                request -> request.body().path("groups").toString().contains("billing")
                        ? createJob("north", action, null, Map.of(), createResult("billing", Outcome.DONE), orders)
                        : createJob("north", action, null, Map.of(), orders));
        cluster.south.setHandler("/v1/jobs", _ -> createJob("south", action, null, Map.of()));

        FakeCluster.Result result = cluster.runCommand(commandLine + " --selector tier=gold --yes --no-wait --json");

        assertThat(result.exitCode() == ExitCode.DONE ? result.stdout() : result.stderr())
                .as("the output with exitCode=%d", result.exitCode())
                .contains("billing");
    }

    private static GroupView addLabel(GroupView view) {
        return ApiSamples.replaceStatusField(view, "labels", Map.of("tier", "gold"));
    }

    private static void setGroups(FakeNode node, String regionName, List<GroupView> views) {
        node.setHandler("/v1/groups/query", request -> {
            boolean hasSelector = !request.body().path("selector").isEmpty();
            return new GroupList(
                    regionName,
                    views.stream()
                            .filter(view ->
                                    !hasSelector || !view.status().labels().isEmpty())
                            .toList(),
                    1024L);
        });
    }
}
