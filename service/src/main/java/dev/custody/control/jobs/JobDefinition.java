package dev.custody.control.jobs;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a job that is fixed at its first submission. */
public record JobDefinition(
        String requestId, JobParameters parameters, String operator, long submitTimeMillis, List<Group> groups) {
    /** {@code epoch} is the local epoch at submission, or null if the group's primary did not answer. */
    public record Group(String name, @Nullable Long epoch) {}
}
