package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatCount;

import dev.custody.api.model.JobView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import dev.custody.model.JobAction;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "failover", description = "Move groups to the other region without losing a write, and reprotect them.")
final class FailoverCommand extends JobSubmitCommand {
    @Option(names = "--to", required = true, paramLabel = "REGION", description = "The region that becomes active.")
    private String targetRegion;

    @Option(
            names = "--partial",
            description = "Move the groups that are ready even if others are refused. Default: then move none.")
    private boolean partial;

    @Option(names = "--force", description = "Move groups although a former client in REGION could write stale data.")
    private boolean force;

    @Override
    int runCommand(ClusterClient cluster) {
        ApiClient source = cluster.getPeerOf(targetRegion);
        List<ApiClient> regions = List.of(source);
        JobRunner.Order order = createOrder(JobAction.FAILOVER, force);
        return reportErrors(regions, order, () -> {
            Optional<JobView> knownJob = findKnownJob(source, order);
            JobRunner.Order confirmedOrder = order;
            // A repeated request is not checked as a whole again, because it must finish the groups that it has begun.
            if (knownJob.isEmpty() && !changeOptions.dryRun) {
                JobReport preview = new JobReport(submitJobs(regions, order.asDryRun(), getDeadline(), true));
                // With no group ready nothing is asked, so an unconfirmed job must not move one that becomes ready.
                boolean mayProceed = partial
                        && (changeOptions.confirmed
                                || !preview.listDoneResults().isEmpty());
                if (preview.computeExitCode() != ExitCode.DONE && !mayProceed) {
                    return reportRefusal(preview);
                }
                confirmedOrder = confirmFailover(order, preview);
            }
            Set<String> previouslyDoneNames = Set.copyOf(
                    knownJob.map(job -> new JobReport(job).listDoneNames()).orElse(List.of()));
            return runAndReport(
                    regions, confirmedOrder, getDeadline(), new FailoverWait(cluster, output, previouslyDoneNames));
        });
    }

    private Optional<JobView> findKnownJob(ApiClient source, JobRunner.Order order) {
        try {
            return source.findJob(order.requestId());
        } catch (ApiException exception) {
            if (!exception.isUnavailable()) {
                throw exception;
            }
            throw new CommandException(
                    "%s. A planned failover needs both regions; if %s is lost: custody takeover GROUPS --region %s"
                            .formatted(exception.getMessage(), source.getRegionName(), targetRegion));
        }
    }

    private int reportRefusal(JobReport preview) {
        JobView problems = preview.job().withoutDoneResults();
        new JobReport(problems).printResult(output);
        int readyCount = preview.listDoneResults().size();
        output.printProgress("No server was stopped."
                + (partial ? "" : " To move the groups that are ready (%d): add --partial".formatted(readyCount)));
        return preview.computeExitCode();
    }

    private JobRunner.Order confirmFailover(JobRunner.Order order, JobReport preview) {
        String sourceRegion = preview.job().region();
        int groupCount = preview.listDoneResults().size();
        if (groupCount == 0) {
            output.printProgress(
                    "No selected group is ready to move from %s to %s.".formatted(sourceRegion, targetRegion));
            return changeOptions.confirmed ? order : order.withConfirmedGroups(Map.of());
        }
        if (!changeOptions.confirmed) {
            preview.formatFenceWarnings().lines().forEach(output::printProgress);
        }
        JobRunner.Order confirmedOrder = confirmPreviews(
                order,
                List.of(preview.job()),
                "Stop the servers of %s in %s, and start them in %s?"
                        .formatted(formatCount(groupCount, "group"), sourceRegion, targetRegion));
        output.printProgress(
                "A group that stays running is waiting for %s. Unless it is active there, take it back with: custody takeover GROUP --region %s"
                        .formatted(targetRegion, sourceRegion));
        return confirmedOrder;
    }
}
