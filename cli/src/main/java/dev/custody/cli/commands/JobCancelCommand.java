package dev.custody.cli.commands;

import dev.custody.api.model.JobState;
import dev.custody.api.model.JobView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RequestJobs;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "cancel", description = "Cancel a job for the groups that have not passed their point of no return.")
final class JobCancelCommand extends ClusterCommand {
    @Mixin
    private JobReference jobReference;

    @Mixin
    private ChangeOptions changeOptions;

    /** The request may have no part in the other region. */
    @Override
    boolean checksSilentRegions() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        RequestJobs jobs = jobReference.findJobs(
                cluster, output, changeOptions.dryRun ? ApiClient::findJob : ApiClient::findOrFenceJob);
        JobView job = jobs.mergeParts();
        if (jobs.mayHaveSilentPart()) {
            reportIncomplete("nothing is cancelled in the region that did not answer");
        } else if (jobs.mayHaveSilentTakeover()) {
            reportIncomplete(
                    "the plan's takeovers are not cancelled in the region that did not answer; repeat this command once it answers");
        } else if (job.finished() && !new JobReport(job).hasRetryableGroup()) {
            output.printWarning(
                    job.state() == JobState.RUNNING
                            ? "job %s has no group before its point of no return; its transfers continue"
                                    .formatted(job.requestId())
                            : "job %s has already finished; no group is queued or running".formatted(job.requestId()));
        } else if (changeOptions.dryRun) {
            output.printProgress(
                    "dry run: the queued and retryable groups would be cancelled, and the running ones if still possible");
        }
        if (changeOptions.dryRun) {
            new JobReport(job).printResult(output);
            return ExitCode.DONE;
        }
        job = cancelJobs(cluster, jobs).mergeParts();
        new JobReport(job).printResult(output);
        return (job.finished() || changeOptions.noWait) && jobs.missingGroupCount() == 0
                ? ExitCode.DONE
                : ExitCode.INCOMPLETE;
    }

    private RequestJobs cancelJobs(ClusterClient cluster, RequestJobs jobs) {
        List<JobView> parts = jobs.parts().stream()
                .map(job -> cluster.getRegion(job.region()).cancelJob(job.requestId()))
                .toList();
        if (parts.getFirst().planGroupCount() != null) {
            RequestJobs.findPlanTakeovers(jobReference.restrictClient(cluster), jobs.requestId())
                    .forEach(takeover -> cluster.getRegion(takeover.region()).cancelJob(takeover.requestId()));
        }
        return jobs.withParts(
                changeOptions.noWait
                        ? parts
                        : JobReport.createWaiter(cluster, getDeadline(), output).awaitResults(parts));
    }
}
