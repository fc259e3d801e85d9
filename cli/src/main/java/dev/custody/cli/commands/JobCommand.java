package dev.custody.cli.commands;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.IncompleteException;
import dev.custody.cli.client.JobRunner;
import dev.custody.cli.client.MergedGroup;
import dev.custody.cli.client.RequestIdCheck;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import picocli.CommandLine.Mixin;

/** A command that makes its change by running a job, in one region or under one request ID in both. */
abstract class JobCommand extends ClusterCommand {
    @Mixin
    ChangeOptions changeOptions;

    /** What a command does once a job has finished. */
    interface FollowUp {
        /** For a command that ends with its job. */
        FollowUp NONE = (_, _) -> ExitCode.DONE;

        /** Returns an {@link ExitCode}, which applies only if all the job's groups are done. */
        int awaitEffect(JobView job, Deadline deadline);
    }

    /** Prints the request ID before anything is sent. */
    final JobRunner.Order createOrder(JobAction action, GroupSelection selection, boolean force, JobTarget target) {
        String requestId = changeOptions.getRequestId();
        output.printProgress("request_id: " + requestId);
        return new JobRunner.Order(requestId, action, selection, force, changeOptions.dryRun, target);
    }

    final int runJob(ApiClient region, JobRunner.Order order, FollowUp followUp) {
        return runJobs(List.of(region), order, followUp);
    }

    /** Submits {@code order}, waits unless told not to, prints the result and returns the exit code. */
    final int runJobs(List<ApiClient> regions, JobRunner.Order order, FollowUp followUp) {
        return reportErrors(regions, order, () -> runAndReport(regions, order, getDeadline(), followUp));
    }

    /** Returns the exit code of {@code steps}, or reports how they were interrupted or came into conflict. */
    final int reportErrors(List<ApiClient> regions, JobRunner.Order order, IntSupplier steps) {
        try {
            if (changeOptions.hasExplicitRequestId()) {
                RequestIdCheck.checkAction(getClient(), order);
            }
            return steps.getAsInt();
        } catch (IncompleteException exception) {
            throw new CommandException(
                    ExitCode.INCOMPLETE,
                    "%s; the request may continue. To resume, repeat the command with --request-id %s"
                            .formatted(exception.getMessage(), order.requestId()));
        } catch (ApiException exception) {
            return reportConflict(regions, order, exception);
        }
    }

    /** Asks on the terminal, unless the change is confirmed or a dry run. */
    final void confirmChange(String question) {
        if (!changeOptions.confirmed && !changeOptions.dryRun) {
            askForConfirmation(question);
        }
    }

    /** Submits to every region before it waits for any, and returns their jobs as one. */
    final JobView submitJobs(List<ApiClient> regions, JobRunner.Order order, Deadline deadline, boolean shouldWait) {
        List<JobView> jobs = regions.stream()
                .map(region -> new JobRunner(region, deadline, output::printWarning).submitJob(order))
                .toList();
        return JobView.mergeJobs(
                shouldWait
                        ? JobReport.createWaiter(new ClusterClient(regions), deadline, output)
                                .awaitResults(jobs)
                        : jobs);
    }

    final int runAndReport(List<ApiClient> regions, JobRunner.Order order, Deadline deadline, FollowUp followUp) {
        JobView job = submitJobs(regions, order, deadline, !changeOptions.noWait);
        JobReport report = new JobReport(job);
        int exitCode = report.computeExitCode();
        if (changeOptions.noWait || job.dryRun() || !job.finished() || followUp.equals(FollowUp.NONE)) {
            report.printResult(output);
            return changeOptions.noWait && !job.finished() && exitCode == ExitCode.INCOMPLETE
                    ? ExitCode.DONE
                    : exitCode;
        }
        int followUpExitCode = runFollowUp(job, deadline, followUp);
        return exitCode == ExitCode.DONE ? followUpExitCode : exitCode;
    }

    /** A person gets the results before the wait. The JSON document follows it, because it includes the job's state. */
    private int runFollowUp(JobView job, Deadline deadline, FollowUp followUp) {
        if (!output.isJson()) {
            new JobReport(job).printResult(output);
            return followUp.awaitEffect(job, deadline);
        }
        int exitCode = ExitCode.INCOMPLETE;
        try {
            exitCode = followUp.awaitEffect(job, deadline);
            return exitCode;
        } finally {
            new JobReport(exitCode == ExitCode.DONE ? job.withoutAwaitedGroups() : job).printResult(output);
        }
    }

    /** The API rejects the whole request; scripts see it as a refusal of each selected group. Rethrows other errors. */
    final int reportConflict(List<ApiClient> regions, JobRunner.Order order, ApiException exception) {
        if (exception.getCode() != ApiError.Code.REQUEST_ID_CONFLICT) {
            throw exception;
        }
        String message = String.valueOf(exception.getMessage());
        List<JobView.Result> results = new ClusterClient(regions)
                .queryGroups(order.groups()).groups().stream()
                        .map(MergedGroup::name)
                        .map(name -> new JobView.Result(
                                name, Outcome.REFUSED, RefusalReason.REQUEST_ID_CONFLICT, null, null, message))
                        .toList();
        output.printResult(
                Map.of("request_id", order.requestId(), "results", results),
                () -> "refused (request_id_conflict): " + message);
        return ExitCode.REFUSED;
    }
}
