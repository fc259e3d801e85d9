package dev.custody.cli.commands;

import static java.util.Objects.requireNonNullElse;

import dev.custody.api.model.JobState;
import dev.custody.api.model.JobView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.JobWaiter;
import dev.custody.model.NameLists;
import dev.custody.model.Reprotection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Waits until a resync's job has recorded each group that it stood down as protected, or as superseded. */
final class ProtectionWait implements JobCommand.FollowUp {
    private final ClusterClient cluster;
    private final Output output;
    private @Nullable JobView latestJob;

    ProtectionWait(ClusterClient cluster, Output output) {
        this.cluster = cluster;
        this.output = output;
    }

    @Override
    public int awaitEffect(JobView job, Deadline deadline) {
        if (new JobReport(job).listDoneResults().isEmpty()) {
            return ExitCode.DONE;
        }
        ProgressPrinter progress = new ProgressPrinter(output);
        JobWaiter waiter = new JobWaiter(cluster, deadline, output::printWarning, current -> {
            latestJob = current;
            if (current.state() == JobState.RUNNING) {
                progress.printProgress(new JobReport(current).formatProtection(), () -> readTransfers(current));
            }
        });
        JobView endedJob = JobView.mergeJobs(waiter.awaitProtection(waiter.readParts(job)));
        latestJob = endedJob;
        boolean hasUnawaitedGroup = !job.unprotectedGroups().keySet().containsAll(new JobReport(job).listDoneNames());
        if (hasUnawaitedGroup && endedJob.state() != JobState.RUNNING) {
            waiter.awaitTransfers(job);
        }
        output.printProgress("%s after %s"
                .formatted(
                        new JobReport(endedJob).formatProtection(),
                        Formats.formatSeconds(deadline.getElapsed().toMillis() / 1000.0)));
        return checkProtection(endedJob);
    }

    @Override
    public JobView getLatestState(JobView job) {
        return requireNonNullElse(latestJob, job);
    }

    private String readTransfers(JobView job) {
        return job.listRegionNames().stream()
                .map(regionName -> readTransfersTo(job, regionName))
                .collect(Collectors.joining());
    }

    private String readTransfersTo(JobView job, String regionName) {
        try {
            return "; " + (job.listRegionNames().size() > 1 ? "to " + regionName + ": " : "")
                    + TransferReport.formatSummary(cluster.getRegion(regionName).getJobProgress(job.requestId()));
        } catch (ApiException _) {
            return "; no progress from " + regionName;
        }
    }

    private int checkProtection(JobView job) {
        List<String> supersededNames = job.unprotectedGroups().entrySet().stream()
                .filter(entry -> entry.getValue() == Reprotection.SUPERSEDED)
                .map(Map.Entry::getKey)
                .toList();
        if (!supersededNames.isEmpty()) {
            output.printWarning(
                    "the custody of %s changed again before it was protected; a new split needs a new request ID"
                            .formatted(NameLists.abbreviateNames(supersededNames)));
        }
        int awaitedCount = job.unprotectedGroups().size() - supersededNames.size();
        if (awaitedCount > 0) {
            throw new CommandException(
                    ExitCode.INCOMPLETE,
                    "timeout with %s not protected yet; the transfer continues. To follow it: custody job watch %s"
                            .formatted(Formats.formatCount(awaitedCount, "group"), job.requestId()));
        }
        return supersededNames.isEmpty() ? ExitCode.DONE : ExitCode.INCOMPLETE;
    }
}
