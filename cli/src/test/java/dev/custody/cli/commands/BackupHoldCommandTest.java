package dev.custody.cli.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.BackupList;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.JobView;
import dev.custody.api.model.Json;
import dev.custody.cli.ApiSamples;
import dev.custody.cli.ExitCode;
import dev.custody.cli.FakeNode;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** South stores a backup, whose unheld copy in north completes after north's hold job and before south's. */
@Timeout(120)
class BackupHoldCommandTest {
    private static final String BACKUP_ID = "orders.e1-00000001";

    /** Has an entry for each region that stores the backup. */
    private final Map<String, Boolean> isHeldByRegion = new ConcurrentHashMap<>(Map.of("south", false));

    @TempDir
    Path directory;

    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void startRegions() throws IOException {
        cluster = new FakeCluster(directory);
        serveRegion(cluster.north, "north");
        serveRegion(cluster.south, "south");
    }

    @Test
    void holdsCopyThatCompletesBetweenSubmissions() {
        assertBothCopiesHeld(cluster.runCommand("backup hold --created-by incident"));
    }

    @Test
    @ExpectedToFail(
            value = "--no-wait skips the follow-up job for a copy that has no row in the hold job",
            withExceptions = AssertionError.class)
    void holdsCopyThatCompletesBetweenSubmissionsWithNoWait() {
        assertBothCopiesHeld(cluster.runCommand("backup hold --created-by incident --no-wait"));
    }

    private void assertBothCopiesHeld(FakeCluster.Result result) {
        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(ExitCode.DONE);
        assertThat(isHeldByRegion).isEqualTo(Map.of("north", true, "south", true));
    }

    private void serveRegion(FakeNode node, String regionName) {
        node.setHandler("/v1/backups/query", _ -> new BackupList(regionName, listCopies(regionName), List.of()));
        node.setHandler("/v1/jobs", request -> {
            if (!request.body().required("dry_run").asBoolean()) {
                if (regionName.equals("south")) {
                    isHeldByRegion.putIfAbsent("north", false);
                }
                isHeldByRegion.replace(regionName, true);
            }
            JobView.Result[] rows = listCopies(regionName).stream()
                    .map(copy -> new JobView.Result(copy.group(), Outcome.DONE, null, copy.id(), 1L, ""))
                    .toArray(JobView.Result[]::new);
            return ApiSamples.createJob(regionName, JobAction.HOLD_BACKUP, null, Map.of(), rows);
        });
    }

    private List<BackupView> listCopies(String regionName) throws IOException {
        if (!isHeldByRegion.containsKey(regionName)) {
            return List.of();
        }
        ObjectNode copy = Json.MAPPER.valueToTree(ApiSamples.createBackup(BACKUP_ID, regionName));
        copy.put("region", "south").put("held", isHeldByRegion.get(regionName));
        return List.of(Json.MAPPER.treeToValue(copy, BackupView.class));
    }
}
