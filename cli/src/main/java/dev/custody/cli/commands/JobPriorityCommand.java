package dev.custody.cli.commands;

import dev.custody.api.model.JobProgress;
import dev.custody.api.model.JobView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "priority", description = "Change the priority that a resync's transfers have on the link.")
final class JobPriorityCommand extends ClusterCommand {
    @Mixin
    private JobReference jobReference;

    @Parameters(index = "1", paramLabel = "PRIORITY", description = "1 goes first. A group's default is 5.")
    private int priority;

    @Mixin
    private ChangeOptions changeOptions;

    @Override
    int runCommand(ClusterClient cluster) {
        JobView job = jobReference.findJob(cluster);
        JobProgress progress =
                cluster.getRegion(job.region()).setJobPriority(job.requestId(), priority, changeOptions.dryRun);
        if (changeOptions.dryRun) {
            output.printProgress("dry run: nothing changed");
        }
        output.printResult(progress, new TransferReport(progress)::formatText);
        return ExitCode.DONE;
    }
}
