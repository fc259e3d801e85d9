package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.Job;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.mirror.MirrorMessage;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.model.RegionPair;
import dev.custody.transport.Message;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The end of a seeded run: one region is lost for good at a random link message of a custody change. The runbook's
 * commands must make the group active in the other with its newest data, and protect it in an empty replacement.
 */
final class PeerLossScenario {
    private static final int MAX_MESSAGE_COUNT = 16;
    private static final long MAX_CHUNK_DELAY_MILLIS = 300;

    private final Deployment deployment;
    private final RandomGenerator random;
    private final String groupName;
    private final Site lost;
    private final Site remaining;
    private int messageCountUntilLoss = Integer.MAX_VALUE;

    /** The highest epoch at which the last chunk of a delta was sent. */
    private long transferredEpoch;

    private long lastCompletedChunkMillis;

    PeerLossScenario(Deployment deployment, String groupName) {
        this.deployment = deployment;
        this.random = deployment.scheduler.getRandom();
        this.groupName = groupName;
        this.lost = deployment.sites.get(random.nextInt(2));
        this.remaining = deployment.getPeer(lost);
    }

    void run() {
        run(active -> startCustodyChange(active, deployment.getPeer(active)), null, () -> {});
    }

    /**
     * @param startChange receives the active region
     * @param backups may be null unless {@code startChange} restores in place
     * @param stopOtherWriters ends the writes of anything but the group's clients
     */
    void run(Consumer<Site> startChange, BackupCatalog backups, Runnable stopOtherWriters) {
        deployment.healLink();
        deployment.resolveGroup(groupName);
        Site active = lost.awaitStatus(groupName).state() == CustodyState.ACTIVE ? lost : remaining;
        Version mirrored = active.awaitVerifiedDisks(groupName);
        deployment.awaitWritesMirrored(active, groupName, deployment.scheduler.getTimeMillis());
        transferredEpoch = active.awaitStatus(groupName).epoch();
        deployment.link.setDropFilter(this::countMessage);
        deployment.sites.forEach(site -> site.clients().get(groupName).resumeWriting());

        int earlierJobCount = active.operator().listJobs().size();
        int earlierRemainingJobCount = remaining.operator().listJobs().size();
        startChange.accept(active);
        loseRegion();
        int jobCount = active.operator().listJobs().size();

        DiskClient client = remaining.clients().get(groupName);
        Version acknowledged = client.getAcknowledged();
        boolean wasNewerDeltaSent = client.getAttachedEpoch() < transferredEpoch;
        Site replacement = random.nextBoolean() ? replaceRegion() : null;
        if (replacement != null && !remaining.operator().isIdle(JobAction.FAILOVER)) {
            failBackFrom(replacement);
        }
        boolean recoveredFromDelta = activateGroup();
        // Only a complete delta of newer custody on the disks, and not in a branch, supersedes the region's own writes.
        Version expected =
                wasNewerDeltaSent && (recoveredFromDelta || !acknowledged.includes(mirrored)) ? mirrored : acknowledged;
        // After a restart, a restore that has acted may get its result later than the takeover does.
        remaining.awaitJobs(JobAction.RESTORE_IN_PLACE);
        List<Job> changeJobs = active.operator().listJobs().subList(earlierJobCount, jobCount);
        Job restore = findUnrefusedJob(changeJobs, JobAction.RESTORE_IN_PLACE);
        if (restore != null) {
            checkRestore(restore, active, backups, expected);
        } else if (findUnrefusedJob(changeJobs, JobAction.DELETE_GROUP) != null
                && remaining.awaitStatus(groupName).deleted()) {
            recoverDeletedGroup(active, expected);
        } else {
            checkDisksInclude(
                    active.equals(lost)
                            ? findRecoverySource(backups, earlierRemainingJobCount)
                                    .orElse(expected)
                            : expected);
        }

        if (findUnrefusedJob(changeJobs, JobAction.PAUSE_MIRROR) != null && active.equals(remaining)) {
            assertThat(remaining.awaitStatus(groupName).protection()).isEqualTo(Protection.PAUSED);
            remaining.runJob(groupName, JobAction.RESUME_MIRROR, false, JobTarget.NONE);
        }
        checkReprotection(replacement == null ? replaceRegion() : replacement, stopOtherWriters);
    }

    /** A job of the lost region may have acted without a result. */
    private static Job findUnrefusedJob(List<Job> jobs, JobAction action) {
        return jobs.stream()
                .filter(job -> RegionRecord.getAction(job) == action
                        && !(job.isFinished() && RegionRecord.getResult(job).outcome() == Outcome.REFUSED))
                .findFirst()
                .orElse(null);
    }

    /** The former standby may have recovered the deleted group from one of its own backups, which replaces the content. */
    private Optional<Version> findRecoverySource(BackupCatalog backups, int earlierJobCount) {
        return remaining.operator().listJobs().stream()
                .skip(earlierJobCount)
                .filter(job -> groupName.equals(RegionRecord.getTarget(job).newGroup()) && RegionRecord.hasActed(job))
                .map(job -> backups.getContent(RegionRecord.getTarget(job).backupId())
                        .version())
                .findFirst();
    }

