package dev.custody.cli.commands;

import dev.custody.api.model.JobView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The arguments that identify a job. Each region has its own jobs, so one request ID can name two. */
final class JobReference {
    @Parameters(index = "0", paramLabel = "REQUEST_ID", description = "The job's request ID.")
    private String requestId;

    @Mixin
    private RegionFilter regionFilter;

    JobView findJob(ClusterClient cluster) {
        Map<String, JobView> jobs = regionFilter
                .restrictClient(cluster)
                .findInRegions("job " + requestId, region -> region.findJob(requestId))
                .responses();
        if (jobs.size() > 1) {
            throw new CommandException(
                    ExitCode.USAGE, "both regions have a job %s; choose one with --region".formatted(requestId));
        }
        return jobs.values().iterator().next();
    }
}
