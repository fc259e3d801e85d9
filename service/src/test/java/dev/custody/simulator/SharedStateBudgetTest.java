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
import dev.custody.model.RefusalReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
    void predictsRefusalOfCloneOnFullShard() {
        JobTarget target = createCloneTarget();
        assertThat(runDryRun(north, JobAction.RESTORE_AS_GROUP, target).outcome())
                .isEqualTo(Outcome.DONE);
        createGroupsUntilRefused(_ -> {});

        checkPredictedRefusal(north, JobAction.RESTORE_AS_GROUP, target);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void predictsRefusalOfCloneIfOneNodeIsFull(int nodeIndex) {
        JobTarget target = createCloneTarget();
        pair.restartRegion(north, _ -> north.region().listNodes().get(nodeIndex).setMaxStateBytes(1));
        pair.scheduler.runFor(Duration.ofSeconds(10));

        checkPredictedRefusal(north, JobAction.RESTORE_AS_GROUP, target);
    }

    @Test
    @ExpectedToFail(value = "the dry run of a first drill asks no shard", withExceptions = AssertionError.class)
    void predictsRefusalOfDrillOnFullShard() {
        pair.awaitMirrored();
        pair.restartRegion(pair.south, node -> node.setMaxStateBytes(1));

        checkPredictedRefusal(pair.south, JobAction.START_DRILL, JobTarget.NONE);
    }

    private JobTarget createCloneTarget() {
        return new JobTarget(
                completeJob(north, JobAction.CREATE_BACKUP, JobTarget.NONE).backupId(), "recovered", false);
    }

    private static void checkPredictedRefusal(Site site, JobAction action, JobTarget target) {
        CommandResult preview = runDryRun(site, action, target);
        CommandResult result = site.runJob(GROUP_NAME, action, false, target);

        assertThat(result.reason()).as("%s", result).isEqualTo(RefusalReason.LIMIT_EXCEEDED);
        assertThat(preview.reason()).as("%s", preview).isEqualTo(RefusalReason.LIMIT_EXCEEDED);
    }

    private static CommandResult runDryRun(Site site, JobAction action, JobTarget target) {
        var status = site.awaitStatus(GROUP_NAME);
        var attempt = new GroupRequest.Attempt(
                "preview", 1, status.term(), status.epoch(), status.requestRecordCount(), "operator", true);
        return site.awaitReply(GROUP_NAME, new GroupRequest.Change(attempt, action, target))
                .result();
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