    private void checkDisksInclude(Version expected) {
        Version recovered = remaining.awaitVerifiedDisks(groupName);
        assertThat(recovered.includes(expected))
                .as("%s recovered %s, which lacks %s", groupName, recovered, expected)
                .isTrue();
    }

    /** The lost region's restore may not have been mirrored. The remaining region's must have kept what it replaced. */
    private void checkRestore(Job restore, Site restoring, BackupCatalog backups, Version expected) {
        Version source =
                backups.getContent(RegionRecord.getTarget(restore).backupId()).version();
        if (restoring.equals(lost)) {
            checkDisksInclude(remaining.awaitVerifiedDisks(groupName).includes(source) ? source : expected);
        } else if (RegionRecord.hasActed(restore)) {
            String backupId = RegionRecord.getResult(restore).backupId();
            assertThat(backups.tryRead(remaining, findBackup(backupId)))
                    .as("%s is readable", backupId)
                    .isTrue();
            if (backups.getContent(backupId).version().includes(expected)) {
                checkDisksInclude(source);
            } else {
                assertThat(expected.includes(source))
                        .as("%s is not in backup %s, so it follows %s", expected, backupId, source)
                        .isTrue();
                checkDisksInclude(expected);
            }
        } else {
            checkDisksInclude(expected);
        }
    }

    private Backup findBackup(String backupId) {
        return remaining.awaitDetail(groupName).backups().stream()
                .filter(backup -> backup.id().equals(backupId))
                .findFirst()
                .orElseThrow();
    }

    private void startCustodyChange(Site active, Site standby) {
        deployment.runUpTo(1_000);
        switch (random.nextInt(8)) {
            case 0 -> submitJob(active, JobAction.RELEASE);
            case 1 -> submitJob(active, JobAction.FAILOVER);
            case 2 -> submitJob(standby, JobAction.RESEED);
            default -> {
                long epochBeforeSplit = transferredEpoch;
                standby.forceTakeover(groupName);
                deployment.runUpTo(2_000);
                Site loser = random.nextInt(4) > 0 ? remaining : lost;
                deployment.getPeer(loser).runJob(groupName, JobAction.TAKEOVER, false, JobTarget.NONE);
                if (deployment.scheduler.getTimeMillis() - lastCompletedChunkMillis > MAX_CHUNK_DELAY_MILLIS) {
                    // Every delta since the takeover ended in a peer branch, and superseded nothing.
                    transferredEpoch = epochBeforeSplit;
                }
                submitJob(loser, random.nextBoolean() ? JobAction.RESYNC : JobAction.RESEED);
            }
        }
    }

    private void submitJob(Site site, JobAction action) {
        site.operator().submitJob(action, false, site.awaitStatus(groupName));
    }

    /** Returns whether the message is sent after the loss. */
    private boolean countMessage(Message message) {
        if (messageCountUntilLoss == 0) {
            return true;
        }
        if (message instanceof MirrorMessage mirrorMessage
                && mirrorMessage.groupId().equals(Names.deriveGroupId(groupName))) {
            messageCountUntilLoss--;
            if (message instanceof DeltaChunk chunk && chunk.completed() != null) {
                transferredEpoch = Math.max(transferredEpoch, chunk.delta().epoch());
                lastCompletedChunkMillis = deployment.scheduler.getTimeMillis();
            }
        }
        return false;
    }

    private void loseRegion() {
        messageCountUntilLoss = random.nextInt(MAX_MESSAGE_COUNT);
        deployment.scheduler.tryRunUntil(() -> messageCountUntilLoss == 0, Duration.ofSeconds(3));
        deployment.runUpTo(100);
        deployment.record("lose %s for good".formatted(lost.region().getName()));
        lost.region().listNodes().forEach(SimulatedNode::crash);
        deployment.link.setDropFilter(_ -> false);
        remaining.clients().get(groupName).stopWriting();
        deployment.runUpTo(4_000);
        if (random.nextInt(4) == 0) {
            remaining.faults().injectCrash();
            remaining.awaitFullReplication();
        }
    }

    /** A failover that has released custody completes in the replacement. A takeover meanwhile could split the group. */
    private void failBackFrom(Site replacement) {
        remaining.awaitJobs(JobAction.FAILOVER);
        if (RandomOperations.isPlaced(replacement, groupName)
                && replacement.awaitStatus(groupName).state() == CustodyState.ACTIVE) {
            awaitProtection(replacement);
            CommandResult failback = replacement.runJob(groupName, JobAction.FAILOVER, false, JobTarget.NONE);
            if (failback.reason() == RefusalReason.CLIENTS_ATTACHED
                    && failback.message().matches(".*stale data: (local \\(disk added-\\d+\\)(, )?)+\\. Next.*")) {
                // A client of the Administrator stays registered if its node crashes before it disconnects.
                assertGatewaysCrashed(failback);
                failback = replacement.runJob(groupName, JobAction.FAILOVER, true, JobTarget.NONE);
            }
            assertThat(failback.outcome()).as("failback: %s", failback).isEqualTo(Outcome.DONE);
        }
    }

