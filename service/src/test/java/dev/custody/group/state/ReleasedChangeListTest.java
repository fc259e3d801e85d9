package dev.custody.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.Layout;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A label of a release before 0.3.0 has no {@code changeList}, and the request table shows whether it is the original. */
class ReleasedChangeListTest {
    private static final String BACKUP_ID = "orders.e1-00000001";

    private final RequestTable requests = new RequestTable();

    @Test
    void keepsExactListOfOriginalUntilItIsDeletedAndCopiedBack() {
        recordRequest("resync", JobAction.RESYNC, "stood down", BACKUP_ID);
        recordRequest("other", JobAction.DELETE_BACKUP, "backup orders.e3-00000002 is deleted", null);
        assertThat(resolveChangeList()).isEqualTo(Backup.ChangeList.EXACT);

        recordRequest(
                "delete", JobAction.DELETE_BACKUP, "backup orders.e1-00000001 is deleted; south keeps its copy", null);
        assertThat(resolveChangeList()).isEqualTo(Backup.ChangeList.WHOLE_DISKS);
    }

    @Test
    void listsWholeDisksOfBackupThatNoLocalRequestMade() {
        assertThat(resolveChangeList()).isEqualTo(Backup.ChangeList.WHOLE_DISKS);

        recordRequest("resync", JobAction.RESYNC, "stood down", "orders.e2-00000003");
        assertThat(resolveChangeList()).isEqualTo(Backup.ChangeList.WHOLE_DISKS);
    }

    private void recordRequest(String requestId, JobAction action, String message, String backupId) {
        var result = new CommandResult(Outcome.DONE, null, message, 2, null, backupId);
        requests.putEntry(new RequestTable.Entry(requestId, action, 1, "operator", 0, result));
    }

    private Backup.ChangeList resolveChangeList() {
        var spec = new GroupSpec("orders", 5, 60_000, GroupSpec.RpoPolicy.ENFORCE, Map.of(), List.of());
        var label = new Backup(
                BACKUP_ID,
                "orders",
                "north",
                1,
                List.of(1L),
                new UUID(1, 1),
                0,
                0,
                "resync",
                "operator",
                spec,
                0,
                0L,
                Backup.Cause.STAND_DOWN,
                false);
        return new StoredBackup(label, Layout.create(spec), 2, 1, null)
                .withKnownChangeList(requests)
                .label()
                .resolveChangeList();
    }
}
