package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.Job;
import dev.custody.control.jobs.JobDefinition;
import dev.custody.control.jobs.JobParameters;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** In a settled state, the dry run of any action has the outcome and the reason of the command that follows it. */
class DryRunAgreementTest {
    private static final String GROUP_NAME = PairFixture.GROUP_NAME;
    private static final String UNKNOWN_BACKUP_ID = GROUP_NAME + ".e1-00000000";
    private static final List<JobAction> ACTIONS = List.of(JobAction.values());
    private static final int COMMAND_COUNT = 40;

    /** Outlasts a deletion's vote. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(35);

    private final PairFixture pair = new PairFixture();
    private final List<String> history = new ArrayList<>();

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("dryRun.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void agreesThroughRandomCommands(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        List<String> backupIds = new ArrayList<>(List.of(UNKNOWN_BACKUP_ID));
        List<Site> drillSites = new ArrayList<>();
        for (int commandIndex = 0; commandIndex < COMMAND_COUNT; commandIndex++) {
            if (random.nextInt(5) == 0) {
                boolean cutsLink = random.nextInt(3) == 0;
                history.add(cutsLink ? "cut" : "heal");
                if (cutsLink) {
                    pair.cutLink();
                } else {
                    pair.link.healPartitions();
                }
            }
            pair.scheduler.runFor(SETTLING_TIME);
            Site site = random.nextBoolean() ? pair.north : pair.south;
            JobAction action = ACTIONS.get(random.nextInt(ACTIONS.size()));
            if (action == JobAction.STOP_DRILL && !drillSites.contains(site)) {
                action = JobAction.START_DRILL;
            }
            String groupName = action == JobAction.STOP_DRILL ? Names.formatDrillName(GROUP_NAME) : GROUP_NAME;
            JobTarget target = drawTarget(random, action, backupIds.get(random.nextInt(backupIds.size())));
            boolean force = action.hasTrait(JobAction.Trait.ACCEPTS_FORCE) && random.nextBoolean();
            CommandResult result = compareResults(site, groupName, new JobParameters(action, force, groupName, target));
            if (result.backupId() != null) {
                backupIds.add(result.backupId());
            }
            if (action == JobAction.START_DRILL && result.outcome() == Outcome.DONE) {
                drillSites.add(site);
            }
        }
    }

    @Test
    void predictsThatPeerLacksBackupForRestore() {
        assertThat(compareResults(pair.north, GROUP_NAME, describeRestoreFromPeer())
                        .reason())
                .isEqualTo(RefusalReason.UNKNOWN_BACKUP);
    }

    @Test
    void predictsThatPeerCannotCopyBackupForRestore() {
        pair.cutLink();

        assertThat(compareResults(pair.north, GROUP_NAME, describeRestoreFromPeer())
                        .reason())
                .isEqualTo(RefusalReason.PEER_UNREACHABLE);
    }

    private static JobParameters describeRestoreFromPeer() {
        JobTarget target = JobTarget.selectBackup(UNKNOWN_BACKUP_ID).withBackupInPeer(true);
        return new JobParameters(JobAction.RESTORE_IN_PLACE, false, GROUP_NAME, target);
    }

    private static JobTarget drawTarget(RandomGenerator random, JobAction action, String backupId) {
        JobTarget backup = JobTarget.selectBackup(backupId);
        List<JobTarget> targets = switch (action) {
            case CREATE_BACKUP -> List.of(JobTarget.NONE, JobTarget.describeRecoveryPoint(null, true));
            case DELETE_GROUP -> List.of(JobTarget.NONE, JobTarget.PURGE);
            case HOLD_BACKUP, UNHOLD_BACKUP -> List.of(backup, JobTarget.ALL_COPIES.withBackup(backupId));
            case DELETE_BACKUP ->
                List.of(backup, JobTarget.ALL_COPIES.withBackup(backupId), JobTarget.selectRedundantBackup(backupId));
            case RESTORE_IN_PLACE ->
                List.of(backup, backup.withBackupInPeer(true), backup.withUnreachablePeerAllowed(true));
            case RESTORE_AS_GROUP ->
                List.of(new JobTarget(backupId, "copy", false), new JobTarget(backupId, GROUP_NAME, false));
            default -> List.of(action.needsBackup() ? backup : JobTarget.NONE);
        };
        return targets.get(random.nextInt(targets.size()));
    }

    private CommandResult compareResults(Site site, String groupName, JobParameters parameters) {
        Status status = site.awaitStatus(groupName);
        var row = new JobDefinition.Group(groupName, status.epoch(), status.requestRecordCount());
        Job job = Job.createInitial(new JobDefinition("dry-run", parameters, "ann", 0, List.of(row)));
        CompletableFuture<GroupReply.Command> reply =
                site.region().callGroup(groupName, job.createCommand(0, status.term(), true));
        pair.scheduler.runUntil("the dry run is answered", reply::isDone, Site.RECOVERY_TIMEOUT);
        CommandResult prediction = reply.join().result();

        CommandResult result = site.runJob(groupName, parameters.action(), parameters.force(), parameters.target());

        history.add("%s in %s: %s".formatted(parameters.action(), site.region().getName(), result.outcome()));
        assertThat(prediction)
                .as("%s after %s: predicted %s, got %s", parameters, history, prediction, result)
                .returns(result.outcome(), CommandResult::outcome)
                .returns(result.reason(), CommandResult::reason);
        return result;
    }
}
