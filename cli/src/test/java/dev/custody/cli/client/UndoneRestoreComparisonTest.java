package dev.custody.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupList;
import dev.custody.api.model.JobView;
import dev.custody.api.model.Json;
import dev.custody.cli.ApiSamples;
import dev.custody.cli.FakeGateway;
import dev.custody.cli.FakeNode;
import dev.custody.model.CustodyState;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stand-down's backup was restored in place, which made a backup of the former survivor. */
class UndoneRestoreComparisonTest {
    private static final String STAND_DOWN_ID = "orders.e1-00000001";
    private static final String RESTORE_ID = "orders.e2-00000002";
    private static final String SNAPSHOT_ID = "orders.e3-00000003";

    @AutoClose
    private final FakeNode node = new FakeNode("north");

    private final ComparisonExports exports = new ComparisonExports(
            new ClusterClient(List.of(new ApiClient("north", List.of(node.getUrl()), FakeNode.TOKEN))),
            new Deadline(null),
            _ -> {});

    @BeforeEach
    void createSnapshot() {
        var view = ApiSamples.createView("orders", CustodyState.ACTIVE, 3, Protection.PROTECTED, 0.0);
        JobView job = ApiSamples.createJob(
                List.of(new JobView.Result("orders", Outcome.DONE, null, SNAPSHOT_ID, 3L, "created")));
        node.setHandler("/v1/groups/query", _ -> new GroupList("north", List.of(view), 1024L));
        node.setHandler("/v1/jobs", _ -> job);
        node.setHandler("/v1/nodes", _ -> FakeGateway.createNodeList(node.getUrl()));
        for (String backupId : List.of(STAND_DOWN_ID, Names.formatForkId(STAND_DOWN_ID), SNAPSHOT_ID)) {
            node.setHandler("/v1/backups/" + backupId, _ -> ApiSamples.createBackup(backupId, "north"));
        }
        node.setHandler(
                "/v1/backups/" + Names.formatForkId(RESTORE_ID),
                _ -> new ApiError(
                        ApiError.Code.UNKNOWN_BACKUP, "the backup has no fork, because it is no side of a split"));
        exports.createSurvivorSnapshots(Set.of("orders"));
    }

    @AfterEach
    void deleteSnapshot() {
        exports.close();
    }

    @Test
    void comparesBackupOfStandDownWithItsFork() {
        assertUsesForkOfStandDown(ApiSamples.createBackup(STAND_DOWN_ID, "north"));
    }

    @Test
    void comparesFormerSurvivorWithForkOfRestoredBackup() {
        ObjectNode backup = Json.MAPPER.valueToTree(ApiSamples.createBackup(RESTORE_ID, "north"));
        backup.put("cause", "restore_in_place")
                .put("replaced_by", STAND_DOWN_ID)
                .putNull("fork_id");

        assertUsesForkOfStandDown(Json.MAPPER.convertValue(backup, BackupView.class));
    }

    private void assertUsesForkOfStandDown(BackupView backup) {
        Map<String, String> environment = new HashMap<>();
        assertThatCode(() -> environment.putAll(exports.buildEnvironment(backup)))
                .doesNotThrowAnyException();
        assertThat(environment.get("CUSTODY_DISK_0_FORK_URL")).contains("fork", STAND_DOWN_ID);
    }
}
