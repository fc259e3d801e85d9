package dev.custody.cli.commands;

import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "progress", description = "Show a resync's bytes, rate, link use and remaining time.")
final class JobProgressCommand extends ClusterCommand {
    @Mixin
    private JobReference jobReference;

    @Override
    boolean acceptsPartialAnswers() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        TransferReport.queryJobs(
                        jobReference.findJobs(cluster, output).parts(),
                        job -> cluster.getRegion(job.region()).getJobProgress(job.requestId()))
                .printResult(output);
        return ExitCode.DONE;
    }
}
