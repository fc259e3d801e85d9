package dev.custody.group.command;

import dev.custody.custody.RegionCustody;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.OtherGroups;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.RequestTable;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerCondition;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Delays the result of a command that starts managed servers until they run, and makes it a failure if they do not. */
public record ServerStartWaiter(
        PrimaryContext context, GroupMirror mirror, ServerControl servers, OtherGroups otherGroups) {
    /** Exceeds the time for which a silent host delays the later servers. */
    private static final Duration START_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(4);

    private interface ServerQuery {
        /** {@code callback} receives null if there is no answer. */
        void listServersNotRunning(Consumer<@Nullable List<ServerCondition>> callback);
    }

    /** A plan's takeover does not wait, so that no server can hold up the plan's resync. */
    public Consumer<GroupReply> wrapResponder(GroupRequest<?> request, Consumer<GroupReply> respond) {
        if (request.isDiskRequest()) {
            return respond;
        }
        return switch (request) {
            case GroupRequest.TakeOver takeOver
            when !takeOver.attempt().dryRun() && takeOver.planned() == null ->
                wrapResponder(takeOver.attempt().requestId(), JobAction.TAKEOVER, JobTarget.NONE, respond);
            case GroupRequest.Change change
            when !change.attempt().dryRun() ->
                wrapResponder(change.attempt().requestId(), change.action(), change.target(), respond);
            case GroupRequest.AbortAttempt abort ->
                wrapResponder(abort.requestId(), abort.action(), abort.target(), respond);
            default -> respond;
        };
    }

    private Consumer<GroupReply> wrapResponder(
            String requestId, JobAction action, JobTarget target, Consumer<GroupReply> respond) {
        return reply -> {
            CommandResult result = ((GroupReply.Command) reply).result();
            ServerQuery query = result.outcome() == Outcome.DONE ? findQuery(action, target, result.epoch()) : null;
            if (query == null) {
                respond.accept(reply);
            } else {
                long deadlineMillis = context.getLoop().getMonotonicMillis() + START_TIMEOUT.toMillis();
                pollServers(
                        query,
                        deadlineMillis,
                        conditions -> auditAndRespond(requestId, addConditions(result, conditions), respond));
            }
        };
    }

    /** A failure is an entry of its own. The request's stays done, so a retry checks the servers without acting again. */
    private void auditAndRespond(String requestId, CommandResult result, Consumer<GroupReply> respond) {
        Runnable sendResult = () -> respond.accept(new GroupReply.Command(result));
        RequestTable.Entry entry = context.getProposed().getRequests().findEntry(requestId);
        if (result.outcome() == Outcome.DONE || entry == null) {
            sendResult.run();
        } else if (!context.isStopped()) {
            context.propose(new GroupCommand.CloseAttempt(new RequestTable.Entry(
                    Names.formatServerFailureId(requestId),
                    entry.action(),
                    entry.attemptNumber(),
                    entry.operator(),
                    context.getLoop().getWallClockMillis(),
                    result)));
            context.getLog().runAfterCommit(sendResult);
        }
    }

    /** Returns null if the command, which ended at {@code epoch}, starts no server. */
    private @Nullable ServerQuery findQuery(JobAction action, JobTarget target, long epoch) {
        RegionCustody custody = context.getCommitted().getCustody();
        return switch (action) {
            case TAKEOVER, RESTORE_IN_PLACE ->
                custody.activeSinceEpoch() == epoch
                        ? callback -> callback.accept(servers.listServersNotRunning())
                        : null;
            case FAILOVER -> servers.hasManagedServers() ? this::queryPeer : null;
            case START_DRILL, RESTORE_AS_GROUP ->
                target.startServers() ? callback -> queryClone(target, callback) : null;
            default -> null;
        };
    }

    private void queryPeer(Consumer<@Nullable List<ServerCondition>> callback) {
        mirror.readFreshReport(
                QUERY_TIMEOUT, report -> callback.accept(report == null ? null : report.serversNotRunning()));
    }

    private void queryClone(JobTarget target, Consumer<@Nullable List<ServerCondition>> callback) {
        otherGroups.callGroup(
                target.newGroup() == null ? Names.formatDrillName(context.getGroupName()) : target.newGroup(),
                new GroupRequest.GetQuickStatus(),
                QUERY_TIMEOUT,
                status -> callback.accept(status.serversNotRunning()),
                () -> callback.accept(null));
    }

    private void pollServers(
            ServerQuery query, long deadlineMillis, Consumer<@Nullable List<ServerCondition>> callback) {
        if (context.isStopped()) {
            return;
        }
        query.listServersNotRunning(conditions -> {
            boolean isPending = conditions == null || conditions.stream().anyMatch(ServerCondition::mayStillStart);
            if (isPending && context.getLoop().getMonotonicMillis() < deadlineMillis) {
                context.getLoop().schedule(POLL_INTERVAL, () -> pollServers(query, deadlineMillis, callback));
            } else {
                callback.accept(conditions);
            }
        });
    }

    private static CommandResult addConditions(CommandResult result, @Nullable List<ServerCondition> conditions) {
        if (conditions != null && conditions.isEmpty()) {
            return result;
        }

        String problem = conditions == null
                ? "no report on the servers arrived within %d s".formatted(START_TIMEOUT.toSeconds())
                : conditions.stream()
                        .map(ServerCondition::formatText)
                        .collect(Collectors.joining(", ", "not running: ", ""));
        return new CommandResult(
                Outcome.FAILED,
                RefusalReason.SERVERS_NOT_RUNNING,
                result.message() + "; " + problem,
                result.epoch(),
                result.peerTakeoverId(),
                result.backupId(),
                result.downtimeMillis());
    }
}
