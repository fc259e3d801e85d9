package dev.custody.simulator;

import dev.custody.control.jobs.JobParameters;
import dev.custody.group.rpc.GroupReply.Detail;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.PlannedCustody;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/** Submits random operations of every kind. It never waits for a job, so operations overlap each other and the faults. */
final class RandomOperations {
    private static final List<JobAction> BACKUP_ACTIONS = List.of(
            JobAction.RESTORE_IN_PLACE,
            JobAction.RESTORE_IN_PLACE,
            JobAction.RESTORE_IN_PLACE,
            JobAction.RESTORE_AS_GROUP,
            JobAction.RESTORE_AS_GROUP,
            JobAction.RESTORE_AS_GROUP,
            JobAction.COPY_BACKUP,
            JobAction.COPY_BACKUP,
            JobAction.DELETE_BACKUP,
            JobAction.HOLD_BACKUP,
            JobAction.UNHOLD_BACKUP);

    private final Deployment deployment;
    private final RandomGenerator random;
    private final BackupCatalog backups;
    private final GroupSpec spec;
    private final String cloneName;

    RandomOperations(Deployment deployment, BackupCatalog backups, GroupSpec spec, String cloneName) {
        this.deployment = deployment;
        this.random = deployment.scheduler.getRandom();
        this.backups = backups;
        this.spec = spec;
        this.cloneName = cloneName;
    }

    void runStep() {
        Site site = deployment.sites.get(random.nextInt(2));
        String groupName = chooseGroup();
        switch (random.nextInt(40)) {
            case 0, 1 -> deployment.cutLink();
            case 2, 3, 4, 5 -> deployment.healLink();
            case 6 -> cutLinkForLong();
            case 7, 8 -> submitJob(site, groupName, JobAction.TAKEOVER);
            case 9 -> submitJob(site, groupName, random.nextBoolean() ? JobAction.RELEASE : JobAction.RESEED);
            case 10 -> {
                submitInBothRegions(groupName, JobAction.KEEP_BRANCH);
                submitInBothRegions(groupName, JobAction.RESYNC);
            }
            case 11, 12 -> submitInBothRegions(groupName, JobAction.RESYNC);
            case 13, 14, 15 -> applyPlan(site, groupName);
            case 16, 17 -> submitInBothRegions(groupName, JobAction.FAILOVER);
            case 18, 19 -> site.operator().retryOrCancelJob();
            case 20, 21 -> submitInBothRegions(spec.name(), JobAction.START_DRILL);
            case 22, 23 -> submitJob(site, Names.formatDrillName(spec.name()), chooseDrillAction());
            case 24 -> {
                submitJob(site, groupName, JobAction.PAUSE_MIRROR);
                submitJob(site, groupName, JobAction.START_SERVERS);
            }
            case 25 -> submitInBothRegions(groupName, JobAction.RESUME_MIRROR);
            case 26 -> submitJob(site, groupName, JobAction.DELETE_GROUP);
            case 27 -> purgeGroup(site, groupName);
            case 28, 29 -> createIfDeleted(site);
            case 30 -> site.clients().values().forEach(DiskClient::disconnect);
            case 31 -> submitInBothRegions(groupName, JobAction.CREATE_BACKUP);
            default -> useBackup(site, groupName);
        }
    }

    /** Outlasts the period of an automatic takeover in about half of the cases. */
    private void cutLinkForLong() {
        deployment.cutLink();
        deployment.runUpTo(20_000);
        deployment.healLink();
    }

    private JobAction chooseDrillAction() {
        return random.nextInt(3) > 0
                ? JobAction.STOP_DRILL
                : List.of(JobAction.TAKEOVER, JobAction.RELEASE, JobAction.RESYNC, JobAction.FAILOVER)
                        .get(random.nextInt(4));
    }

    void submitInBothRegions(String groupName, JobAction action) {
        deployment.sites.forEach(site -> submitJob(site, groupName, action));
    }

    void submitJob(Site site, String groupName, JobAction action) {
        Status status = findStatus(site, groupName);
        if (status != null) {
            site.operator().submitJob(action, action == JobAction.TAKEOVER && random.nextBoolean(), status);
        }
    }

