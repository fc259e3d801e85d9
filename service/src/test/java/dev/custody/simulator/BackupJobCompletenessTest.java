package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.GroupProgress;
import dev.custody.control.jobs.JobDefinition;
import dev.custody.control.jobs.JobParameters;
import dev.custody.control.jobs.JobSubmitter;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Jobs that act on every selected backup of a group, or on both copies of one. */
final class BackupJobCompletenessTest {
    private final PairFixture pair = new PairFixture(1, 1 << 16);

    @Test
    @ExpectedToFail(
            value = "the job's own rows turn the request table over, so row 257 counts as expired",
            withExceptions = AssertionError.class)
    void holdsMoreBackupsThanRequestTableHasEntries() {
        List<String> backupIds = createPoints(257, true);

        submitBulkJob(pair.north, JobAction.HOLD_BACKUP, JobTarget.NONE, backupIds);

        assertThat(awaitUnsuccessfulResults(pair.north)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "all rows ask for the peer's vote at once, and it drops the questions above its limit",
            withExceptions = AssertionError.class)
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
    @ExpectedToFail(
            value = "the peer's accepted vote only expires if its own job never arrives",
            withExceptions = AssertionError.class)
    void deletesBothCopiesOrNeitherIfOnlyOneRegionGetsJob() {
        List<String> backupIds = createPoints(1, false);

        submitBulkJob(pair.north, JobAction.DELETE_BACKUP, JobTarget.ALL_COPIES, backupIds);
        pair.scheduler.runFor(Duration.ofMinutes(1));

        assertThat(pair.south.awaitStatus(GROUP_NAME).backupCount())
                .as("south's backupCount, against north's")
                .isEqualTo(pair.north.awaitStatus(GROUP_NAME).backupCount());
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
