package dev.custody.control.jobs;

import dev.custody.model.CommandResult;
import dev.custody.model.Outcome;
import dev.custody.model.ServerStopText;
import org.jspecify.annotations.Nullable;

/**
 * The state of one group in a job. The transitions are QUEUED to RUNNING to a result, QUEUED to CANCELLED, and from a
 * retryable result to CANCELLED or back to QUEUED.
 *
 * @param generation like {@code term}, recorded by the dispatch of the current attempt
 * @param result its {@code peerTakeoverId} is the first one that any attempt saw
 * @param requestRecordCount that of the running attempt's dispatch, if it has one
 * @param effect the result with which the running attempt has acted, if that is logged
 */
public record GroupProgress(
        int attempt,
        int generation,
        long term,
        boolean cancelRequested,
        CommandResult result,
        @Nullable Long requestRecordCount,
        @Nullable CommandResult effect) {
    public GroupProgress(int attempt, int generation, long term, boolean cancelRequested, CommandResult result) {
        this(attempt, generation, term, cancelRequested, result, null, null);
    }

    static GroupProgress createInitial(JobDefinition.Group group) {
        Long epoch = group.epoch();
        CommandResult result = epoch == null
                ? CommandResult.createFailed(
                        null,
                        group.backupId() != null
                                ? "backup %s was not among the confirmed backups, or its group's labels are only estimated, so it was not changed; select it by its ID, with a new request ID"
                                        .formatted(group.backupId())
                                : "the group's primary did not answer at submission, or did not know yet whether the group is split, so nothing was changed; check `custody group show %s`, then submit it with a new request ID"
                                        .formatted(group.name()),
                        0)
                : new CommandResult(Outcome.QUEUED, null, "", epoch, null, null);
        return new GroupProgress(1, 0, 0, false, result);
    }

    public Outcome getOutcome() {
        return result.outcome();
    }

    public boolean isFinished() {
        return getOutcome() != Outcome.QUEUED && getOutcome() != Outcome.RUNNING;
    }

    boolean isRetryable() {
        return isRetryable(result);
    }

    /** Returns the result to log for the primary's answer, which leaves nothing to retry after a cancellation. */
    CommandResult resolveAnswer(CommandResult answer) {
        return cancelRequested && answer.outcome() == Outcome.REFUSED && isRetryable(answer)
                ? cancelRetry(answer)
                : answer;
    }

    GroupProgress applyDispatch(int controllerGeneration, JobEvent.Dispatch dispatch) {
        checkOutcome(Outcome.QUEUED);
        return new GroupProgress(
                attempt,
                controllerGeneration,
                dispatch.term(),
                false,
                replaceOutcome(Outcome.RUNNING, ""),
                dispatch.requestRecordCount(),
                null);
    }

    GroupProgress applyEffect(CommandResult newEffect) {
        checkOutcome(Outcome.RUNNING);
        return new GroupProgress(attempt, generation, term, cancelRequested, result, requestRecordCount, newEffect);
    }

    GroupProgress applyCompletion(CommandResult answer) {
        checkOutcome(Outcome.RUNNING);
        CommandResult merged = cancelRequested && answer.outcome() == Outcome.INTERRUPTED
                ? replaceOutcome(
                        Outcome.CANCELLED, "cancelled before its point of no return; " + describeEffect(answer))
                : result.peerTakeoverId() == null ? answer : answer.withPeerTakeover(result.peerTakeoverId());
        return new GroupProgress(attempt, generation, term, false, merged);
    }

    GroupProgress applyRetry(int nextAttempt) {
        return isRetryable() ? new GroupProgress(nextAttempt, 0, 0, false, replaceOutcome(Outcome.QUEUED, "")) : this;
    }

    GroupProgress applyCancel(boolean endsRetries) {
        return switch (getOutcome()) {
            // No command of a queued attempt has been sent, so there is none to abort.
            case QUEUED ->
                new GroupProgress(
                        attempt,
                        0,
                        0,
                        false,
                        replaceOutcome(
                                Outcome.CANCELLED,
                                "cancelled while queued; "
                                        + (attempt == 1 ? "nothing was changed" : ServerStopText.ABORTED_EFFECT)));
            case RUNNING -> new GroupProgress(attempt, generation, term, true, result, requestRecordCount, effect);
            default ->
                endsRetries && isRetryable()
                        ? new GroupProgress(attempt, generation, term, false, cancelRetry(result))
                        : this;
        };
    }

    private static boolean isRetryable(CommandResult result) {
        return result.outcome() == Outcome.INTERRUPTED
                || (result.outcome() == Outcome.REFUSED
                        && result.reason() != null
                        && result.reason().isRetryable());
    }

    private CommandResult cancelRetry(CommandResult retryable) {
        return replaceOutcome(
                Outcome.CANCELLED,
                "cancelled after its attempt was %s; %s"
                        .formatted(
                                retryable.outcome() == Outcome.REFUSED ? "refused" : "interrupted",
                                describeEffect(retryable)));
    }

    private static String describeEffect(CommandResult aborted) {
        String clauses = ServerStopText.findClauses(aborted.message());
        return ServerStopText.ABORTED_EFFECT + (clauses == null ? "" : "; " + clauses);
    }

    private CommandResult replaceOutcome(Outcome outcome, String message) {
        return new CommandResult(outcome, null, message, result.epoch(), result.peerTakeoverId(), null);
    }

    private void checkOutcome(Outcome expected) {
        if (getOutcome() != expected) {
            throw new IllegalStateException(
                    "attempt=%d has outcome=%s, expected %s".formatted(attempt, getOutcome(), expected));
        }
    }
}
