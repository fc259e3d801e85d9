package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.REQUEST_ID;
import static dev.custody.cli.ApiSamples.createJob;
import static dev.custody.cli.ApiSamples.createView;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.JobView;
import dev.custody.api.model.Json;
import dev.custody.cli.ApiSamples;
import dev.custody.cli.ExitCode;
import dev.custody.cli.FakeNode;
import dev.custody.model.CustodyState;
import dev.custody.model.FeatureLevels;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Both regions store the backup, and north is active until a test changes it. */
@Timeout(120)
class RestoreConsistencyTest {
    private static final String BACKUP_ID = "orders.e1-00000001";

    /** The regions that have stored a job with a row. */
    private final List<String> restoringRegions = new CopyOnWriteArrayList<>();

    private volatile String activeRegion = "north";

    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new FakeCluster(directory);
        cluster.setGroups(
                List.of(createView("orders", CustodyState.ACTIVE, 1, Protection.PROTECTED, 0.0)),
                List.of(createView("orders", CustodyState.STANDBY, 1, Protection.PROTECTED, 0.0)));
        installHandlers(cluster.north, "north");
        installHandlers(cluster.south, "south");
    }

    @Test
    void repeatedRestoreInPlaceDoesNotActAfterTakeover() {
        String commandLine = "backup restore %s --in-place --yes --request-id %s".formatted(BACKUP_ID, REQUEST_ID);
        cluster.runCommand(commandLine);
        cluster.setGroups(List.of(), List.of(createIsolatedSide(4)));
        failNorth();

        cluster.runCommand(commandLine);

        assertThat(restoringRegions).containsExactly("north");
    }

    @Test
    void repeatedRestoreAsGroupCreatesNoSecondGroup() {
        String commandLine = "backup restore %s --as-group copy --request-id %s".formatted(BACKUP_ID, REQUEST_ID);
        cluster.setGroups(List.of(), List.of());
        cluster.runCommand(commandLine);
        failNorth();

        cluster.runCommand(commandLine);

        assertThat(restoringRegions).containsExactly("north");
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup restore " + BACKUP_ID, "group restore orders --at 1h"})
    void restoreOfChosenSideNamesUnseenTakeover(String command) {
        cluster.setGroups(List.of(createIsolatedSide(1)), List.of(createIsolatedSide(2)));

        FakeCluster.Result result = cluster.runCommand(command + " --in-place --yes --region north");

        assertThat(result.stderr())
                .as("stderr with exitCode=%d", result.exitCode())
                .contains("south");
        assertThat(result.exitCode()).isEqualTo(ExitCode.REFUSED);
        assertThat(restoringRegions).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "a node of 0.4.0 has no field for the confirmed point",
            withExceptions = AssertionError.class)
    void restoreAtTimeIsRestrictedToPreviewedPointDuringUpgrade() {
        checkRestoreNamesPreviewedPoint();
    }

    @Test
    void restoreAtTimeIsRestrictedToPreviewedPoint() {
        cluster.north.setFeatureLevel(FeatureLevels.SECOND);

        checkRestoreNamesPreviewedPoint();
    }

    private void checkRestoreNamesPreviewedPoint() {
        cluster.runCommand("group restore orders --at 1h --in-place --yes --request-id", REQUEST_ID);

        assertThat(cluster.north.listRequests("/v1/jobs"))
                .map(FakeNode.Request::body)
                .filteredOn(body -> !body.required("dry_run").asBoolean())
                .singleElement()
                .asString()
                .contains(BACKUP_ID);
    }

    private void failNorth() {
        cluster.north.crashNode();
        activeRegion = "south";
    }

    /** A repeated submission joins the stored job, which has a row only if its region was active at the first one. */
    private void installHandlers(FakeNode node, String regionName) {
        BackupView backup = ApiSamples.createBackup(BACKUP_ID, regionName);
        Map<String, JobView> jobs = new ConcurrentHashMap<>();
        node.setHandler("/v1/backups/" + BACKUP_ID, _ -> backup);
        node.setHandler(
                "/v1/jobs/" + REQUEST_ID,
                _ -> jobs.containsKey(REQUEST_ID)
                        ? jobs.get(REQUEST_ID)
                        : new ApiError(ApiError.Code.UNKNOWN_JOB, "absent"));
        node.setHandler("/v1/jobs", request -> {
            JobAction action = Json.MAPPER.convertValue(request.body().required("action"), JobAction.class);
            var row = new JobView.Result("orders", Outcome.DONE, null, BACKUP_ID, 1L, "restored " + BACKUP_ID);
            boolean isActive = regionName.equals(activeRegion);
            JobView job = isActive
                    ? createJob(regionName, action, null, Map.of(), row)
                    : createJob(regionName, action, null, Map.of());
            if (!request.body().required("dry_run").asBoolean()
                    && jobs.putIfAbsent(REQUEST_ID, job) == null
                    && isActive) {
                restoringRegions.add(regionName);
            }
            return jobs.getOrDefault(REQUEST_ID, job);
        });
    }

    private static GroupView createIsolatedSide(long epoch) {
        return ApiSamples.replaceStatusField(
                createView("orders", CustodyState.ACTIVE, epoch, Protection.PEER_UNREACHABLE, 0.0),
                "split_brain_risk",
                epoch > 1);
    }
}