    private void assertGatewaysCrashed(CommandResult refusal) {
        deployment.gatewaysByAddedDisk.forEach((diskName, gateway) -> {
            if (!gateway.loop().isKilled()) {
                assertThat(refusal.message())
                        .as("refusal although gateway=%s has not crashed", gateway.id())
                        .doesNotContain("(disk %s)".formatted(diskName));
            }
        });
    }

    /** A stand-down refuses the takeover until its servers have stopped. Returns whether it recovered from a delta. */
    private boolean activateGroup() {
        long deadlineMillis = deployment.scheduler.getTimeMillis() + Site.RECOVERY_TIMEOUT.toMillis();
        CommandResult takeover;
        do {
            deployment.runUpTo(500);
            takeover = remaining.runJob(groupName, JobAction.TAKEOVER, true, JobTarget.NONE);
        } while (takeover.outcome() != Outcome.DONE && deployment.scheduler.getTimeMillis() < deadlineMillis);
        assertThat(takeover.outcome())
                .as("takeover without the peer: %s", takeover)
                .isEqualTo(Outcome.DONE);
        deployment.record(takeover.message());
        if (takeover.backupId() != null) {
            restoreBackup(
                    remaining,
                    groupName,
                    takeover.backupId(),
                    takeover.message().contains("mirrored during the split")
                            ? remaining.checks().get(groupName)
                            : null);
        }
        return takeover.message().contains("recovered from a snapshot")
                || takeover.message().contains("recovered from the final snapshot");
    }

    /** Only the region that deleted the group has its final state. */
    private void recoverDeletedGroup(Site deleting, Version expected) {
        List<Backup> finalStates = remaining.awaitDetail(groupName).backups().stream()
                .filter(backup -> backup.cause() == Backup.Cause.DELETE_GROUP)
                .toList();
        if (deleting.equals(lost)) {
            deployment.applySpec(remaining, Deployment.createSpec(groupName, 6_000, false));
            assertThat(remaining.awaitVerifiedDisks(groupName).copyImage())
                    .as("disks of the new group")
                    .containsOnly(0);
        } else {
            var target = new JobTarget(finalStates.getLast().id(), groupName, false);
            CommandResult restore = remaining.runJob(groupName, JobAction.RESTORE_AS_GROUP, false, target);
            assertThat(restore.outcome())
                    .as("recovery without the peer: %s", restore)
                    .isEqualTo(Outcome.DONE);
            checkDisksInclude(expected);
        }
    }

    private Site replaceRegion() {
        String regionName = lost.region().getName();
        deployment.record("replace " + regionName);
        var pair = new RegionPair(regionName, remaining.region().getName(), lost.equals(deployment.north));
        return Site.create(deployment.scheduler, pair, deployment.link, List.of(), deployment::record);
    }

    private void awaitProtection(Site active) {
        long deadlineMillis = deployment.scheduler.getTimeMillis() + Site.RECOVERY_TIMEOUT.toMillis();
        for (Status status = active.awaitStatus(groupName);
                status.protection() != Protection.PROTECTED;
                status = active.awaitStatus(groupName)) {
            assertThat(deployment.scheduler.getTimeMillis())
                    .as("time while at %s", status)
                    .isLessThan(deadlineMillis);
            deployment.runUpTo(500);
        }
    }

    private void checkReprotection(Site replacement, Runnable stopOtherWriters) {
        awaitProtection(remaining);
        stopOtherWriters.run();
        deployment.awaitZeroLag(remaining, groupName);
        deployment.cutLink();
        replacement.forceTakeover(groupName);
        assertThat(replacement.readImage(groupName, null))
                .as("disks of the replacement")
                .isEqualTo(remaining.readImage(groupName, null));
    }

    /** {@code checks} is null unless a branch was adopted, whose writes must then move from the disks to the restore's backup. */
    private static void restoreBackup(Site site, String groupName, String backupId, ContinuityChecks checks) {
        Consumer<byte[]> checkReplacedDisks = null;
        if (checks != null) {
            site.awaitVerifiedDisks(groupName);
            checkReplacedDisks = checks.beginRestore(site.readImage(groupName, backupId));
        }
        // The group's client attaches as soon as the region is active, so the restore needs force.
        CommandResult restore =
                site.runJob(groupName, JobAction.RESTORE_IN_PLACE, true, JobTarget.selectBackup(backupId));
        assertThat(restore.outcome())
                .as("restore without the peer: %s", restore)
                .isEqualTo(Outcome.DONE);
        if (checkReplacedDisks != null) {
            checkReplacedDisks.accept(site.readImage(groupName, restore.backupId()));
        }
    }
}
