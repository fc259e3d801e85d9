package dev.custody.lab.check.recording;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupFile;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.GroupApplier;
import dev.custody.group.primary.StateLimits;
import dev.custody.lab.check.history.Event.AwaitedCopies;
import dev.custody.lab.check.history.HistoryFile;
import dev.custody.lab.check.verification.HistoryChecker;
import dev.custody.lab.harness.TestCluster;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The end of a long recording, in which north has reached the limit on a group's backups. */
class GroupAuditIT {
    private static final String GROUP_NAME = "orders";

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @Test
    void deletesOtherBackupsUntilSecondCopiesFit() throws IOException {
        Path historyFile = cluster.getWorkingDirectory().resolve("history.jsonl");
        ClusterClient client = ClusterClient.createFromFile(
                cluster.getLocalCluster().getLayout().getClientConfigurationFile());
        var workload = new Workload(1, 1, Workload.MIN_DISK_BYTES, false, false, false, false, false);
        new GroupApplier(client, new Deadline(RecordingContext.STALL_TIMEOUT), _ -> {})
                .applyFile(
                        new GroupFile(List.of(GroupDefinitions.defineGroup(GROUP_NAME, "north", null, workload))),
                        false);
        try (var history = new HistoryFile(historyFile)) {
            var context = new RecordingContext(client, history, workload);
            var jobs = new GroupJobs(context, GROUP_NAME);
            var audit = new GroupAudit(context, GROUP_NAME, jobs, new Random(1));
            JobTarget firstBackup =
                    JobTarget.selectBackup(reseedSouth(audit, jobs)).withUnreachablePeerAllowed(true);
            cluster.awaitBackupCopies(GROUP_NAME);
            for (int backupCount = 1; backupCount < StateLimits.MAX_BACKUP_COUNT; backupCount++) {
                assertThat(jobs.runToCompletion(jobs.createRequest("north", JobAction.RESTORE_IN_PLACE, firstBackup)))
                        .isNotNull();
            }
            List<String> waitingIds = List.of(reseedSouth(audit, jobs), reseedSouth(audit, jobs));

            audit.recordFinalState();

            assertThat(context.readDetail(GROUP_NAME, "north").backups())
                    .extracting(BackupView::id)
                    .containsAll(waitingIds)
                    .hasSize(StateLimits.MAX_BACKUP_COUNT);
        }
        assertThat(HistoryChecker.selectEvents(HistoryFile.readEvents(historyFile), AwaitedCopies.class))
                .hasSize(2)
                .allMatch(copies -> copies.missingBackupIds().isEmpty());
    }

    private static String reseedSouth(GroupAudit audit, GroupJobs jobs) throws IOException {
        audit.awaitProtection();
        return jobs.runToCompletion(jobs.createRequest("south", JobAction.RESEED, false))
                .backupId();
    }
}
