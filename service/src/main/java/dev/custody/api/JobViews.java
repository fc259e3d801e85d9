package dev.custody.api;

import dev.custody.api.model.Counts;
import dev.custody.api.model.JobList;
import dev.custody.api.model.JobView;
import dev.custody.control.jobs.GroupProgress;
import dev.custody.control.jobs.Job;
import dev.custody.control.jobs.JobDefinition;
import dev.custody.model.CommandResult;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Converts stored jobs to API responses. */
final class JobViews {
    private JobViews() {}

    static JobView describeJob(String regionName, Job job, boolean isDryRun) {
        JobDefinition definition = job.definition();
        List<JobView.Result> results = IntStream.range(0, job.groups().size())
                .mapToObj(groupIndex -> describeResult(job, groupIndex))
                .sorted(Comparator.comparing(JobView.Result::group))
                .toList();
        return new JobView(
                job.getRequestId(),
                regionName,
                definition.parameters().action(),
                definition.parameters().force(),
                isDryRun,
                definition.operator(),
                definition.submitTimeMillis(),
                job.attempt(),
                job.isFinished(),
                results);
    }

    static JobList.Summary summarizeJob(Job job) {
        JobDefinition definition = job.definition();
        return new JobList.Summary(
                job.getRequestId(),
                definition.parameters().action(),
                definition.operator(),
                definition.submitTimeMillis(),
                job.isFinished(),
                job.groups().size(),
                Counts.countByName(job.groups().stream().map(GroupProgress::getOutcome)));
    }

    private static JobView.Result describeResult(Job job, int groupIndex) {
        JobDefinition.Group group = job.definition().groups().get(groupIndex);
        CommandResult result = job.groups().get(groupIndex).result();
        return new JobView.Result(
                group.name(),
                result.outcome(),
                result.reason(),
                result.backupId(),
                group.epoch() == null ? null : result.epoch(),
                result.message(),
                result.downtimeMillis() == null ? null : result.downtimeMillis() / 1000.0);
    }
}
