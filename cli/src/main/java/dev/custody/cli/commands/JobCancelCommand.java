package dev.custody.cli.commands;

import dev.custody.api.model.JobView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "cancel", description = "Cancel a job for the groups that have not passed their point of no return.")
final class JobCancelCommand extends ClusterCommand {
    @Mixin
    private JobReference jobReference;

    @Mixin
    private ChangeOptions changeOptions;

    @Override
    int runCommand(ClusterClient cluster) {
        JobView job = jobReference.findJob(cluster);
        if (job.finished()) {
            output.printWarning(
                    "job %s has already finished; no group is queued or running".formatted(job.requestId()));
        } else if (changeOptions.dryRun) {
            output.printProgress(
                    "dry run: the queued groups would be cancelled, and the running ones if still possible");
        }
        if (changeOptions.dryRun) {
            new JobReport(job).printResult(output);
            return ExitCode.DONE;
        }
        ApiClient region = cluster.getRegion(job.region());
        job = region.cancelJob(job.requestId());
        if (!changeOptions.noWait) {
            job = new JobRunner(region, changeOptions.startDeadline(), output::printWarning)
                    .awaitJob(job, JobReport.createProgressListener(output));
        }
        new JobReport(job).printResult(output);
        return job.finished() || changeOptions.noWait ? ExitCode.DONE : ExitCode.INCOMPLETE;
    }
}
