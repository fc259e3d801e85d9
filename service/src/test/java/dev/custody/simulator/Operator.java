package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.control.jobs.GroupProgress;
import dev.custody.control.jobs.Job;
import dev.custody.control.jobs.JobDefinition;
import dev.custody.control.jobs.JobParameters;
import dev.custody.control.jobs.JobSubmitter;
import dev.custody.control.jobs.RequestIdConflictException;
import dev.custody.group.rpc.GroupReply.Detail;
import dev.custody.group.rpc.GroupReply.HistoryEvent;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.PlannedCustody;
import dev.custody.model.RefusalReason;
import dev.custody.simulation.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Submits, retries and cancels the jobs of one region, and checks that their results are true and final. */
final class Operator {
    private static final Duration WATCH_INTERVAL = Duration.ofMillis(100);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

    private final Scheduler scheduler;
    private final SimulatedRegion region;
    private final JobSubmitter submitter;
    private final Consumer<String> trace;
    private final List<JobDefinition> jobs = new ArrayList<>();

    /** The jobs of {@link #clearAttachments}, which may begin while a scenario waits for its own. */
    private final Set<String> backgroundRequestIds = new HashSet<>();

    Operator(Scheduler scheduler, SimulatedRegion region, Consumer<String> trace) {
        this.scheduler = scheduler;
        this.region = region;
        this.submitter = new JobSubmitter(region.getJobStore());
        this.trace = trace;
    }

    /** Submits a job for the group whose status, possibly stale by now, is given. */
    void submitJob(JobAction action, boolean force, Status status) {
        submitJob(new JobParameters(action, force, status.name()), status, null);
    }

    /** Returns the request ID. {@code planned} is null unless the job is a step of a resync plan. */
    String submitJob(JobParameters parameters, Status status, PlannedCustody planned) {
        return submitJob(region.getName() + "-" + jobs.size(), parameters, status, planned);
    }

    /** {@code requestId} belongs to an earlier job of either region. In this one, other parameters are a conflict. */
    void reuseRequestId(String requestId, JobParameters parameters, Status status) {
        Job earlier = region.getJobStore().findJob(requestId);
        if (earlier == null) {
            submitJob(requestId, parameters, status, null);
        } else if (!earlier.definition().parameters().equals(parameters)) {
            assertThatThrownBy(() -> submitter.submitJob(requestId, parameters, null, earlier::definition))
                    .isInstanceOf(RequestIdConflictException.class);
        }
    }

    /** Runs {@code onDone} soon after the job's current attempt has ended as done. */
    void watchJob(String requestId, Runnable onDone) {
        watchJob(requestId, onDone, () -> {});
    }

    private void watchJob(String requestId, Runnable onDone, Runnable onFailure) {
        Job job = region.getJobStore().findJob(requestId);
        if (!job.isFinished()) {
            scheduler.schedule(WATCH_INTERVAL, () -> watchJob(requestId, onDone, onFailure));
        } else if (RegionRecord.getResult(job).outcome() == Outcome.DONE) {
            onDone.run();
        } else {
            onFailure.run();
        }
    }

    /** Runs {@code attachment clear} in the background, again and again until it is done. It uses force only after a refusal that names a connected client, if there was one. */
    void clearAttachments(String groupName, Runnable onDone) {
        clearAttachments(groupName, false, onDone);
    }

    private void clearAttachments(String groupName, boolean force, Runnable onDone) {
        var reply = region.callGroup(groupName, new GroupRequest.GetQuickStatus());
        scheduler.schedule(STATUS_TIMEOUT, () -> {
            if (reply.state() != Future.State.SUCCESS) {
                clearAttachments(groupName, force, onDone);
                return;
            }
            var parameters = new JobParameters(JobAction.CLEAR_ATTACHMENTS, force, groupName);
            region.getWritableDiskSets().removeIf(DiskSet::hasEnded);
            String requestId = submitJob(parameters, reply.join(), null);
            backgroundRequestIds.add(requestId);
            watchJob(
                    requestId,
                    onDone,
                    () -> clearAttachments(
                            groupName, force || (namesConnectedClient(requestId) && hadClient(groupName)), onDone));
        });
    }

    private boolean hadClient(String groupName) {
        return region.getWritableDiskSets().stream()
                .anyMatch(disks -> disks.getGroupName().equals(groupName));
    }

    private boolean namesConnectedClient(String requestId) {
        CommandResult result = RegionRecord.getResult(region.getJobStore().findJob(requestId));
        return result.reason() == RefusalReason.CLIENTS_ATTACHED
                && result.message().matches(".* are still connected in [a-z]+: .+ [(]disk .*");
    }

