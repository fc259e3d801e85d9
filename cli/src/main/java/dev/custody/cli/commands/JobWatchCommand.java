package dev.custody.cli.commands;

import dev.custody.api.model.JobView;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.JobRunner;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "watch", description = "Wait for a job to finish, and exit with its outcome.")
final class JobWatchCommand extends ClusterCommand {
    @Mixin
    private JobReference jobReference;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Default: no limit.")
    private @Nullable Duration timeout;

    @Override
    int runCommand(ClusterClient cluster) {
        JobView job = jobReference.findJob(cluster);
        JobRunner runner = new JobRunner(cluster.getRegion(job.region()), new Deadline(timeout), output::printWarning);
        JobReport report = new JobReport(runner.awaitJob(job, JobReport.createProgressListener(output)));
        report.printResult(output);
        return report.computeExitCode();
    }
}
