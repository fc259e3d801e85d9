package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.GroupProgress;
import dev.custody.control.jobs.JobDefinition;
import dev.custody.control.jobs.JobParameters;
import dev.custody.control.jobs.JobSubmitter;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Jobs that act on every selected backup of a group, or on both copies of one. */
final class BackupJobCompletenessTest {
    private final PairFixture pair = new PairFixture(1, 1 << 16);

    @Test
    void holdsMoreBackupsThanRequestTableHasEntries() {
        List<String> backupIds = createPoints(257, true);

        submitBulkJob(pair.north, JobAction.HOLD_BACKUP, JobTarget.NONE, backupIds);

        assertThat(awaitUnsuccessfulResults(pair.north)).isEmpty();
    }

    @Test
    void deletesManyBackupsOverWorkingLink() {
        List<String> backupIds = createPoints(160, false);
        pair.link.setDelay(Duration.ofMillis(20), Duration.ofMillis(20));

        submitBulkJob(pair.north, JobAction.DELETE_BACKUP, JobTarget.ALL_COPIES, backupIds);
        submitBulkJob(pair.south, JobAction.DELETE_BACKUP, JobTarget.ALL_COPIES, backupIds);

        assertThat(Stream.of(pair.north, pair.south)
                        .flatMap(site -> awaitUnsuccessfulResults(site).stream())
                        .map(CommandResult::message)
                        .limit(1))
                .isEmpty();
    }

    @Test
    void deletesBothCopiesOrNeitherIfOnlyOneRegionGetsJob() {
        List<String> backupIds = createPoints(1, false);

        submitBulkJob(pair.north, JobAction.DELETE_BACKUP, JobTarget.ALL_COPIES, backupIds);
        pair.scheduler.runFor(Duration.ofMinutes(1));

        assertThat(pair.south.awaitStatus(GROUP_NAME).backupCount())
                .as("south's backupCount, against north's")
                .isEqualTo(pair.north.awaitStatus(GROUP_NAME).backupCount());
    }

    @Test
    void reportsBackupsThatPeersNoticeHasDeletedAsDone() {
        List<String> backupIds = createPoints(40, false);
        submitBulkJob(pair.north, JobAction.DELETE_BACKUP, JobTarget.ALL_COPIES, backupIds);
        pair.awaitStatus(pair.south, status -> status.backupCount() == 0);

        submitBulkJob(pair.south, JobAction.DELETE_BACKUP, JobTarget.ALL_COPIES, backupIds);

        assertThat(awaitUnsuccessfulResults(pair.south)).isEmpty();
    }

    @Test
    void completesDeletionAfterCutAndRestartExceptForCopyThatIsHeldMeanwhile() {
        List<String> backupIds = createPoints(2, false);
        submitBulkJob(pair.north, JobAction.DELETE_BACKUP, JobTarget.ALL_COPIES, backupIds);
        assertThat(awaitUnsuccessfulResults(pair.north)).isEmpty();
        pair.cutLink();
        pair.restartRegion(pair.north, _ -> {});
        pair.scheduler.runFor(Duration.ofMinutes(1));
        submitBulkJob(pair.south, JobAction.HOLD_BACKUP, JobTarget.NONE, backupIds.subList(0, 1));
        assertThat(awaitUnsuccessfulResults(pair.south)).isEmpty();

        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofMinutes(1));

        assertThat(pair.south.awaitDetail(GROUP_NAME).backups()).map(Backup::id).containsExactly(backupIds.getFirst());
    }

    @Test
    void retriesRequestThatPrecedesBulkJob() {
        List<String> backupIds = createPoints(257, true);
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.runJob(pair.north, JobAction.RESYNC);
        JobDefinition resync = pair.north.operator().listJobs().getLast().definition();
        submitBulkJob(pair.north, JobAction.HOLD_BACKUP, JobTarget.NONE, backupIds);
        pair.north.awaitJobs();
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, GroupReply.Status::splitBrainRisk);

        new JobSubmitter(pair.north.region().getJobStore())
                .submitJob(resync.requestId(), resync.parameters(), 2, () -> resync);

        CommandResult result = BackupFixture.awaitResult(pair.north, resync.requestId());
        assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.DONE);
    }

    private List<String> createPoints(int pointCount, boolean isLocalOnly) {
        JobTarget target = JobTarget.describeRecoveryPoint(null, isLocalOnly);
        GroupReply.Status initial = pair.north.awaitStatus(GROUP_NAME);
        List<String> backupIds = IntStream.range(0, pointCount)
                .mapToObj(pointIndex -> {
                    var attempt = new GroupRequest.Attempt(
                            "point-" + pointIndex,
                            1,
                            initial.term(),
                            initial.epoch(),
                            initial.requestRecordCount() + pointIndex,
                            "ann",
                            false);
                    return pair.north
                            .awaitReply(GROUP_NAME, new GroupRequest.Change(attempt, JobAction.CREATE_BACKUP, target))
                            .result()
                            .backupId();
                })
                .toList();
        pair.awaitStatus(pair.south, status -> isLocalOnly || status.backupCount() == pointCount);
        pair.scheduler.runFor(Duration.ofSeconds(5));
        return backupIds;
    }

    /** Creates the rows as the API does for a selection of backups. */
    private void submitBulkJob(Site site, JobAction action, JobTarget target, List<String> backupIds) {
        GroupReply.Status status = site.awaitStatus(GROUP_NAME);
        List<JobDefinition.Group> rows = backupIds.stream()
                .map(backupId -> new JobDefinition.Group(
                        GROUP_NAME, status.epoch(), status.requestRecordCount(), null, false, backupId))
                .toList();
        var definition = new JobDefinition(
                "bulk",
                new JobParameters(action, false, GROUP_NAME, target),
                "ann",
                pair.scheduler.getTimeMillis(),
                rows);
        new JobSubmitter(site.region().getJobStore())
                .submitJob("bulk", definition.parameters(), null, () -> definition);
    }

    private static List<CommandResult> awaitUnsuccessfulResults(Site site) {
        site.awaitJobs();
        return site.region().getJobStore().findJob("bulk").groups().stream()
                .map(GroupProgress::result)
                .filter(result -> result.outcome() != Outcome.DONE)
                .toList();
    }
}
