package dev.custody.cli.commands;

import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "show", description = "Show a job's outcome for each group.")
final class JobShowCommand extends ClusterCommand {
    @Mixin
    private JobReference jobReference;

    @Override
    int runCommand(ClusterClient cluster) {
        new JobReport(jobReference.findJob(cluster)).printResult(output);
        return ExitCode.DONE;
    }
}
