package dev.custody.cli.commands;

import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "show", description = "Show a job's outcome for each group, and which are not yet protected.")
final class JobShowCommand extends ClusterCommand {
    @Mixin
    private JobReference jobReference;

    @Override
    boolean acceptsPartialAnswers() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        new JobReport(jobReference.findJobs(cluster, output).mergeParts()).printStatus(output);
        return ExitCode.DONE;
    }
}
