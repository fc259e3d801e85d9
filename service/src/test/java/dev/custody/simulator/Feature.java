package dev.custody.simulator;

import static dev.custody.simulator.OperationsSimulation.CLONE_NAME;
import static dev.custody.simulator.OperationsSimulation.GROUP_NAME;

import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The rows and columns of docs/internals/feature-pairs.md. A step never waits for a job, so the next feature overlaps it. */
enum Feature {
    TAKEOVER(Kind.OPERATION, FeaturePairRun::splitGroup),
    RELEASE(Kind.OPERATION, run -> run.submitJob(JobAction.RELEASE)),
    FAILOVER(Kind.OPERATION, run -> run.submitJob(JobAction.FAILOVER)),
    RESYNC(Kind.OPERATION, run -> {
        run.splitGroup();
        run.awaitJobsBriefly();
        run.submitJob(JobAction.RESYNC);
    }),
    PEER_BRANCH(Kind.OPERATION, run -> {
        run.splitGroup();
        run.awaitJobsBriefly();
        run.deployment.runUpTo(4_000);
        run.submitJob(JobAction.KEEP_BRANCH);
    }),
    RESEED(Kind.OPERATION, run -> run.submitJob(JobAction.RESEED)),
    PLAN(Kind.OPERATION, run -> {
        run.splitGroup();
        run.awaitJobsBriefly();
        run.applyPlan();
    }),
    PAUSE(Kind.OPERATION, run -> run.submitJob(JobAction.PAUSE_MIRROR)),
    DRILL(Kind.OPERATION, run -> run.submitJob(JobAction.START_DRILL)),
    ADDED_DISK(Kind.OPERATION, run -> run.putServer("added", null, Map.of())),
    STRICT_RPO(
            Kind.OPERATION, run -> run.changeSpec(spec -> Deployment.replacePolicy(spec, GroupSpec.RpoPolicy.STRICT))),
    SERVER_MOVE(Kind.OPERATION, FeaturePairRun::startManagedServer, run -> run.moveManagedServer(2)),
    BACKUP_COPY(Kind.OPERATION, run -> run.useBackup(JobAction.COPY_BACKUP, JobTarget.NONE)),
    BACKUP_DELETION(Kind.OPERATION, run -> {
        run.useBackup(JobAction.COPY_BACKUP, JobTarget.NONE);
        run.awaitJobsBriefly();
        run.useBackup(JobAction.DELETE_BACKUP, JobTarget.selectRedundantBackup(""));
    }),
    RESTORE_AS_GROUP(
            Kind.OPERATION, run -> run.useBackup(JobAction.RESTORE_AS_GROUP, new JobTarget(null, CLONE_NAME, false))),
    RESTORE_IN_PLACE(Kind.OPERATION, run -> run.restoreInPlace(true)),
    ATTACHMENT_CHECK(Kind.OPERATION, run -> run.restoreInPlace(false)),
    LOST_BLOCK(Kind.OPERATION, FeaturePairRun::createDamagedBackup, run -> run.restoreInPlace(true)),
    GROUP_DELETION(Kind.OPERATION, run -> run.submitJob(JobAction.DELETE_GROUP)),
    GROUP_RECOVERY(Kind.OPERATION, run -> {
        run.submitJob(JobAction.DELETE_GROUP);
        run.awaitJobsBriefly();
        run.useBackup(JobAction.RESTORE_AS_GROUP, new JobTarget(null, GROUP_NAME, false));
    }),
    STATE_LIMIT(Kind.FAULT, FeaturePairRun::exhaustStateBudget),
    ACTIVE_PRIMARY_CHANGE(Kind.FAULT, run -> run.crashNodes(run.north, 1)),
    STANDBY_PRIMARY_CHANGE(Kind.FAULT, run -> run.crashNodes(run.south, 1)),
    ACTIVE_QUORUM_LOSS(Kind.FAULT, run -> run.loseQuorum(run.north)),
    STANDBY_QUORUM_LOSS(Kind.FAULT, run -> run.loseQuorum(run.south)),
    FULL_PRIMARIES(Kind.FAULT, run -> List.of(run.north, run.south).forEach(site -> run.fillVolumes(site, 1))),
    ACTIVE_FULL(Kind.FAULT, run -> run.fillVolumes(run.north, 3)),
    STANDBY_FULL(Kind.FAULT, run -> run.fillVolumes(run.south, 3)),
    LINK_CUT(Kind.FAULT, run -> run.deployment.cutLink());

    enum Kind {
        OPERATION,
        FAULT
    }

    final Kind kind;

    /** Runs on the intact pair of regions, before either feature starts. */
    @SuppressWarnings("ImmutableEnumChecker") // The lambdas capture nothing.
    final Consumer<FeaturePairRun> preparation;

    @SuppressWarnings("ImmutableEnumChecker")
    final Consumer<FeaturePairRun> step;

    Feature(Kind kind, Consumer<FeaturePairRun> step) {
        this(kind, _ -> {}, step);
    }

    Feature(Kind kind, Consumer<FeaturePairRun> preparation, Consumer<FeaturePairRun> step) {
        this.kind = kind;
        this.preparation = preparation;
        this.step = step;
    }
}
