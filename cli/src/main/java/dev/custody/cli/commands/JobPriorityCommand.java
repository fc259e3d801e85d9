package dev.custody.cli.commands;

import dev.custody.api.model.JobPriorityRequest;
import dev.custody.api.model.JobProgress;
import dev.custody.api.model.JobView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RequestJobs;
import dev.custody.model.NameLists;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "priority",
        description = "Change the priority that a resync's transfers, or some of them, have on the link.")
final class JobPriorityCommand extends ClusterCommand {
    @Mixin
    private JobReference jobReference;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "PRIORITY",
            description = "1 goes first. A group's default is 5.")
    private @Nullable Integer priority;

    @Option(
            names = "--reset",
            description =
                    "In place of PRIORITY: remove the priorities given to the job or, with --group, to those groups.")
    private boolean reset;

    @Option(names = "--group", paramLabel = "GROUP", description = "Change only this group of the job. Repeatable.")
    List<String> groupNames = new ArrayList<>();

    @Mixin
    private ChangeOptions changeOptions;

    /** The request may have no part in the other region. */
    @Override
    boolean checksSilentRegions() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        if (reset == (priority != null)) {
            throw new CommandException(ExitCode.USAGE, "give either PRIORITY or --reset");
        }
        RequestJobs jobs = jobReference.findJobs(cluster, output);
        Set<String> unknownNames = new TreeSet<>(groupNames);
        selectGroups(jobs.mergeParts()).forEach(unknownNames::remove);
        if (!unknownNames.isEmpty()) {
            throw new CommandException(
                    "job %s has no transfer for %s, so nothing was changed; see `custody job show %1$s`"
                            .formatted(jobs.requestId(), NameLists.abbreviateNames(List.copyOf(unknownNames))));
        }
        TransferReport report =
                TransferReport.queryJobs(jobs.parts(), job -> setPriority(cluster.getRegion(job.region()), job));
        if (changeOptions.dryRun) {
            output.printProgress("dry run: nothing changed");
        }
        report.printResult(output);
        return jobs.missingGroupCount() > 0 && groupNames.isEmpty() ? ExitCode.INCOMPLETE : ExitCode.DONE;
    }

    private JobProgress setPriority(ApiClient region, JobView job) {
        List<String> selectedNames = groupNames.isEmpty() ? null : selectGroups(job);
        return selectedNames != null && selectedNames.isEmpty()
                ? region.getJobProgress(job.requestId())
                : region.setJobPriority(
                        job.requestId(), new JobPriorityRequest(priority, reset, selectedNames), changeOptions.dryRun);
    }

    private List<String> selectGroups(JobView job) {
        return job.results().stream()
                .filter(result -> result.outcome().mayTakeEffect())
                .map(JobView.Result::group)
                .filter(Set.copyOf(groupNames)::contains)
                .toList();
    }
}
