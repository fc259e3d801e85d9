package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatCount;

import dev.custody.api.model.JobView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RequestJobs;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The arguments that identify a request, whose jobs in both regions count as one. */
final class JobReference {
    @Parameters(index = "0", paramLabel = "REQUEST_ID", description = "The job's request ID.")
    private String requestId;

    @Mixin
    private RegionFilter regionFilter;

    ClusterClient restrictClient(ClusterClient cluster) {
        return regionFilter.restrictClient(cluster);
    }

    RequestJobs findJobs(ClusterClient cluster, Output output) {
        return findJobs(cluster, output, ApiClient::findJob);
    }

    RequestJobs findJobs(ClusterClient cluster, Output output, RequestJobs.Lookup lookup) {
        RequestJobs jobs = RequestJobs.findJobs(restrictClient(cluster), requestId, lookup);
        if (jobs.parts().stream().map(JobView::action).distinct().count() > 1) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "the regions have different jobs named %s; choose one with --region".formatted(requestId));
        }
        jobs.failures().values().forEach(output::printWarning);
        if (jobs.mayHaveSilentPart()) {
            output.printWarning("the results leave out that region's part of the request");
        }
        jobs.unsubmittedRegions()
                .forEach(regionName -> output.printWarning(
                        "region %s has not received its part of the request; to submit it, repeat the command with --request-id %s"
                                .formatted(regionName, requestId)));
        if (jobs.missingGroupCount() > 0) {
            output.printWarning("the plan's stand-down of %s %s"
                    .formatted(
                            formatCount(jobs.missingGroupCount(), "group"),
                            jobs.failures().isEmpty()
                                    ? "has not been submitted; unless `custody resync apply` is still running, repeat it"
                                    : "is left out, because a region did not answer"));
        }
        return jobs;
    }
}
