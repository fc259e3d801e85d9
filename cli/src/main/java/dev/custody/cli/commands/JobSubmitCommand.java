package dev.custody.cli.commands;

import dev.custody.cli.client.JobRunner;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import picocli.CommandLine.Mixin;

/** A command that changes the custody of selected groups by running a job in one region. */
abstract class JobSubmitCommand extends JobCommand {
    @Mixin
    SelectionOptions selectionOptions;

    /** The job runs in one region, and its results say what the other has prevented. */
    @Override
    boolean checksSilentRegions() {
        return true;
    }

    final JobRunner.Order createOrder(JobAction action, boolean force) {
        return createOrder(action, selectionOptions.requireSelection(), force, JobTarget.NONE);
    }
}
