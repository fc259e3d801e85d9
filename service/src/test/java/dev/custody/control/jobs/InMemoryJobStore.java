package dev.custody.control.jobs;

import dev.custody.control.RegionException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/** A {@link JobStore} without ZooKeeper, whose writes can fail before or after they take effect. */
public final class InMemoryJobStore implements JobStore {
    private final Map<String, Job> jobs = new LinkedHashMap<>();
    private final Set<String> expiredIds = new HashSet<>();
    private BooleanSupplier shouldFail = () -> false;
    private int generation;
    private Runnable changeListener = () -> {};

    /** Tests the count of a conditional write. */
    public volatile IntPredicate isCurrentChangeCount = _ -> true;

    /** {@code shouldFail} is consulted before every operation, and again after every write. */
    public synchronized void injectFailures(BooleanSupplier shouldFail) {
        this.shouldFail = shouldFail;
    }

    /** Reads a job without injected failures. */
    public synchronized Job getJob(String requestId) {
        return jobs.get(requestId);
    }

    @Override
    public synchronized Job findJob(String requestId) {
        checkAvailable();
        return jobs.get(requestId);
    }

    @Override
    public synchronized boolean hasExpired(String requestId) {
        return expiredIds.contains(requestId);
    }

    public synchronized void expireJob(String requestId) {
        jobs.remove(requestId);
        expiredIds.add(requestId);
    }

    @Override
    public synchronized void setChangeListener(Runnable listener) {
        changeListener = listener;
    }

    @Override
    public synchronized void createJob(JobDefinition definition, Integer changeCount) {
        checkAvailable();
        if (isSuperseded(changeCount)) {
            return;
        }
        jobs.putIfAbsent(definition.getKey(), Job.createInitial(definition));
        changeListener.run();
        checkAvailable();
    }

    @Override
    public synchronized AppendResult appendEvent(Job job, JobEvent event, Integer changeCount) {
        checkAvailable();
        if (isSuperseded(changeCount)) {
            return AppendResult.FENCED;
        }
        if (event instanceof JobEvent.Progress progress && progress.generation() != generation) {
            return AppendResult.FENCED;
        }
        Job stored = jobs.get(job.getKey());
        if (stored.eventCount() != job.eventCount()) {
            return AppendResult.CONFLICT;
        }
        jobs.put(job.getKey(), stored.applyEvent(event));
        if (stored.isIdle()) {
            changeListener.run();
        }
        checkAvailable();
        return AppendResult.APPENDED;
    }

    @Override
    public synchronized int claimGeneration() {
        checkAvailable();
        generation++;
        checkAvailable();
        return generation;
    }

    @Override
    public synchronized List<String> listUnfinishedJobs() {
        checkAvailable();
        return jobs.values().stream()
                .filter(job -> !job.isIdle())
                .map(Job::getKey)
                .toList();
    }

    @Override
    public synchronized List<String> listNewestJobs(int limit) {
        checkAvailable();
        return List.copyOf(jobs.keySet()).reversed().stream().limit(limit).toList();
    }

    private void checkAvailable() {
        if (shouldFail.getAsBoolean()) {
            throw new RegionException(RegionException.Kind.UNAVAILABLE, "injected failure", null);
        }
    }

    private boolean isSuperseded(Integer changeCount) {
        return changeCount != null && !isCurrentChangeCount.test(changeCount);
    }
}
