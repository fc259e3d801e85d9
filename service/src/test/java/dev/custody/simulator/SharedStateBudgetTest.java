package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CommandResult;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Another team's small groups compete with one group for the state budget of north's shard. */
final class SharedStateBudgetTest {
    private static final int BUDGET_BYTES = 30_000;
    private static final int MAX_GROUP_COUNT = 100;

    private final PairFixture pair = new PairFixture(1, BackupFixture.DISK_BYTES, false);
    private final Site north = pair.north;

    @BeforeEach
    void limitBudget() {
        pair.restartRegion(north, node -> node.setMaxStateBytes(BUDGET_BYTES));
    }

    @Test
    @ExpectedToFail(value = "each new group reduces the others' shares", withExceptions = AssertionError.class)
    void takesPointAfterSmallGroupsHaveFilledShard() {
        for (int index = 0; index < 10; index++) {
            completeJob(north, JobAction.CREATE_BACKUP, JobTarget.NONE);
        }

        List<String> names = new ArrayList<>();
        createGroupsUntilRefused(names::add);
        names.forEach(name -> applyLabel(name, 3_000));

        CommandResult result = north.runJob(GROUP_NAME, JobAction.CREATE_BACKUP, false, JobTarget.NONE);
        assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.DONE);
    }

    @Test
    @ExpectedToFail(value = "each group has 8 backups outside the budget", withExceptions = AssertionError.class)
    void standsDownAfterSmallGroupsHaveFilledShard() {
        createBackups(GROUP_NAME, createPoint(GROUP_NAME));
        Map<String, JobTarget> pointsByGroupName = new LinkedHashMap<>();

        createGroupsUntilRefused(name -> pointsByGroupName.put(name, createPoint(name)));
        pointsByGroupName.forEach(this::createBackups);

        pair.south.forceTakeover(GROUP_NAME);
        CommandResult result = north.runJob(GROUP_NAME, JobAction.RESYNC, false, JobTarget.NONE);
        assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.DONE);
    }

    @Test
    @ExpectedToFail(value = "a group without a placement has no shard to ask", withExceptions = AssertionError.class)
    void predictsRefusalOfCloneOnFullShard() {
        String backupId =
                completeJob(north, JobAction.CREATE_BACKUP, JobTarget.NONE).backupId();
        createGroupsUntilRefused(_ -> {});
        var target = new JobTarget(backupId, "recovered", false);
        var status = north.awaitStatus(GROUP_NAME);
        var attempt = new GroupRequest.Attempt(
                "preview", 1, status.term(), status.epoch(), status.requestRecordCount(), "operator", true);

        CommandResult preview = north.awaitReply(
                        GROUP_NAME, new GroupRequest.Change(attempt, JobAction.RESTORE_AS_GROUP, target))
                .result();
        CommandResult result = north.runJob(GROUP_NAME, JobAction.RESTORE_AS_GROUP, false, target);

        assertThat(preview.outcome()).as("%s", result).isEqualTo(result.outcome());
    }

    private void createGroupsUntilRefused(Consumer<String> onCreation) {
        for (int index = 0; index < MAX_GROUP_COUNT; index++) {
            String name = "group-" + index;
            north.region().placeGroup(name);
            if (applyLabel(name, 1).outcome() != Outcome.DONE) {
                return;
            }
            onCreation.accept(name);
        }
        throw new IllegalStateException("no refusal within MAX_GROUP_COUNT=%d groups".formatted(MAX_GROUP_COUNT));
    }

    private JobTarget createPoint(String groupName) {
        return JobTarget.selectBackup(
                Objects.requireNonNull(north.runJob(groupName, JobAction.CREATE_BACKUP, false, JobTarget.NONE)
                        .backupId()));
    }

    /** Each restore in place leaves a backup. */
    private void createBackups(String groupName, JobTarget point) {
        for (int index = 0; index < 8; index++) {
            north.runJob(groupName, JobAction.RESTORE_IN_PLACE, true, point);
            pair.scheduler.runFor(Duration.ofSeconds(1));
        }
    }

    private CommandResult applyLabel(String groupName, int labelLength) {
        GroupSpec template = north.awaitDetail(GROUP_NAME).spec();
        var spec = new GroupSpec(
                groupName,
                template.priority(),
                template.rpoMillis(),
                template.rpoPolicy(),
                Map.of("text", "x".repeat(labelLength)),
                template.servers());
        return north.awaitReply(groupName, new GroupRequest.ApplySpec(spec, false))
                .result();
    }
}
