package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The end of a seeded run: one side of a split is lost for good, or restored from old media, after the heal. Its branch in
 * the other region must become a backup with every write older than its stated age, and be restorable there.
 */
final class SplitLossScenario {
    private final Deployment deployment;
    private final RandomGenerator random;
    private final String groupName;
    private final BackupCatalog backups;
    private final Site lost;
    private final Site remaining;

    SplitLossScenario(Deployment deployment, String groupName, BackupCatalog backups) {
        this.deployment = deployment;
        this.random = deployment.scheduler.getRandom();
        this.groupName = groupName;
        this.backups = backups;
        this.lost = deployment.sites.get(random.nextInt(2));
        this.remaining = deployment.getPeer(lost);
    }

    /** Both regions must be active. */
    void run() {
        deployment.sites.forEach(Site::awaitFullReplication);
        Version initial = lost.awaitVerifiedDisks(groupName);
        lost.region().listNodes().forEach(SimulatedNode::saveDisk);
        DiskClient client = lost.clients().get(groupName);
        deployment.sites.forEach(site -> site.clients().get(groupName).resumeWriting());
        deployment.scheduler.runUntil(
                "a write is acknowledged", () -> !client.getAcknowledged().equals(initial), Site.RECOVERY_TIMEOUT);
        deployment.runUpTo(5_000);
        long epoch = lost.awaitStatus(groupName).epoch();
        long mirroredMillis = awaitBranchSince(deployment.scheduler.getTimeMillis());
        deployment.runUpTo(random.nextBoolean() ? 1 : 3_000);
        loseRegion();

        Backup label = random.nextInt(3) > 0 ? keepBranch() : restoreFromOldMedia();
        assertThat(backups.tryRead(remaining, label))
                .as("%s is readable", label.id())
                .isTrue();
        assertThat(List.of(label.cause(), label.region(), label.epoch()))
                .isEqualTo(List.of(Backup.Cause.PEER_BRANCH, lost.region().getName(), epoch));
        Version kept = backups.getContent(label.id()).version();
        Version expected = client.getAcknowledged()
                .findAcknowledgedBefore(Math.max(mirroredMillis, BackupCatalog.getSealMillis(label)));
        assertThat(kept.includes(expected))
                .as("the lost region's branch holds %s, expected at least %s", kept, expected)
                .isTrue();

        runJob(JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(label.id()).withUnreachablePeerAllowed(true));
        assertThat(remaining.awaitVerifiedDisks(groupName))
                .as("restored branch")
                .isEqualTo(kept);
    }

    /** Returns a time after {@code startMillis} before which the branch is reported to hold every write. */
    private long awaitBranchSince(long startMillis) {
        while (true) {
            long requestMillis = deployment.scheduler.getTimeMillis();
            Status status = lost.awaitStatus(groupName);
            Double ageSeconds =
                    status.peerBranch() == null ? null : status.peerBranch().ageSeconds();
            if (ageSeconds != null && requestMillis - Math.round(ageSeconds * 1000) > startMillis) {
                return requestMillis - Math.round(ageSeconds * 1000);
            }
            assertThat(requestMillis - startMillis)
                    .as("wait for the branch while at %s", status)
                    .isLessThan(Site.RECOVERY_TIMEOUT.toMillis());
            deployment.runUpTo(500);
        }
    }

    /** Neither a crash nor a shortage of space may then discard the branch. */
    private void loseRegion() {
        deployment.record("lose %s for good".formatted(lost.region().getName()));
        lost.region().listNodes().forEach(SimulatedNode::crash);
        remaining.clients().get(groupName).stopWriting();
        deployment.scheduler.runFor(Duration.ofSeconds(1));
        if (random.nextBoolean()) {
            remaining.region().listNodes().forEach(SimulatedNode::fillVolume);
            deployment.runUpTo(15_000);
            remaining.region().listNodes().forEach(SimulatedNode::freeVolume);
        }
        if (random.nextBoolean()) {
            remaining.faults().injectCrash();
        }
        remaining.awaitFullReplication();
    }

    private Backup keepBranch() {
        String backupId = runJob(JobAction.KEEP_BRANCH, JobTarget.NONE).backupId();
        return remaining.awaitDetail(groupName).backups().stream()
                .filter(backup -> backup.id().equals(backupId))
                .findFirst()
                .orElseThrow();
    }

    /** The restored side survives, so the stand-down finds a branch that its source has forgotten. */
    private Backup restoreFromOldMedia() {
        List<String> earlierIds = remaining.awaitDetail(groupName).backups().stream()
                .map(Backup::id)
                .toList();
        lost.clients().get(groupName).stopWriting();
        deployment.cutLink();
        lost.region().listNodes().forEach(SimulatedNode::rollBackDisk);
        lost.region().listNodes().forEach(SimulatedNode::start);
        lost.awaitFullReplication();
        while (lost.awaitStatus(groupName).epoch()
                < remaining.awaitStatus(groupName).epoch()) {
            lost.runJob(groupName, JobAction.TAKEOVER, false, JobTarget.NONE);
        }
        Version survivor = lost.awaitVerifiedDisks(groupName);
        deployment.healLink();
        deployment.runUpTo(random.nextBoolean() ? 1 : 3_000);
        runJob(JobAction.RESYNC, JobTarget.NONE);
        remaining.forceTakeover(groupName);
        assertThat(survivor.includes(remaining.awaitVerifiedDisks(groupName)))
                .as("the adopted state is one of the survivor's %s", survivor)
                .isTrue();

        deployment.scheduler.runFor(Duration.ofSeconds(5));
        deployment.cutLink();
        List<Backup> keptBranches = remaining.awaitDetail(groupName).backups().stream()
                .filter(backup -> backup.cause() == Backup.Cause.PEER_BRANCH && !earlierIds.contains(backup.id()))
                .toList();
        assertThat(keptBranches).as("backups of the forgotten branch").hasSize(1);
        return keptBranches.getFirst();
    }

    private CommandResult runJob(JobAction action, JobTarget target) {
        CommandResult result = remaining.runJob(groupName, action, action == JobAction.RESTORE_IN_PLACE, target);
        assertThat(result.outcome()).as("%s: %s", action, result).isEqualTo(Outcome.DONE);
        return result;
    }
}
