package dev.custody.simulator;

import dev.custody.control.jobs.Job;
import dev.custody.group.rpc.GroupReply.Detail;
import dev.custody.group.rpc.GroupReply.HistoryEvent;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.simulator.SessionRecorder.Claim;
import dev.custody.simulator.SessionRecorder.Session;
import java.util.List;

/**
 * What a finished run knows of one group in one region.
 *
 * @param jobs all the region's, because a clone is created by a job of its origin
 */
record RegionRecord(
        String regionName,
        Detail detail,
        List<Session> sessions,
        List<Claim> claims,
        List<Claim> branchClaims,
        List<Job> jobs) {
    String getGroupName() {
        return detail.status().name();
    }

    static CommandResult getResult(Job job) {
        return job.groups().getFirst().result();
    }

    static JobAction getAction(Job job) {
        return job.definition().parameters().action();
    }

    /** A release, a deletion or a failover that fails has released custody, without the peer following. */
    static boolean hasActed(Job job) {
        CommandResult result = getResult(job);
        return result.outcome() == Outcome.DONE
                || (result.outcome() == Outcome.FAILED
                        && (getAction(job) == JobAction.FAILOVER
                                || result.reason() == RefusalReason.SERVERS_NOT_RUNNING
                                || result.reason() == RefusalReason.FINAL_SNAPSHOT_MISSING));
    }

    static boolean hasKeptFinalState(Job job) {
        return getAction(job) == JobAction.DELETE_GROUP
                && hasActed(job)
                && !getTarget(job).purge();
    }

    static JobTarget getTarget(Job job) {
        return job.definition().parameters().target();
    }

    /** A suffix after a slash tells apart two entries of one request. */
    Job getJob(String requestId) {
        String jobId = requestId.split("/", -1)[0];
        return jobs.stream()
                .filter(job -> job.getRequestId().equals(jobId))
                .findFirst()
                .orElseThrow();
    }

    List<Job> listOwnJobs() {
        return jobs.stream()
                .filter(job -> getSourceName(job).equals(getGroupName()))
                .toList();
    }

    List<Job> listDoneJobs(JobAction... actions) {
        return listOwnJobs().stream()
                .filter(job -> List.of(actions).contains(getAction(job))
                        && getResult(job).outcome() == Outcome.DONE)
                .toList();
    }

    /** Returns whether {@code job}, if it acts, creates this group as a clone. */
    boolean isCloneTarget(Job job) {
        return getGroupName()
                .equals(
                        getAction(job) == JobAction.START_DRILL
                                ? Names.formatDrillName(getSourceName(job))
                                : getTarget(job).newGroup());
    }

    /** Returns whether {@code event} created this group as a clone. The origin's history has an event too. */
    boolean isCloneCreation(HistoryEvent event) {
        return List.of("restore_as_group", "start_drill").contains(event.action())
                && (event.requestId().contains("/")
                        || !getSourceName(getJob(event.requestId())).equals(getGroupName()));
    }

    /** Returns whether {@code event} replaced the disks' content, at a new epoch. */
    boolean replacesContent(HistoryEvent event) {
        return List.of("create", "restore_in_place").contains(event.action()) || isCloneCreation(event);
    }

    boolean wasReplaced(long afterEpoch, long lastEpoch) {
        return detail.history().stream()
                .anyMatch(event -> event.epoch() > afterEpoch && event.epoch() <= lastEpoch && replacesContent(event));
    }

    boolean issuesEpoch(HistoryEvent event) {
        return event.action().equals("takeover") || replacesContent(event);
    }

    List<Long> listIssuedEpochs() {
        return detail.history().stream()
                .filter(this::issuesEpoch)
                .map(HistoryEvent::epoch)
                .toList();
    }

    private static String getSourceName(Job job) {
        return job.definition().groups().getFirst().name();
    }
}
