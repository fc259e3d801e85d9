package dev.custody.api;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobRequest;
import dev.custody.api.model.Json;
import dev.custody.control.jobs.Job;
import dev.custody.control.jobs.JobStore;
import dev.custody.control.jobs.SampleJob;
import dev.custody.group.Shard;
import dev.custody.model.JobAction;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Runs the code of a resync once after a node's start, and stores no job. A node may see its first job in an incident,
 * which would otherwise wait for class loading and reflection (journal/fleet.md).
 */
public final class JobWarmUp {
    private JobWarmUp() {}

    public static void runWarmUp(JobStore store) {
        Shard.prepareCommandCodec();
        try {
            var sample = new JobRequest("warm-up", JobAction.RESYNC, GroupSelection.SPLIT, false, true, "user", 1);
            JobRequest request = Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(sample), JobRequest.class);
            JobRequests.checkRequest(request);
            Job job = SampleJob.runInMemory(request.requestId(), JobRequests.deriveParameters(request));
            var _ = Json.MAPPER.writeValueAsBytes(JobViews.describeJob("", job, true));
            var _ = store.findJob(request.requestId());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
