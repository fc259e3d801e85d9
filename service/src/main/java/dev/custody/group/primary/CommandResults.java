package dev.custody.group.primary;

import dev.custody.custody.Refusal;
import dev.custody.group.state.ServerStops;
import dev.custody.model.CommandResult;
import dev.custody.model.NameLists;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerStopText;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Factories of {@link CommandResult}. */
public final class CommandResults {
    /** A result stays in the replicated state. */
    private static final int MAX_NAMED_SERVER_COUNT = 32;

    private CommandResults() {}

    public static CommandResult createDone(String message, long epoch) {
        return new CommandResult(Outcome.DONE, null, message, epoch, null, null);
    }

    public static CommandResult createRunning(String message, long epoch) {
        return new CommandResult(Outcome.RUNNING, null, message, epoch, null, null);
    }

    public static CommandResult createRefused(Refusal refusal, long epoch, @Nullable UUID peerTakeoverId) {
        return new CommandResult(Outcome.REFUSED, refusal.reason(), refusal.message(), epoch, peerTakeoverId, null);
    }

    public static CommandResult createConflict(String requestId, long epoch) {
        String message =
                "request ID %s was used for another command. Next: repeat this one with a new ID".formatted(requestId);
        return createRefused(new Refusal(RefusalReason.REQUEST_ID_CONFLICT, message), epoch, null);
    }

    public static CommandResult createExpired(String requestId, long epoch) {
        String message =
                "the group has handled too many requests since request ID %s was submitted, and no longer knows its result; it cannot act now. Next: check `custody group history`"
                        .formatted(requestId);
        return new CommandResult(Outcome.FAILED, null, message, epoch, null, null);
    }

    public static CommandResult createInterrupted(String requestId, long epoch, ServerStops stops) {
        String message = "interrupted; %s. Next: repeat the command with --request-id %s%s"
                .formatted(ServerStopText.ABORTED_EFFECT, requestId, describeAbandonedStop(requestId, stops));
        return new CommandResult(Outcome.INTERRUPTED, null, message, epoch, null, null);
    }

    public static CommandResult createCancelled(String requestId, long epoch, ServerStops stops) {
        String message = "cancelled before its point of no return; " + ServerStopText.ABORTED_EFFECT
                + describeAbandonedStop(requestId, stops);
        return new CommandResult(Outcome.CANCELLED, null, message, epoch, null, null);
    }

    /** Names the servers that a request which has not acted has killed, or may yet kill. */
    static String describeAbandonedStop(String requestId, ServerStops stops) {
        return describeServers(ServerStopText.STOPPING_PREFIX, stops.listStoppingServers(requestId))
                + describeKilled(stops.listKilledServers(requestId));
    }

    public static String describeKilled(List<String> killedNames) {
        return describeServers(ServerStopText.KILLED_PREFIX, killedNames);
    }

    public static String describeUnstopped(StopResult result) {
        return describeServers(ServerStopText.UNSTOPPED_PREFIX, result.unstoppedNames())
                + describeKilled(result.killedNames());
    }

    private static String describeServers(String prefix, List<String> serverNames) {
        return serverNames.isEmpty()
                ? ""
                : "; " + prefix + NameLists.abbreviateNames(serverNames, MAX_NAMED_SERVER_COUNT);
    }
}
