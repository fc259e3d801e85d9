package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.Job;
import dev.custody.control.jobs.JobParameters;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupReply.Detail;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.AuditEvent;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.RegionPair;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.simulator.ContinuityChecks.ExpectedBackup;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A region with its operator, its fault injector and one client per group. The methods that wait advance the time. */
record Site(
        Scheduler scheduler,
        SimulatedRegion region,
        Operator operator,
        FaultInjector faults,
        Map<String, DiskClient> clients,
        Map<String, ContinuityChecks> checks) {
    static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

    static Site create(
            Scheduler scheduler,
            RegionPair pair,
            NetworkFabric link,
            List<GroupOracle> groups,
            Consumer<String> trace) {
        SimulatedRegion region = new SimulatedRegion(scheduler, pair, link);
        Map<String, DiskClient> clients = new TreeMap<>();
        Map<String, ContinuityChecks> checks = new TreeMap<>();
        for (GroupOracle group : groups) {
            String groupName = group.getGroupName();
            checks.put(groupName, new ContinuityChecks(group, region.getName()));
            clients.put(groupName, new DiskClient(scheduler, region, groupName, group, checks.get(groupName)));
        }
        var operator = new Operator(scheduler, region, trace);
        return new Site(
                scheduler, region, operator, new FaultInjector(scheduler, region, operator, trace), clients, checks);
    }

    /** The trail must come to hold each of the operator's changes in the group's history, and no other. */
    void checkAuditTrail(String groupName) {
        GroupReply.Detail detail = awaitDetail(groupName);
        Set<String> expected = Stream.concat(
                        detail.history().stream(), detail.specChanges().stream().map(GroupReply.SpecChange::event))
                .filter(event -> !event.requestId().isEmpty())
                .map(event -> event.action() + " " + event.requestId().split("/", 2)[0])
                .collect(Collectors.toSet());
        scheduler.runUntil(
                "the audit trail of %s in %s holds %s".formatted(groupName, region.getName(), expected),
                () -> region.listAuditEvents(groupName).stream()
                        .filter(event -> !List.of("begin_stand_down", "become_standby", "kill_server")
                                .contains(event.action()))
                        .filter(event -> !(List.of("keep_branch", "hold_backup", "unhold_backup")
                                        .contains(event.action())
                                && event.requestId().isEmpty()))
                        .filter(event -> List.of("started", "done").contains(event.outcome()))
                        .map(event -> event.action() + " " + event.requestId())
                        .collect(Collectors.toSet())
                        .equals(expected),
                RECOVERY_TIMEOUT);
        checkAuditedRefusals(groupName);
    }

    /** A conflict is not logged, because the request table's entry for that ID belongs to the other request. */
    private void checkAuditedRefusals(String groupName) {
        List<String> refusedIds = operator.listJobs().stream()
                .filter(job -> IntStream.range(0, job.groups().size())
                        .filter(groupIndex -> job.getGroupName(groupIndex).equals(groupName))
                        .mapToObj(groupIndex -> job.groups().get(groupIndex).result())
                        .anyMatch(result -> result.outcome() == Outcome.REFUSED
                                && result.reason() != RefusalReason.REQUEST_ID_CONFLICT))
                .map(Job::getRequestId)
                .toList();
        scheduler.runUntil(
                "the audit trail of %s in %s holds the refusals of %s"
                        .formatted(groupName, region.getName(), refusedIds),
                () -> region.listAuditEvents(groupName).stream()
                        .filter(event -> event.outcome().equals("refused"))
                        .map(AuditEvent::requestId)
                        .collect(Collectors.toSet())
                        .containsAll(refusedIds),
                RECOVERY_TIMEOUT);
    }

    /** Calls the group through one node after another until it answers. */
    <R extends GroupReply> R awaitReply(String groupName, GroupRequest<R> request) {
        for (int attempt = 0; attempt < RECOVERY_TIMEOUT.toSeconds(); attempt++) {
            CompletableFuture<R> reply = region.callGroup(groupName, request);
            if (scheduler.tryRunUntil(reply::isDone, Duration.ofSeconds(1))) {
                return reply.join();
            }
            reply.cancel(false);
        }
        throw new AssertionError("%s in %s did not answer %s".formatted(groupName, region.getName(), request));
    }

    /** Returns null if the answer takes over a second. */
    <R extends GroupReply> R tryCall(String groupName, GroupRequest<R> request) {
        CompletableFuture<R> reply = region.callGroup(groupName, request);
        return scheduler.tryRunUntil(reply::isDone, Duration.ofSeconds(1)) ? reply.join() : null;
    }

    Status awaitStatus(String groupName) {
        return awaitReply(groupName, new GroupRequest.GetStatus());
    }

    Detail awaitDetail(String groupName) {
        return awaitReply(groupName, new GroupRequest.GetDetail(null));
    }

    void awaitFullReplication() {
        scheduler.runUntil(region.getName() + " is fully replicated", region::isFullyReplicated, RECOVERY_TIMEOUT);
    }

    void awaitJobs() {
        scheduler.runUntil("the jobs of " + region.getName() + " end", operator::isIdle, RECOVERY_TIMEOUT);
    }

    void awaitJobs(JobAction action) {
        scheduler.runUntil(
                "the %s jobs of %s end".formatted(action, region.getName()),
                () -> operator.isIdle(action),
                RECOVERY_TIMEOUT);
    }

    /** Waits for this job alone, and submits it again while a change of primary interrupts it. */
    CommandResult runJob(String groupName, JobAction action, boolean force, JobTarget target) {
        do {
            operator.submitJob(new JobParameters(action, force, groupName, target), awaitStatus(groupName), null);
            awaitJobs(action);
        } while (operator.getLatestResult().outcome() == Outcome.INTERRUPTED);
        return operator.getLatestResult();
    }

    /** Confirms that the group's stale and disconnected clients have stopped. */
    CommandResult clearAttachments(String groupName) {
        CommandResult result;
        do {
            result = runJob(groupName, JobAction.CLEAR_ATTACHMENTS, false, JobTarget.NONE);
        } while (result.reason() == RefusalReason.EPOCH_CHANGED);
        assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.DONE);
        return result;
    }

    /** Runs the clear that the status asks for after a restart of all replicas, unless the peer can still answer. */
    void confirmRestartIfCutOff(String groupName) {
        var status = awaitStatus(groupName);
        String fenced = status.clientEntries().fenced();
        if (fenced != null
                && fenced.contains("old media")
                && (status.peer() == null || !status.peer().reachable())) {
            runJob(groupName, JobAction.CLEAR_ATTACHMENTS, false, JobTarget.NONE);
        }
    }

    void forceTakeover(String groupName) {
        while (awaitStatus(groupName).state() == CustodyState.STANDBY) {
            operator.submitJob(JobAction.TAKEOVER, true, awaitStatus(groupName));
            awaitJobs();
        }
    }

    /** Makes the group's client attach anew, which checks the disks, and returns what they hold. */
    Version awaitVerifiedDisks(String groupName) {
        DiskClient client = clients.get(groupName);
        client.disconnect();
        long readCount = client.getVerifiedReadCount();
        BooleanSupplier isRead = () -> client.getVerifiedReadCount() > readCount;
        long deadlineMillis = scheduler.getTimeMillis() + RECOVERY_TIMEOUT.toMillis();
        if (!scheduler.tryRunUntil(isRead, RECOVERY_TIMEOUT.dividedBy(2))) {
            confirmRestartIfCutOff(groupName);
            scheduler.runUntil(
                    groupName + " is read in " + region.getName(),
                    isRead,
                    Duration.ofMillis(Math.max(0, deadlineMillis - scheduler.getTimeMillis())));
        }
        return client.getAcknowledged();
    }

    void checkBackups(GroupOracle group) {
        Map<String, Version> versions = new HashMap<>();
        for (Backup backup : awaitDetail(group.getGroupName()).backups()) {
            versions.put(
                    backup.id(),
                    group.identifyImage(readImage(group.getGroupName(), backup.id()), "backup " + backup.id()));
        }
        for (ExpectedBackup expected : checks.get(group.getGroupName()).listExpectedBackups()) {
            Version found = versions.get(expected.backupId());
            boolean isExact = expected.mayIncludePeerWrites()
                    ? found.includes(expected.acknowledged())
                    : found.equals(expected.acknowledged())
                            || expected.unanswered().contains(found);
            assertThat(isExact)
                    .as("backup holds %s, expected %s", found, expected)
                    .isTrue();
        }
    }

    /** Reads a backup or, if {@code backupId} is null, the live disks. */
    byte[] readImage(String groupName, String backupId) {
        CompletableFuture<byte[]> image = new CompletableFuture<>();
        DiskSet disks = new DiskSet(
                region.chooseNode().getProcess(),
                () -> image.completeExceptionally(new AssertionError(backupId + " is unreadable")));
        disks.attachDisks(groupName, null, backupId, () -> disks.readImage(image::complete));
        scheduler.runUntil(backupId + " is read", image::isDone, RECOVERY_TIMEOUT);
        disks.close();
        return image.join();
    }
}
