package dev.custody.simulator;

import dev.custody.control.jobs.Job;
import dev.custody.control.jobs.JobDefinition;
import dev.custody.control.jobs.JobEvent;
import dev.custody.control.jobs.JobStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A job store that is always available. */
final class InMemoryJobStore implements JobStore {
    private final Map<String, Job> jobs = new LinkedHashMap<>();
    private int generation;

    @Override
    public Job findJob(String requestId) {
        return jobs.get(requestId);
    }

    @Override
    public void createJob(JobDefinition definition) {
        jobs.putIfAbsent(definition.requestId(), Job.createInitial(definition));
    }

    @Override
    public AppendResult appendEvent(Job job, JobEvent event) {
        if (event instanceof JobEvent.Progress progress && progress.generation() < generation) {
            return AppendResult.FENCED;
        }
        if (jobs.get(job.getRequestId()).eventCount() != job.eventCount()) {
            return AppendResult.CONFLICT;
        }
        jobs.put(job.getRequestId(), job.applyEvent(event));
        return AppendResult.APPENDED;
    }

    @Override
    public int claimGeneration() {
        return ++generation;
    }

    @Override
    public List<String> listUnfinishedJobs() {
        return jobs.values().stream()
                .filter(job -> !job.isFinished())
                .map(Job::getRequestId)
                .toList();
    }

    @Override
    public List<String> listNewestJobs(int limit) {
        return List.copyOf(jobs.keySet()).reversed().stream().limit(limit).toList();
    }
}