    /** Other requests may act between the plan's two steps. */
    void applyPlan(Site survivor, String groupName) {
        Site loser = deployment.getPeer(survivor);
        Status kept = findStatus(survivor, groupName);
        Status lost = findStatus(loser, groupName);
        if (kept == null
                || lost == null
                || kept.state() == CustodyState.STANDBY
                || lost.state() == CustodyState.STANDBY) {
            return;
        }
        var keptSide = new PlannedCustody.Side(kept.state(), kept.epoch());
        var lostSide = new PlannedCustody.Side(lost.state(), lost.epoch());
        String takeoverId = keptSide.needsTakeoverAgainst(lostSide)
                ? survivor.operator()
                        .submitJob(
                                new JobParameters(JobAction.TAKEOVER, false, groupName),
                                kept,
                                new PlannedCustody(keptSide, lostSide, null))
                : null;
        deployment.runUpTo(1_000);
        if (random.nextInt(3) == 0) {
            submitJob(survivor, groupName, JobAction.TAKEOVER);
            deployment.runUpTo(500);
        }
        loser.operator()
                .submitJob(
                        new JobParameters(JobAction.RESYNC, false, groupName),
                        lost,
                        new PlannedCustody(lostSide, keptSide, takeoverId));
    }

    private static void purgeGroup(Site site, String groupName) {
        Status status = findStatus(site, groupName);
        if (status != null) {
            site.operator()
                    .submitJob(
                            new JobParameters(JobAction.DELETE_GROUP, false, groupName, JobTarget.PURGE), status, null);
        }
    }

    private void createIfDeleted(Site site) {
        Status status = findStatus(site, spec.name());
        if (status != null && status.deleted()) {
            deployment.record(
                    "create %s again in %s".formatted(spec.name(), site.region().getName()));
            site.tryCall(spec.name(), new GroupRequest.ApplySpec(spec, false));
        }
    }

    /** The backup is read first, so that the oracle knows its content even if it is then deleted. */
    private void useBackup(Site site, String groupName) {
        Detail detail = isPlaced(site, groupName) ? site.tryCall(groupName, new GroupRequest.GetDetail(null)) : null;
        if (detail == null || detail.backups().isEmpty()) {
            return;
        }
        Backup backup = detail.backups().get(random.nextInt(detail.backups().size()));
        for (int remaining = 1 + random.nextInt(2); remaining > 0 && backups.tryReadOnce(site, backup); remaining--) {
            JobAction action = BACKUP_ACTIONS.get(random.nextInt(BACKUP_ACTIONS.size()));
            String newGroup = random.nextInt(3) == 0 ? spec.name() : cloneName;
            String forkId = Names.formatForkId(backup.id());
            boolean restoresFork =
                    BackupFixture.checksClients(action) && backups.wasRead(forkId) && random.nextInt(3) == 0;
            var target = new JobTarget(
                    restoresFork ? forkId : backup.id(), action == JobAction.RESTORE_AS_GROUP ? newGroup : null, false);
            submitBackupJob(
                    site, new JobParameters(action, action == JobAction.RESTORE_IN_PLACE, groupName, target), detail);
            deployment.runUpTo(50);
        }
    }

    /** Submits a job for the region's newest backup, if the region answers and has one. */
    void useNewestBackup(Site site, JobAction action, boolean force, JobTarget target) {
        Detail detail = site.tryCall(spec.name(), new GroupRequest.GetDetail(null));
        if (detail == null || detail.backups().isEmpty()) {
            return;
        }
        Backup backup = Collections.max(detail.backups(), Comparator.comparingLong(Backup::epoch));
        if (backups.tryReadOnce(site, backup)) {
            var parameters = new JobParameters(action, force, spec.name(), target.withBackup(backup.id()));
            submitBackupJob(site, parameters, detail);
        }
    }

    private void submitBackupJob(Site site, JobParameters parameters, Detail detail) {
        if (parameters.action() == JobAction.DELETE_BACKUP) {
            backups.recordDeletionRequest(parameters.target().backupId());
        }
        // A restore in place also runs during a cut, and races with the peer's takeovers.
        JobTarget target =
                parameters.target().withUnreachablePeerAllowed(parameters.action() == JobAction.RESTORE_IN_PLACE);
        site.operator()
                .submitJob(
                        new JobParameters(
                                parameters.action(), parameters.force(), parameters.selectionDigest(), target),
                        detail.status(),
                        null);
    }

    private String chooseGroup() {
        return random.nextInt(3) == 0 && isPlaced(deployment.north, cloneName) ? cloneName : spec.name();
    }

    private static Status findStatus(Site site, String groupName) {
        return isPlaced(site, groupName) ? site.tryCall(groupName, new GroupRequest.GetStatus()) : null;
    }

    static boolean isPlaced(Site site, String groupName) {
        return site.region().getCatalog().listPlacements().stream()
                .anyMatch(placement -> placement.groupName().equals(groupName));
    }
}
