package dev.custody.control.jobs;

import dev.custody.model.CommandResult;
import dev.custody.model.Outcome;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Takes a job through all its stored forms in memory, which loads and compiles the code that a real job needs. */
public final class SampleJob {
    private static final int GROUP_COUNT = 1_000;

    private SampleJob() {}

    public static Job runInMemory(String requestId, JobParameters parameters) throws IOException {
        List<Integer> indexes = IntStream.range(0, GROUP_COUNT).boxed().toList();
        var definition = new JobDefinition(
                requestId,
                parameters,
                "",
                0,
                indexes.stream()
                        .map(index -> new JobDefinition.Group("group-" + index, 1L, 0))
                        .toList());
        var header = new JobZnodes.DefinitionHeader(JobCodec.encode(definition), List.of());
        var result = new CommandResult(Outcome.DONE, null, "", 2, new UUID(0, 0), "");
        var progress = new JobEvent.Progress(
                1,
                indexes.stream().map(index -> new JobEvent.Dispatch(index, 1)).toList(),
                indexes.stream()
                        .map(index -> new JobEvent.Completion(index, result, true))
                        .toList());
        byte[] storedDefinition = JobCodec.decode(JobCodec.encode(header), JobZnodes.DefinitionHeader.class)
                .firstPart();
        return Job.createInitial(JobCodec.decode(storedDefinition, JobDefinition.class))
                .applyEvent(JobCodec.decode(JobCodec.encode(progress), JobEvent.class));
    }
}
