package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CommandResult;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The time of the restore selects a scheduled point that expires after a minute, and then an older manual one. */
class RestoreConfirmationTest {
    private final PointFixture fixture = new PointFixture(Duration.ofMinutes(1));
    private final Site north = fixture.north;
    private final String manualId = BackupFixture.completeJob(north, JobAction.CREATE_BACKUP, JobTarget.NONE)
            .backupId();
    private final PointFixture.Point point = fixture.writePoint();
    private final JobTarget target = JobTarget.NONE.withPointTime(new JobTarget.PointTime(point.timeMillis(), null));
    private final String shownMessage = sendRestore("shown", true, null).message();

    @Test
    void restoresConfirmedPoint() {
        fixture.writePoint();

        CommandResult result = sendRestore("restore", false, shownMessage);

        assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.DONE);
        assertThat(result.message()).contains(point.id());
    }

    @Test
    void refusesOlderPointAfterConfirmedOneHasExpired() {
        fixture.writePoint();
        fixture.pair.awaitStatus(north, _ -> !fixture.listIds(north).contains(point.id()));

        CommandResult result = sendRestore("restore", false, shownMessage);

        assertThat(result.reason()).as("%s", result).isEqualTo(RefusalReason.NO_RECOVERY_POINT);
        assertThat(result.message()).contains(manualId, "not confirmed");
        fixture.disk.checkAll();
    }

    @Test
    void removesAddedDiskOnlyOnceThatIsShown() {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        List<ServerSpec> servers = new ArrayList<>(spec.servers());
        servers.add(new ServerSpec("added", 1, null, Map.of(), Map.of(), List.of(new DiskSpec("logs", 4096))));
        BackupFixture.applySpec(north, spec.withServers(GROUP_NAME, servers));

        assertThat(sendRestore("first", false, shownMessage).reason()).isEqualTo(RefusalReason.INVALID_SPEC_CHANGE);

        String newMessage = sendRestore("second", true, null).message();
        assertThat(newMessage).contains("removes disk logs");
        assertThat(sendRestore("second", false, newMessage).outcome()).isEqualTo(Outcome.DONE);
    }

    private CommandResult sendRestore(String requestId, boolean dryRun, String confirmedMessage) {
        GroupReply.Status status = north.awaitStatus(GROUP_NAME);
        var attempt = new GroupRequest.Attempt(
                requestId, 1, status.term(), status.epoch(), status.requestRecordCount(), "operator", dryRun);
        return north.awaitReply(
                        GROUP_NAME,
                        new GroupRequest.Change(attempt, JobAction.RESTORE_IN_PLACE, target, true, confirmedMessage))
                .result();
    }
}
