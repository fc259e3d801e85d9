package dev.custody.group.primary;

import dev.custody.custody.Refusal;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest.Attempt;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.RequestTable;
import dev.custody.group.state.ServerStops;
import dev.custody.model.BlockBatch;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of an operator's request on its way through the primary. Unless it is a dry run, it ends with an entry in
 * the request table, and the answer is always read from there. A copy of it, however late, gets the same answer.
 *
 * @param answerFromTable responds with the request table's entry, once that is committed and no longer running
 * @param preconditions those of the action
 * @param extendRefusal adds the effects that the attempt has already had
 */
public record AttemptRun(
        PrimaryContext context,
        Attempt attempt,
        JobAction action,
        Consumer<GroupReply> respond,
        Runnable answerFromTable,
        Refusal.Check preconditions,
        UnaryOperator<Refusal> extendRefusal) {
    public AttemptRun(
            PrimaryContext context,
            Attempt attempt,
            JobAction action,
            Consumer<GroupReply> respond,
            Runnable answerFromTable) {
        this(context, attempt, action, respond, answerFromTable, () -> null, UnaryOperator.identity());
    }

    public void runAction(GroupAction groupAction) {
        Refusal.Check check = () -> groupAction.checkPreconditions(new ChangeRules(context), attempt.expectedEpoch());
        var run = new AttemptRun(context, attempt, action, respond, answerFromTable, check, extendRefusal);
        if (run.isAllowed()) {
            groupAction.execute(run);
        }
    }

    /** Ends the attempt unless it is open, and its preconditions and then {@code checks} hold. Call it after every wait. */
    public boolean isAllowed(Refusal.Check... checks) {
        return !answerIfClosed() && !refuseIfPresent(Refusal.findFirst(preconditions, () -> Refusal.findFirst(checks)));
    }

    /**
     * Answers if the attempt must not be evaluated, and returns whether it did. An abort or a copy of the
     * attempt may have been logged during any wait.
     */
    public boolean answerIfClosed() {
        RequestTable.Entry entry = context.getProposed().getRequests().findEntry(attempt.requestId());
        if (entry != null && entry.conflictsWith(action)) {
            publishResult(CommandResults.createConflict(attempt.requestId(), getEpoch()));
        } else if (attempt.dryRun()) {
            return false;
        } else if (entry != null && entry.answersAttempt(attempt.number())) {
            answerFromTable.run();
        } else if (context.getProposed().getRequests().hasExpired(attempt.requestId(), attempt.requestRecordCount())) {
            publishResult(CommandResults.createExpired(attempt.requestId(), getEpoch()));
        } else if (!context.continuesTerm(attempt.term())) {
            ServerStops stops = context.getProposed().getServerStops();
            closeAttempt(CommandResults.createInterrupted(attempt.requestId(), getEpoch(), stops));
        } else {
            return false;
        }
        return true;
    }

    /** Returns whether the attempt's result has been proposed. */
    boolean hasResult() {
        RequestTable.Entry entry = context.getProposed().getRequests().findEntry(attempt.requestId());
        return entry != null && entry.answersAttempt(attempt.number());
    }

    /** Returns this attempt, with an answer that is sent only once {@code wait} runs its argument. */
    public AttemptRun withAnswerAfter(Consumer<Runnable> wait) {
        return new AttemptRun(
                context, attempt, action, respond, () -> wait.accept(answerFromTable), preconditions, extendRefusal);
    }

    AttemptRun withRefusalExtension(UnaryOperator<Refusal> extension) {
        return new AttemptRun(context, attempt, action, respond, answerFromTable, preconditions, extension);
    }

    /** Returns this attempt, whose dry run reports the present epoch, which the client then confirms. */
    public AttemptRun withPresentEpochInDryRun() {
        Consumer<GroupReply> respondWithEpoch = reply -> {
            CommandResult result = ((GroupReply.Command) reply).result();
            respond.accept(new GroupReply.Command(new CommandResult(
                    result.outcome(), result.reason(), result.message(), getEpoch(), null, result.backupId())));
        };
        return attempt.dryRun() ? new AttemptRun(context, attempt, action, respondWithEpoch, answerFromTable) : this;
    }

    /** Ends the attempt if {@code refusal} is not null, and returns whether it did. */
    public boolean refuseIfPresent(@Nullable Refusal refusal) {
        return refuseIfPresent(refusal, null);
    }

    public boolean refuseIfPresent(@Nullable Refusal refusal, @Nullable UUID peerTakeoverId) {
        if (refusal != null) {
            closeAttempt(CommandResults.createRefused(extendRefusal.apply(refusal), getEpoch(), peerTakeoverId));
        }
        return refusal != null;
    }

    public void closeAttempt(CommandResult result) {
        finish(result, GroupCommand.CloseAttempt::new);
    }

    public void finishAsDone(String message, Function<RequestTable.Entry, GroupCommand> createCommand) {
        finish(CommandResults.createDone(message, getEpoch()), createCommand);
    }

    /** Logs the command, which carries the result, and answers. A dry run only answers. */
    public void finish(CommandResult result, Function<RequestTable.Entry, GroupCommand> createCommand) {
        finish(result, createCommand, null);
    }

    public void finish(
            CommandResult result,
            Function<RequestTable.Entry, GroupCommand> createCommand,
            @Nullable BlockBatch blocks) {
        if (attempt.dryRun()) {
            publishResult(
                    result.outcome() == Outcome.RUNNING
                            ? CommandResults.createDone(result.message(), result.epoch())
                            : result);
            return;
        }
        var entry = context.createEntry(attempt.requestId(), action, attempt.number(), attempt.operator(), result);
        context.propose(createCommand.apply(entry), blocks);
        answerFromTable.run();
    }

    private void publishResult(CommandResult result) {
        context.publish(() -> respond.accept(new GroupReply.Command(result)));
    }

    /** Returns null in a dry run, which creates no backup. */
    public @Nullable String generateBackupId() {
        return attempt.dryRun() ? null : context.generateBackupId();
    }

    public long getEpoch() {
        return context.getProposedEpoch();
    }
}
