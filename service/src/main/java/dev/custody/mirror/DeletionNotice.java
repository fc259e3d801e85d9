package dev.custody.mirror;

import dev.custody.model.Stored;
import dev.custody.model.Wire;

/** Says that a job which deletes all copies of a backup has deleted the sender's. */
public record DeletionNotice(
        @Wire(1) @Stored("backupId") String backupId,
        @Wire(2) @Stored("jobRequestId") String jobRequestId,
        @Wire(3) @Stored("operator") String operator) {}
