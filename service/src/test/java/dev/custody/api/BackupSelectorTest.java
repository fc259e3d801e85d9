package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.custody.api.model.JobView;
import dev.custody.model.Backup;
import dev.custody.model.Outcome;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BackupSelectorTest {
    private static final String BACKUP_ID = "orders.e1-0000002a";

    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @Test
    void matchesLabelWithDecomposedAccent() {
        String labels = "{'site': 'Zu\u0308rich'}";
        createBackup(labels, labels);

        assertThat(submitJob("hold_backup", labels))
                .extracting(JobView.Result::backupId)
                .containsExactly(BACKUP_ID);
    }

    @Test
    void unholdsNoBackupByEstimatedLabels() {
        createBackup("{'env': 'prod'}", "{'env': 'test'}");

        assertThat(submitJob("unhold_backup", "{'env': 'test'}"))
                .extracting(JobView.Result::outcome)
                .doesNotContain(Outcome.QUEUED);
    }

    @Test
    void namesBackupThatOnlyItsSealedLabelsMatch() {
        createBackup("{'env': 'prod'}", "{'env': 'test'}");

        assertThat(submitJob("hold_backup", "{'env': 'prod'}"))
                .extracting(JobView.Result::backupId, JobView.Result::outcome)
                .containsExactly(tuple(BACKUP_ID, Outcome.FAILED));
    }

    /** Like a backup of a release before 0.3.0, it does not record whether its group has been deleted since. */
    private void createBackup(String sealedLabels, String presentLabels) {
        applyLabels(sealedLabels);
        FakeRegion.Group group = api.region.getGroup("orders");
        group.backups = List.of(new Backup(
                BACKUP_ID,
                group.name,
                "north",
                1,
                List.of(1L),
                new UUID(1, 1),
                0,
                1,
                "r1",
                "operator",
                group.spec,
                0,
                null,
                Backup.Cause.STAND_DOWN,
                false));
        applyLabels(presentLabels);
    }

    private void applyLabels(String labels) {
        api.applyGroups("", ApiFixture.formatGroup("orders", "north", "1GiB").replace("{'id': 'orders'}", labels));
    }

    private List<JobView.Result> submitJob(String action, String selector) {
        String request =
                "{'request_id': 'bulk', 'action': '%s', 'backups': {'selector': %s}}".formatted(action, selector);
        return api.post("/v1/jobs", request, JobView.class).results();
    }
}
