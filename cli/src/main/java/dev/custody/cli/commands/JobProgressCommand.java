package dev.custody.cli.commands;

import dev.custody.api.model.JobProgress;
import dev.custody.api.model.JobView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "progress", description = "Show a resync's bytes, rate, link use and remaining time.")
final class JobProgressCommand extends ClusterCommand {
    @Mixin
    private JobReference jobReference;

    @Override
    int runCommand(ClusterClient cluster) {
        JobView job = jobReference.findJob(cluster);
        JobProgress progress = cluster.getRegion(job.region()).getJobProgress(job.requestId());
        output.printResult(progress, new TransferReport(progress)::formatText);
        return ExitCode.DONE;
    }
}
