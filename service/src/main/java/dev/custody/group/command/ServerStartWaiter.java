package dev.custody.group.command;

import static java.util.Objects.requireNonNull;

import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.CrossGroupClient;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.RequestTable;
import dev.custody.mirror.PeerReport;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RecoveryTimeline;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerCondition;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Completes the result of a command that starts managed servers once they are ready, and makes it a failure if they are not. */
public record ServerStartWaiter(
        PrimaryContext context, GroupMirror mirror, ServerControl servers, CrossGroupClient crossGroupClient) {
    /** Exceeds the time for which a silent host delays the later servers. It restarts while a server is {@code WAITING}. */
    static final Duration START_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(4);

    /** The peer announces its readiness, so only a failure is found by this poll. */
    private static final long PEER_POLL_INTERVAL_MILLIS = 3_000;

    /** {@code peerReport} is null outside a failover. */
    private record ServerReport(
            List<ServerCondition> conditions, @Nullable PeerReport peerReport, boolean awaitsCrashedServers) {
        ServerReport(List<ServerCondition> conditions, @Nullable PeerReport peerReport) {
            this(conditions, peerReport, false);
        }

        boolean hasAwaitedServer() {
            return mayStillStart(conditions)
                    || (awaitsCrashedServers
                            && conditions.stream().anyMatch(server -> server.state() == ServerCondition.State.CRASHED));
        }
    }

    private interface ServerQuery {
        /** {@code callback} receives null if there is no answer. */
        void readReport(Consumer<@Nullable ServerReport> callback);
    }

    /** Marks the replies that {@link #awaitServers} must complete. A plan's takeover has none, so that no server can hold up the plan's resync. */
    public Consumer<GroupReply> wrapResponder(GroupRequest<?> request, Consumer<GroupReply> respond) {
        if (request.isDiskRequest()) {
            return respond;
        }
        return switch (request) {
            case GroupRequest.TakeOver takeOver
            when !takeOver.attempt().dryRun() && takeOver.planned() == null ->
                wrapResponder(JobAction.TAKEOVER, JobTarget.NONE, respond);
            case GroupRequest.Change change
            when !change.attempt().dryRun() -> wrapResponder(change.action(), change.target(), respond);
            case GroupRequest.AbortAttempt abort -> wrapResponder(abort.action(), abort.target(), respond);
            default -> respond;
        };
    }

    public void awaitServers(GroupRequest.AwaitServers request, Consumer<GroupReply> respond) {
        CommandResult result = request.result();
        context.getLog().runUnderLease(() -> {
            ServerQuery query = findQuery(request.action(), request.target(), result);
            var downtime = new FailoverDowntime(context, request.requestId());
            if (query != null) {
                pollServers(
                        query,
                        computeDeadlineMillis(),
                        report -> auditAndRespond(request.requestId(), addReport(result, report, downtime), respond));
            } else if (needsDowntimeQuery(result)) {
                mirror.readFreshReport(
                        QUERY_TIMEOUT,
                        report ->
                                respond.accept(new GroupReply.Command(downtime.correctResult(result, report, false))));
            } else {
                respond.accept(new GroupReply.Command(result));
            }
        });
    }

    private Consumer<GroupReply> wrapResponder(JobAction action, JobTarget target, Consumer<GroupReply> respond) {
        return reply -> {
            CommandResult result = ((GroupReply.Command) reply).result();
            respond.accept(
                    findQuery(action, target, result) != null || needsDowntimeQuery(result)
                            ? new GroupReply.Command(result, null, true)
                            : reply);
        };
    }

    private static boolean needsDowntimeQuery(CommandResult result) {
        return result.outcome() == Outcome.DONE && FailoverDowntime.mayIncludeOutage(result);
    }

    /** A failure is an entry of its own. The request's stays done, so a retry checks the servers without acting again. */
    private void auditAndRespond(String requestId, CommandResult result, Consumer<GroupReply> respond) {
        Runnable sendResult = () -> respond.accept(new GroupReply.Command(result));
        RequestTable.Entry entry = context.getProposed().getRequests().findEntry(requestId);
        if (result.outcome() == Outcome.DONE || entry == null) {
            sendResult.run();
        } else if (!context.isStopped()) {
            String failureId = Names.formatServerFailureId(requestId);
            context.propose(new GroupCommand.CloseAttempt(
                    context.createEntry(failureId, entry.action(), entry.attemptNumber(), entry.operator(), result)));
            context.getLog().runAfterCommit(sendResult);
        }
    }

    /** Returns null if the command has started no server. */
    private @Nullable ServerQuery findQuery(JobAction action, JobTarget target, CommandResult result) {
        if (result.outcome() != Outcome.DONE) {
            return null;
        }
        ServerQuery localQuery = servers.hasManagedServers()
                ? callback -> callback.accept(new ServerReport(
                        context.getCommitted().getCustody().current().isActive()
                                ? servers.listServersNotRunning()
                                : listAbandonedServers(
                                        context.getRegions().localRegion(),
                                        context.getCommitted().getTimelines().findLatest()),
                        null))
                : null;
        return switch (action) {
            case TAKEOVER, RESTORE_IN_PLACE ->
                context.getCommitted().getCustody().activeSinceEpoch() == result.epoch()
                        ? localQuery
                        : selectRestartedServers(localQuery, servers.listRestartedServers(result.epoch()));
            case START_SERVERS -> localQuery;
            case FAILOVER -> servers.hasManagedServers() ? this::queryPeer : null;
            case START_DRILL, RESTORE_AS_GROUP ->
                target.startServers() ? callback -> queryClone(target, callback) : null;
            default -> null;
        };
    }

    /** A host reports a server's earlier crash until a restart has lasted, so only the timeout ends the wait for a crashed one. */
    private static @Nullable ServerQuery selectRestartedServers(@Nullable ServerQuery query, List<String> names) {
        if (query == null || names.isEmpty()) {
            return null;
        }
        return callback -> query.readReport(report -> callback.accept(new ServerReport(
                requireNonNull(report).conditions().stream()
                        .filter(server -> names.contains(server.name()))
                        .toList(),
                null,
                true)));
    }

    private void queryPeer(Consumer<@Nullable ServerReport> callback) {
        queryPeer(context.getLoop().getMonotonicMillis() + PEER_POLL_INTERVAL_MILLIS, callback);
    }

    private void queryPeer(long pollMillis, Consumer<@Nullable ServerReport> callback) {
        if (context.isStopped()) {
            return;
        }
        PeerReport lastReport = mirror.findPeerReport();
        if (lastReport != null
                && mayStillStart(lastReport.serversNotRunning())
                && context.getLoop().getMonotonicMillis() < pollMillis) {
            context.getLoop().schedule(POLL_INTERVAL, () -> queryPeer(pollMillis, callback));
            return;
        }
        mirror.readFreshReport(
                QUERY_TIMEOUT,
                report -> callback.accept(
                        report == null
                                ? null
                                : new ServerReport(
                                        report.record().custody().isActive()
                                                ? report.serversNotRunning()
                                                : listAbandonedServers(
                                                        context.getRegions().peerRegion(), report.timeline()),
                                        report)));
    }

    /** A region that is no longer active lists no condition, so only its last activation's {@code timeline} shows a readiness. */
    private List<ServerCondition> listAbandonedServers(String regionName, @Nullable RecoveryTimeline timeline) {
        return timeline != null && timeline.startup().readyMillis() != null
                ? List.of()
                : servers.mapHosts().keySet().stream()
                        .map(name -> new ServerCondition(
                                name,
                                regionName,
                                ServerCondition.State.STOPPED,
                                "the region gave the group up before its servers were ready"))
                        .toList();
    }

    private void queryClone(JobTarget target, Consumer<@Nullable ServerReport> callback) {
        crossGroupClient.callGroup(
                target.newGroup() == null ? Names.formatDrillName(context.getGroupName()) : target.newGroup(),
                new GroupRequest.GetQuickStatus(),
                QUERY_TIMEOUT,
                status -> callback.accept(new ServerReport(status.serversNotRunning(), null)),
                () -> callback.accept(null));
    }

    private void pollServers(ServerQuery query, long deadlineMillis, Consumer<@Nullable ServerReport> callback) {
        if (context.isStopped()) {
            return;
        }
        query.readReport(report -> {
            boolean isWaiting = report != null
                    && report.conditions().stream().anyMatch(server -> server.state() == ServerCondition.State.WAITING);
            long nextDeadlineMillis = isWaiting ? computeDeadlineMillis() : deadlineMillis;
            if ((report == null || report.hasAwaitedServer())
                    && context.getLoop().getMonotonicMillis() < nextDeadlineMillis) {
                context.getLoop().schedule(POLL_INTERVAL, () -> pollServers(query, nextDeadlineMillis, callback));
            } else {
                callback.accept(report);
            }
        });
    }

    private long computeDeadlineMillis() {
        return context.getLoop().getMonotonicMillis() + START_TIMEOUT.toMillis();
    }

    private static boolean mayStillStart(List<ServerCondition> conditions) {
        return conditions.stream().anyMatch(ServerCondition::mayStillStart);
    }

    /** A failure has no downtime, because that has not ended. */
    private static CommandResult addReport(
            CommandResult result, @Nullable ServerReport report, FailoverDowntime downtime) {
        if (report != null && report.conditions().isEmpty()) {
            return downtime.correctResult(result, report.peerReport(), true);
        }

        String problem = report == null
                ? "no report on the servers arrived within %d s".formatted(START_TIMEOUT.toSeconds())
                : report.conditions().stream()
                        .map(ServerCondition::formatText)
                        .collect(Collectors.joining(", ", "not running: ", ""));
        return result.withOutcome(Outcome.FAILED, RefusalReason.SERVERS_NOT_RUNNING, result.message() + "; " + problem);
    }
}
