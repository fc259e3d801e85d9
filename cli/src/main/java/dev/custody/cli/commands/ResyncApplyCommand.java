package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatCount;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.custody.api.model.JobView;
import dev.custody.api.model.PlanRow;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.JobRunner;
import dev.custody.cli.client.RequestJobs;
import dev.custody.cli.plan.PlanEstimate;
import dev.custody.cli.plan.PlanEstimate.Choice;
import dev.custody.cli.plan.PlanReader;
import dev.custody.cli.plan.ResyncPlan;
import dev.custody.cli.plan.SplitGroup;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "apply", description = "Carry out a plan: its takeovers, then its stand-downs in both regions.")
final class ResyncApplyCommand extends JobCommand {
    @Parameters(paramLabel = "FILE", description = "The plan, as CSV.")
    private Path file;

    @Mixin
    ResyncOptions resyncOptions;

    @Override
    int runCommand(ClusterClient cluster) {
        ResyncPlan plan = PlanReader.readPlan(file);
        String requestId = changeOptions.getRequestIdOrElse(plan.deriveRequestId());
        String takeoverRequestId = Names.checkId("request", requestId + PlanRow.TAKEOVER_SUFFIX);
        output.printProgress("request_id: " + requestId);
        List<PlanRow> rows = plan.rows();
        rows.forEach(row -> row.regions().keySet().forEach(cluster::getRegion));
        if (changeOptions.needsPreview(output)) {
            previewAndConfirm(cluster, plan);
        }

        List<ApiClient> raisedRegions = listRegions(
                cluster, rows.stream().filter(PlanRow::needsTakeover).map(PlanRow::keep));
        // A region with takeovers comes first, because the other's stand-downs wait for them.
        List<ApiClient> regions = Stream.concat(
                        raisedRegions.stream(),
                        listRegions(cluster, rows.stream().map(PlanRow::findLosingRegion)).stream())
                .distinct()
                .toList();
        JobRunner.Order order = JobRunner.Order.createPlanStep(requestId, JobAction.RESYNC, rows, changeOptions.dryRun)
                .withPriority(resyncOptions.priority);
        FollowUp followUp = resyncOptions.createFollowUp(cluster, output);
        Deadline deadline = getDeadline();
        return reportErrors(regions, order, () -> {
            if (changeOptions.hasExplicitRequestId()) {
                checkEarlierResyncs(regions, order, deadline);
            }
            if (!changeOptions.dryRun) {
                raisedRegions.forEach(region -> completeCancellation(cluster, region, requestId));
            }
            if (changeOptions.dryRun && !raisedRegions.isEmpty()) {
                var takeovers = JobRunner.Order.createPlanStep(takeoverRequestId, JobAction.TAKEOVER, rows, true);
                reportFailedTakeovers(submitJobs(raisedRegions, takeovers, deadline, true));
            }
            int exitCode = runAndReport(regions, order, deadline, followUp);
            if (exitCode == ExitCode.REFUSED && !changeOptions.dryRun) {
                RequestJobs.findPlanTakeovers(cluster, requestId).forEach(this::reportFailedTakeovers);
            }
            return exitCode;
        });
    }

    /** The job's results say what a silent region has prevented. */
    @Override
    boolean acceptsPartialAnswers() {
        return true;
    }

    /** A cancellation that reached only the stand-downs must not let a repeat supersede their sides. */
    private static void completeCancellation(ClusterClient cluster, ApiClient raisedRegion, String requestId) {
        String takeoverRequestId = requestId + PlanRow.TAKEOVER_SUFFIX;
        if (raisedRegion
                .findJob(takeoverRequestId)
                .filter(job -> new JobReport(job).hasRetryableGroup())
                .isEmpty()) {
            return;
        }
        JobView standDowns = cluster.queryRegions(region -> region.findJob(requestId))
                .responses()
                .getOrDefault(cluster.getPeerOf(raisedRegion.getRegionName()).getRegionName(), Optional.empty())
                .orElse(null);
        if (standDowns != null
                && standDowns.results().stream().anyMatch(result -> result.outcome() == Outcome.CANCELLED)) {
            raisedRegion.cancelJob(takeoverRequestId);
        }
    }

    private void reportFailedTakeovers(JobView job) {
        job.withoutDoneResults()
                .results()
                .forEach(result -> output.printWarning("the takeover of %s in %s is %s: %s"
                        .formatted(
                                result.group(), job.region(), Formats.formatEnum(result.outcome()), result.message())));
    }

    /** The figures are those of now, which may exceed the file's. */
    private void previewAndConfirm(ClusterClient cluster, ResyncPlan plan) {
        ClusterClient.GroupListing listing = cluster.queryGroups(PlanRow.selectGroups(plan.rows()));
        reportFailures(listing.source());
        Map<String, String> survivors = mapRows(plan.rows(), PlanRow::keep);
        List<Choice> choices = SplitGroup.listSplitGroups(listing).stream()
                .map(group -> new Choice(group, requireNonNull(survivors.get(group.name()))))
                .toList();
        output.printProgress("%s: %s to resync, %d of them split now; %d skipped."
                .formatted(file, formatCount(survivors.size(), "group"), choices.size(), plan.skippedRowCount()));
        PlanReport report = new PlanReport(PlanEstimate.createEstimate(listing.source()), choices);
        if (!choices.isEmpty()) {
            output.printProgress(report.formatTotals());
        }
        UnwrittenSurvivors unwritten = report.findUnwrittenSurvivors();
        unwritten.printWarning(output);
        report.findDeletedSurvivors().printWarning(output);
        confirmChange(unwritten.formatQuestion("Apply the plan to " + formatCount(survivors.size(), "group")));
    }

    /** A dry run throws the conflict with another resync's request ID, before any region changes anything. */
    private void checkEarlierResyncs(List<ApiClient> regions, JobRunner.Order order, Deadline deadline) {
        for (ApiClient region : regions) {
            if (region.findJob(order.requestId()).isPresent()) {
                new JobRunner(region, deadline, output::printWarning).submitJob(order.asDryRun());
            }
        }
    }

    private static Map<String, String> mapRows(List<PlanRow> rows, Function<PlanRow, String> getRegion) {
        return rows.stream().collect(toMap(PlanRow::group, getRegion));
    }

    private static List<ApiClient> listRegions(ClusterClient cluster, Stream<String> regionNames) {
        return regionNames.distinct().sorted().map(cluster::getRegion).toList();
    }
}
