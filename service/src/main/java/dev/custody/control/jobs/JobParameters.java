package dev.custody.control.jobs;

import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Stored;

/**
 * What two submissions of one request ID must agree on.
 *
 * @param selectionDigest identifies the selection as the operator gave it, not the groups that it matched
 */
public record JobParameters(
        @Stored("action") JobAction action,
        @Stored("force") boolean force,
        @Stored("selectionDigest") String selectionDigest,
        @Stored("target") JobTarget target) {
    public JobParameters(JobAction action, boolean force, String selectionDigest) {
        this(action, force, selectionDigest, JobTarget.NONE);
    }

    public boolean isRepeatedBy(JobParameters other) {
        return action == other.action
                && force == other.force
                && selectionDigest.equals(other.selectionDigest)
                && target.omitDerivedFields().equals(other.target.omitDerivedFields());
    }
}
