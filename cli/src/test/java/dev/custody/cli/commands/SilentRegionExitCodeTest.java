package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.REQUEST_ID;
import static dev.custody.cli.ApiSamples.createJob;
import static dev.custody.cli.ApiSamples.createResult;
import static dev.custody.cli.ApiSamples.createView;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.JobView;
import dev.custody.api.model.Json;
import dev.custody.api.model.TimelineList;
import dev.custody.cli.ExitCode;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A command must exit with {@link ExitCode#INCOMPLETE} if a region that does not answer may have a part of its work. */
@Timeout(120)
class SilentRegionExitCodeTest {
    private static final String JOB_PATH = "/v1/jobs/" + REQUEST_ID;

    @TempDir
    Path directory;

    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new FakeCluster(directory);
    }

    @Test
    void planReportsTakeoverThatItHasSubmitted() {
        Path file = directory.resolve("plan.csv");
        cluster.setGroups(
                List.of(createView("orders", CustodyState.ACTIVE, 1, Protection.SPLIT, 1.0)),
                List.of(createView("orders", CustodyState.ACTIVE, 2, Protection.SPLIT, 1.0)));
        cluster.runCommand("resync plan --split --keep north -o", file);
        cluster.north.setHandler("/v1/jobs", _ -> createJob("north", JobAction.RESYNC, 1, Map.of()));
        cluster.south.crashNode();

        FakeCluster.Result result = cluster.runCommand("resync apply --yes --json", file);

        boolean hasSubmitted = cluster.north.listRequests("/v1/jobs").stream()
                .anyMatch(request -> !request.body().required("dry_run").asBoolean());
        assertThat(result.exitCode())
                .as(result.stderr())
                .isEqualTo(hasSubmitted ? ExitCode.INCOMPLETE : ExitCode.ERROR);
    }

    @Test
    void cancelReportsUnreachedTakeoverOfPlan() {
        setSouthJob(createJob("south", JobAction.RESYNC, 1, Map.of(), createResult("orders", Outcome.REFUSED)));
        cluster.north.crashNode();

        assertIncomplete("job cancel " + REQUEST_ID);
    }

    @Test
    void watchDoesNotReportEmptyPartOfRestoreAsDone() {
        ObjectNode part = Json.MAPPER.valueToTree(createJob("south", JobAction.RESTORE_IN_PLACE, null, Map.of()));
        setSouthJob(Json.MAPPER.convertValue(part.put("needs_peer_part", true), JobView.class));
        cluster.north.crashNode();

        assertIncomplete("job watch " + REQUEST_ID);
    }

    @Test
    void resumeReportsSilentRegionDuringCut() {
        cluster.setGroups(
                List.of(createView("orders", CustodyState.ACTIVE, 1, Protection.PEER_UNREACHABLE, 1.0)), List.of());
        cluster.north.setHandler(
                "/v1/jobs",
                _ -> createJob("north", JobAction.RESUME_MIRROR, null, Map.of(), createResult("orders", Outcome.DONE)));
        cluster.south.crashNode();

        assertIncomplete("mirror resume orders");
    }

    @Test
    void rtoReportOfDrillReportsSilentRegion() {
        ObjectNode part = Json.MAPPER.valueToTree(
                createJob("south", JobAction.START_DRILL, null, Map.of(), createResult("orders", Outcome.DONE)));
        setSouthJob(Json.MAPPER.convertValue(part.put("needs_peer_part", true), JobView.class));
        cluster.south.setHandler("/v1/reports/rto", _ -> new TimelineList("south", List.of(), List.of()));
        cluster.north.crashNode();

        assertIncomplete("report rto " + REQUEST_ID);
    }

    @Test
    void repeatedPlanCancelsTakeoverOfCancelledStandDown() {
        Path file = directory.resolve("plan.csv");
        cluster.setGroups(
                List.of(createView("orders", CustodyState.ACTIVE, 1, Protection.SPLIT, 1.0)),
                List.of(createView("orders", CustodyState.ACTIVE, 2, Protection.SPLIT, 1.0)));
        cluster.runCommand("resync plan --split --keep north -o", file);
        JobView standDown =
                createJob("south", JobAction.RESYNC, 1, Map.of(), createResult("orders", Outcome.CANCELLED));
        setSouthJob(standDown);
        cluster.south.setHandler("/v1/jobs", _ -> standDown);
        JobView takeover = createJob("north", JobAction.TAKEOVER, 1, Map.of(), createResult("orders", Outcome.REFUSED));
        cluster.north.setHandler(JOB_PATH + ":takeover", _ -> takeover);
        List<String> changes = new CopyOnWriteArrayList<>();
        cluster.north.setHandler(JOB_PATH + ":takeover/cancel", _ -> {
            changes.add("cancel");
            return takeover;
        });
        cluster.north.setHandler("/v1/jobs", _ -> {
            changes.add("submit");
            return createJob("north", JobAction.RESYNC, 1, Map.of());
        });

        cluster.runCommand("resync apply --yes --json --request-id " + REQUEST_ID, file);

        assertThat(changes).containsExactly("cancel", "submit");
    }

    private void setSouthJob(JobView job) {
        cluster.south.setHandler(JOB_PATH, _ -> job);
        cluster.south.setHandler(JOB_PATH + "/cancel", _ -> job);
    }

    private void assertIncomplete(String commandLine) {
        FakeCluster.Result result = cluster.runCommand(commandLine);
        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(ExitCode.INCOMPLETE);
    }
}
