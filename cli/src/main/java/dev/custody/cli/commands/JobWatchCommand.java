package dev.custody.cli.commands;

import dev.custody.api.model.JobState;
import dev.custody.api.model.JobView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.RequestJobs;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "watch",
        description = "Wait for a job, and for a resync's groups to be protected. Exit with its outcome.")
final class JobWatchCommand extends ClusterCommand {
    /** Covers the time between the submissions of a plan to its two regions. */
    private static final Duration MISSING_GROUPS_TIMEOUT = Duration.ofMinutes(1);

    @Mixin
    private JobReference jobReference;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Default: no limit.")
    private @Nullable Duration timeout;

    @Override
    @Nullable
    Duration findTimeout() {
        return timeout;
    }

    /** The request may have no part in the other region. */
    @Override
    boolean checksSilentRegions() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        Deadline deadline = getDeadline();
        RequestJobs jobs = jobReference
                .findJobs(cluster, output)
                .awaitMissingGroups(jobReference.restrictClient(cluster), deadline.limitTo(MISSING_GROUPS_TIMEOUT));
        JobView job = jobs.withParts(
                        JobReport.createWaiter(cluster, deadline, output).awaitProtection(jobs.parts()))
                .mergeParts();
        JobReport report = new JobReport(job);
        report.printStatus(output);
        int exitCode = report.computeExitCode();
        return exitCode == ExitCode.DONE && job.state() != JobState.DONE ? ExitCode.INCOMPLETE : exitCode;
    }
}
