package dev.custody.control.jobs;

import dev.custody.model.PlannedCustody;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a job that is fixed at its first submission. */
public record JobDefinition(
        String requestId, JobParameters parameters, String operator, long submitTimeMillis, List<Group> groups) {
    /** The group's status at submission. {@code epoch} is null if its primary did not answer, and {@code planned} unless the job applies a plan. */
    public record Group(
            String name,
            @Nullable Long epoch,
            long requestRecordCount,
            @Nullable PlannedCustody planned) {
        public Group(String name, @Nullable Long epoch, long requestRecordCount) {
            this(name, epoch, requestRecordCount, null);
        }
    }
}
