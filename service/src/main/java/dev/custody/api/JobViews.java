package dev.custody.api;

import dev.custody.api.model.Counts;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobList;
import dev.custody.api.model.JobState;
import dev.custody.api.model.JobView;
import dev.custody.control.jobs.GroupProgress;
import dev.custody.control.jobs.Job;
import dev.custody.control.jobs.JobDefinition;
import dev.custody.control.jobs.JobParameters;
import dev.custody.model.CommandResult;
import dev.custody.model.Outcome;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
                JobKeys.formatRequestId(job),
                regionName,
                definition.parameters().action(),
                definition.parameters().force(),
                isDryRun,
                definition.operator(),
                definition.submitTimeMillis(),
                job.attempt(),
                job.isFinished(),
                results,
                deriveState(job),
                definition.planGroupCount(),
                mapByGroupName(job, job.unprotectedGroups()),
                definition.parameters().target().newGroup(),
                needsPeerPart(definition));
    }

    static JobList.Summary summarizeJob(Job job) {
        JobDefinition definition = job.definition();
        return new JobList.Summary(
                JobKeys.formatRequestId(job),
                definition.parameters().action(),
                definition.operator(),
                definition.submitTimeMillis(),
                job.isFinished(),
                job.groups().size(),
                Counts.countByName(job.groups().stream().map(GroupProgress::getOutcome)),
                deriveState(job),
                definition.planGroupCount(),
                Counts.countByName(job.unprotectedGroups().values().stream()),
                needsPeerPart(definition));
    }

    /** A job that has taken exactly the groups that its request names leaves none to the other region, unless one may be split. */
    private static boolean needsPeerPart(JobDefinition definition) {
        JobParameters parameters = definition.parameters();
        if (!parameters.action().getGroups(parameters.target()).isRole()) {
            return parameters.target().allCopies();
        }
        List<String> groupNames =
                definition.groups().stream().map(JobDefinition.Group::name).toList();
        return definition.groups().stream().anyMatch(JobDefinition.Group::splitBrainRisk)
                || !parameters
                        .selectionDigest()
                        .equals(JobRequests.digestGroups(GroupSelection.selectNames(groupNames)));
    }

    static <T> Map<String, T> mapByGroupName(Job job, Map<Integer, T> valuesByGroupIndex) {
        Map<String, T> values = new TreeMap<>();
        valuesByGroupIndex.forEach((groupIndex, value) -> values.put(job.getGroupName(groupIndex), value));
        return values;
    }

    private static JobState deriveState(Job job) {
        return JobState.deriveState(
                job.groups().stream().map(GroupProgress::getOutcome).toList(),
                job.unprotectedGroups().values());
    }

    private static JobView.Result describeResult(Job job, int groupIndex) {
        JobDefinition.Group group = job.definition().groups().get(groupIndex);
        CommandResult result = job.groups().get(groupIndex).result();
        return new JobView.Result(
                group.name(),
                result.outcome(),
                result.reason(),
                result.backupId() == null ? job.findTargetBackup(groupIndex) : result.backupId(),
                group.epoch() == null ? null : result.epoch(),
                result.outcome() == Outcome.QUEUED
                        ? job.describePeerStep(groupIndex)
                        : result.message().replace(job.formatRowRequestId(groupIndex), JobKeys.formatRequestId(job)),
                result.downtimeMillis() == null ? null : result.downtimeMillis() / 1000.0);
    }
}