    private String submitJob(String requestId, JobParameters parameters, Status status, PlannedCustody planned) {
        JobDefinition definition = new JobDefinition(
                requestId,
                parameters,
                getName(),
                // A stand-down compares the time with its region's clock, and the oracles compare the others' with the
                // scheduler's.
                parameters.action().isStandDown() ? getWallClockMillis() : scheduler.getTimeMillis(),
                List.of(new JobDefinition.Group(
                        status.name(),
                        status.epoch(),
                        status.requestRecordCount(),
                        planned,
                        !status.runningServers().isEmpty(),
                        null)));
        trace.accept("submit %s at epoch %d: %s, planned=%s"
                .formatted(definition.requestId(), status.epoch(), parameters, planned));
        jobs.add(definition);
        submitDefinition(definition);
        return definition.requestId();
    }

    private long getWallClockMillis() {
        return region.listNodes().getFirst().getProcess().loop().getWallClockMillis();
    }

    List<Job> listJobs() {
        return jobs.stream().map(this::getJob).toList();
    }

    /** Repeats a random earlier request, however old, or cancels the latest. */
    void retryOrCancelJob() {
        if (jobs.isEmpty()) {
            return;
        }
        if (scheduler.getRandom().nextInt(4) == 0) {
            trace.accept("cancel " + jobs.getLast().requestId());
            submitter.cancelJob(getJob(jobs.getLast()));
        } else {
            JobDefinition definition = jobs.get(scheduler.getRandom().nextInt(jobs.size()));
            trace.accept("retry " + definition.requestId());
            submitDefinition(definition);
        }
    }

    /** Only such a takeover leaves the regions without a common snapshot. */
    boolean hasRecoveredFromBackup(String groupName) {
        return listJobs().stream()
                .anyMatch(job -> job.getGroupName(0).equals(groupName)
                        && RegionRecord.getResult(job).message().contains("recovered from backup"));
    }

    CommandResult getResult(int jobIndex) {
        return getJob(jobs.get(jobIndex)).groups().getFirst().result();
    }

    CommandResult getLatestResult() {
        int jobIndex = jobs.size() - 1;
        while (backgroundRequestIds.contains(jobs.get(jobIndex).requestId())) {
            jobIndex--;
        }
        return getResult(jobIndex);
    }

    boolean isIdle(JobAction action) {
        return jobs.stream()
                .filter(job -> job.parameters().action() == action)
                .allMatch(job -> getJob(job).isFinished());
    }

    boolean isIdle() {
        return region.getJobStore().listUnfinishedJobs().stream()
                .map(region.getJobStore()::findJob)
                .allMatch(Job::isFinished);
    }

    /**
     * Checks that exactly the requests reported as done have changed the group, each once. The peer region's failovers appear as
     * takeovers by its operator.
     */
    void checkResults(Detail detail) {
        checkServersStarted();
        Status status = detail.status();
        List<String> doneRequestIds = new ArrayList<>();
        List<String> reportedBackupIds = new ArrayList<>();
        for (JobDefinition definition : jobs) {
            GroupProgress progress = getJob(definition).groups().getFirst();
            boolean hasActed = RegionRecord.hasActed(getJob(definition));
            if (definition.groups().getFirst().name().equals(status.name()) && hasActed) {
                doneRequestIds.add(definition.requestId());
                if (Set.of(JobAction.RESYNC, JobAction.RESEED)
                        .contains(definition.parameters().action())) {
                    reportedBackupIds.add(progress.result().backupId());
                }
            }
        }
        assertThat(detail.history().stream().filter(this::isOwnRequest).map(HistoryEvent::requestId))
                .as("requests that changed %s in %s", status.name(), region.getName())
                .containsExactlyInAnyOrderElementsOf(doneRequestIds);
        assertThat(BackupCatalog.listOriginals(detail, region.getName()).stream()
                        .map(Backup::id))
                .as("backups of %s in %s", status.name(), region.getName())
                .containsExactlyInAnyOrderElementsOf(reportedBackupIds);
    }

    /** Holds with {@link SimulatedServers}, which always start. */
    void checkServersStarted() {
        assertThat(listJobs())
                .map(RegionRecord::getResult)
                .noneMatch(result -> result.reason() == RefusalReason.SERVERS_NOT_RUNNING);
    }

    private boolean isOwnRequest(HistoryEvent event) {
        String peerOperator = region.getName().equals("north") ? "south-operator" : "north-operator";
        boolean endsPeerFailover =
                event.action().equals("takeover") && event.operator().equals(peerOperator);
        return !event.action().equals("create") && !endsPeerFailover && !RequestOracle.isAutomaticRelease(event);
    }

    private String getName() {
        return region.getName() + "-operator";
    }

    private void submitDefinition(JobDefinition definition) {
        submitter.submitJob(definition.requestId(), definition.parameters(), null, () -> definition);
    }

    private Job getJob(JobDefinition definition) {
        return region.getJobStore().findJob(definition.requestId());
    }
}
