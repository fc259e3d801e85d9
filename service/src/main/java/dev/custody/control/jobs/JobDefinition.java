package dev.custody.control.jobs;

import dev.custody.model.PlannedCustody;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a job that is fixed at its first submission. */
public record JobDefinition(
        String requestId, JobParameters parameters, String operator, long submitTimeMillis, List<Group> groups) {
    /**
     * The group's status at submission.
     *
     * @param epoch null if its primary did not answer
     * @param planned null unless the job applies a plan
     * @param mayRunServers false only if the group was known to have no running managed server
     */
    public record Group(
            String name,
            @Nullable Long epoch,
            long requestRecordCount,
            @Nullable PlannedCustody planned,
            boolean mayRunServers) {
        public Group(String name, @Nullable Long epoch, long requestRecordCount) {
            this(name, epoch, requestRecordCount, null, true);
        }
    }
}
