package dev.custody.control.jobs;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The region's durable jobs: for each, a definition and an append-only log. All methods block and are thread-safe. They
 * throw {@link dev.custody.control.RegionException} if the store does not answer, and a write may then still take effect.
 * A request ID here is the job's {@linkplain JobDefinition#getKey key}.
 */
public interface JobStore {
    /** Why an append did or did not happen. */
    enum AppendResult {
        APPENDED,
        /** The log has grown, possibly by a resent copy of this very event. */
        CONFLICT,
        /** The event is a {@link JobEvent.Progress}, and a later generation has been claimed; or the job has expired; or a later change has begun. */
        FENCED
    }

    /** Returns the job with every event that was appended before this call, or null if there is no such job. */
    @Nullable
    Job findJob(String requestId);

    /** Returns whether the ID belonged to a job that has been deleted. Call it after {@link #findJob} has found none. */
    boolean hasExpired(String requestId);

    /** Stores the definition unless a job with its request ID exists. */
    default void createJob(JobDefinition definition) {
        createJob(definition, null);
    }

    /** Stores nothing once the region's count of change requests differs from {@code changeCount}, unless that is null. */
    void createJob(JobDefinition definition, @Nullable Integer changeCount);

    /** Appends {@code event} if the log still has exactly the events of {@code job}. */
    default AppendResult appendEvent(Job job, JobEvent event) {
        return appendEvent(job, event, null);
    }

    /** Is fenced once the region's count of change requests differs from {@code changeCount}, unless that is null. */
    AppendResult appendEvent(Job job, JobEvent event, @Nullable Integer changeCount);

    /** Returns a new controller generation, higher than all earlier ones, which are fenced from now on. */
    int claimGeneration();

    /** Returns the request IDs of the jobs that are not {@linkplain Job#isIdle settled}. The list may lag. */
    List<String> listUnfinishedJobs();

    /** Sets the only listener, which is told on any thread, normally at once, when the last such list is outdated. */
    void setChangeListener(Runnable listener);

    /** Returns request IDs, newest first. */
    List<String> listNewestJobs(int limit);
}
