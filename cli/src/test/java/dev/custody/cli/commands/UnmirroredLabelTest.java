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
