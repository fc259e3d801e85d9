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
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Mixin;

/** A command that changes custody by running a job in one region. */
abstract class JobSubmitCommand extends ClusterCommand {
    @Mixin
    SelectionOptions selectionOptions;

    @Mixin
    ChangeOptions changeOptions;

    /** What a command does once its job has finished. */
    interface FollowUp {
        /** For a command that ends with its job. */
        FollowUp NONE = (_, _) -> ExitCode.DONE;

        /** Returns an {@link ExitCode}, which applies only if all the job's groups are done. */
        int awaitEffect(JobView job, Deadline deadline);
    }

    /** Reads the selection, and prints the request ID before anything is sent. */
    final JobRunner.Order createOrder(JobAction action, boolean force) {
        GroupSelection selection = selectionOptions.requireSelection();
        String requestId = changeOptions.getRequestId();
        output.printProgress("request_id: " + requestId);
        return new JobRunner.Order(requestId, action, selection, force, changeOptions.dryRun);
    }

    /** Submits {@code order}, waits unless told not to, prints the result and returns the exit code. */
    final int runJob(ApiClient region, JobRunner.Order order, FollowUp followUp) {
        try {
            return submitAndAwait(region, order, followUp);
        } catch (IncompleteException exception) {
            throw new CommandException(
                    ExitCode.INCOMPLETE,
                    "%s; the request may continue. To resume, repeat the command with --request-id %s"
                            .formatted(exception.getMessage(), order.requestId()));
        } catch (ApiException exception) {
            if (exception.getCode() != ApiError.Code.REQUEST_ID_CONFLICT) {
                throw exception;
            }
            return reportConflict(region, order, String.valueOf(exception.getMessage()));
        }
    }

    private int submitAndAwait(ApiClient region, JobRunner.Order order, FollowUp followUp) {
        Deadline deadline = changeOptions.startDeadline();
        JobRunner runner = new JobRunner(region, deadline, output::printWarning);
        JobView job = runner.submitJob(order);
        if (!changeOptions.noWait) {
            job = runner.awaitJob(job, JobReport.createProgressListener(output));
        }
        JobReport report = new JobReport(job);
        report.printResult(output);
        int exitCode = report.computeExitCode();
        if (changeOptions.noWait && !job.finished()) {
            return exitCode == ExitCode.INCOMPLETE ? ExitCode.DONE : exitCode;
        } else if (changeOptions.noWait || job.dryRun() || !job.finished()) {
            return exitCode;
        }
        int followUpExitCode = followUp.awaitEffect(job, deadline);
        return exitCode == ExitCode.DONE ? followUpExitCode : exitCode;
    }

    /** The API rejects the whole request; scripts see it as a refusal of each selected group. */
    private int reportConflict(ApiClient region, JobRunner.Order order, String message) {
        List<JobView.Result> results = new ClusterClient(List.of(region))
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
