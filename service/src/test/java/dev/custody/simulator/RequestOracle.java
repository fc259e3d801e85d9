package dev.custody.simulator;

import static dev.custody.simulator.RegionRecord.getAction;
import static dev.custody.simulator.RegionRecord.getResult;
import static dev.custody.simulator.RegionRecord.getTarget;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.Job;
import dev.custody.group.rpc.GroupReply.HistoryEvent;
import dev.custody.model.AuditEvent;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.PlannedCustody;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks one region's job results against a group's history and its remaining backups, after a run. */
record RequestOracle(RegionRecord local, RegionRecord peer, BackupCatalog backups) {
    void checkRequests() {
        checkHistory();
        checkEpochs();
        checkBackupList();
        checkHolds();
        local.listDoneJobs(JobAction.RESYNC).forEach(this::checkPlan);
    }

    /** Each change has a job that reports it, except for automatic takeovers and those that end the peer's failover. */
    private void checkHistory() {
        List<String> changeIds = new ArrayList<>();
        List<String> cloneIds = new ArrayList<>();
        for (HistoryEvent event : local.detail().history()) {
            if (local.isCloneCreation(event)) {
                cloneIds.add(local.getJob(event.requestId()).getRequestId());
            } else if (!event.action().equals("create")
                    && !isUnrequestedTakeover(event)
                    && !isAutomaticRelease(event)) {
                changeIds.add(event.requestId());
            }
        }
        assertThat(changeIds)
                .as("requests that changed %s", describeGroup())
                .containsExactlyInAnyOrderElementsOf(listActedIds(local.listOwnJobs().stream()));
        assertThat(cloneIds)
                .as("requests that created %s", describeGroup())
                .containsExactlyInAnyOrderElementsOf(
                        listActedIds(local.jobs().stream().filter(local::isCloneTarget)));
    }

    /** It follows a resync that a deletion has survived. */
    static boolean isAutomaticRelease(HistoryEvent event) {
        return event.action().equals("release") && event.operator().equals(AuditEvent.AUTOMATIC_ACTOR);
    }

    private boolean isUnrequestedTakeover(HistoryEvent event) {
        return event.action().equals("takeover")
                && (event.operator().equals(AuditEvent.AUTOMATIC_ACTOR)
                        || (event.requestId().startsWith(peer.regionName())
                                && getAction(peer.getJob(event.requestId())) == JobAction.FAILOVER));
    }

    private static List<String> listActedIds(Stream<Job> jobs) {
        return jobs.filter(RegionRecord::hasActed).map(Job::getRequestId).toList();
    }

    private void checkEpochs() {
        assertThat(local.listIssuedEpochs())
                .as("epochs issued by %s", describeGroup())
                .doesNotHaveDuplicates()
                .noneMatch(peer.listIssuedEpochs()::contains);
        for (Job job : local.listDoneJobs(JobAction.RESYNC, JobAction.FAILOVER)) {
            assertThat(getResult(job).epoch())
                    .as("epoch followed after %s", job.getRequestId())
                    .isGreaterThan(job.definition().groups().getFirst().epoch())
                    .isIn(peer.listIssuedEpochs());
        }
    }

    /** A copy and a deletion of one backup have no known order, so either outcome is legal then. */
    private void checkBackupList() {
        Set<String> expectedIds = local
                .listDoneJobs(
                        JobAction.RESYNC,
                        JobAction.RESEED,
                        JobAction.RESTORE_IN_PLACE,
                        JobAction.KEEP_BRANCH,
                        JobAction.CREATE_BACKUP)
                .stream()
                .map(job -> getResult(job).backupId())
                .collect(Collectors.toSet());
        local.listOwnJobs().stream()
                .filter(RegionRecord::hasKeptFinalState)
                .forEach(job -> expectedIds.add(getResult(job).backupId()));
        expectedIds.addAll(listTargetIds(peer.listDoneJobs(JobAction.COPY_BACKUP)));
        expectedIds.removeAll(listTargetIds(local.listDoneJobs(JobAction.DELETE_BACKUP)));
        expectedIds.addAll(listKeptBranchIds());
        Set<String> allowedIds = new HashSet<>(expectedIds);
        peer.listDoneJobs(JobAction.RESYNC, JobAction.RESEED, JobAction.CREATE_BACKUP)
                .forEach(job -> allowedIds.add(getResult(job).backupId()));
        local.detail().backups().stream()
                .filter(this::isBranchOfDeletedBackup)
                .forEach(label -> allowedIds.add(label.id()));
        allowedIds.addAll(listTargetIds(peer.listOwnJobs().stream()
                .filter(job -> getAction(job) == JobAction.COPY_BACKUP
                        && List.of(Outcome.DONE, Outcome.FAILED)
                                .contains(getResult(job).outcome()))
                .toList()));
        assertThat(local.detail().backups().stream().map(Backup::id).collect(Collectors.toSet()))
                .as("backups of %s", describeGroup())
                .matches(ids -> ids.containsAll(expectedIds), "has all of " + expectedIds)
                .isSubsetOf(allowedIds);
    }

    /** A branch that is kept again after its backup's deletion gets the same ID, so the later request decides. */
    private Set<String> listKeptBranchIds() {
        Set<String> keptIds = new HashSet<>();
        for (HistoryEvent event : local.detail().history()) {
            if (event.action().equals("keep_branch")) {
                keptIds.add(getResult(local.getJob(event.requestId())).backupId());
            } else if (event.action().equals("delete_backup")) {
                keptIds.remove(getTarget(local.getJob(event.requestId())).backupId());
            }
        }
        return keptIds;
    }

    /** A branch is the last copy of a backup that the peer deleted before it had copied it. */
    private boolean isBranchOfDeletedBackup(Backup label) {
        return label.cause() == Backup.Cause.PEER_BRANCH
                && listTargetIds(peer.listDoneJobs(JobAction.DELETE_BACKUP)).stream()
                        .anyMatch(id ->
                                backups.getContent(id).label().spannedEpochs().contains(label.epoch()));
    }

    private static List<String> listTargetIds(List<Job> jobs) {
        return jobs.stream().map(job -> getTarget(job).backupId()).toList();
    }

    private void checkHolds() {
        Set<String> heldIds = new HashSet<>();
        for (HistoryEvent event : local.detail().history()) {
            Supplier<String> getBackupId =
                    () -> getTarget(local.getJob(event.requestId())).backupId();
            switch (event.action()) {
                case "hold_backup" -> heldIds.add(getBackupId.get());
                case "unhold_backup" -> heldIds.remove(getBackupId.get());
                case "delete_backup" ->
                    assertThat(heldIds).as("held backups at %s", event).doesNotContain(getBackupId.get());
                default -> {
                    // No other event changes a hold.
                }
            }
        }
    }

    /** A plan's resync acts only on the custody that the plan saw, raised by the plan's own takeover. */
    private void checkPlan(Job resync) {
        PlannedCustody planned = resync.definition().groups().getFirst().planned();
        if (planned != null) {
            String takeoverId = planned.peerTakeoverRequestId();
            long survivorEpoch = takeoverId == null
                    ? planned.peer().epoch()
                    : getResult(peer.getJob(takeoverId)).epoch();
            CommandResult result = getResult(resync);
            assertThat(List.of(backups.getContent(result.backupId()).label().epoch(), result.epoch()))
                    .as("epochs of the loser and the survivor in %s", resync.getRequestId())
                    .containsExactly(planned.local().epoch(), survivorEpoch);
        }
    }

    private String describeGroup() {
        return local.getGroupName() + " in " + local.regionName();
    }
}
