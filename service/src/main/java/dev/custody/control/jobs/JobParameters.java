package dev.custody.control.jobs;

import dev.custody.model.JobAction;

/**
 * What two submissions of one request ID must agree on.
 *
 * @param selectionDigest identifies the selection as the operator gave it, not the groups that it matched
 */
public record JobParameters(JobAction action, boolean force, String selectionDigest) {}
