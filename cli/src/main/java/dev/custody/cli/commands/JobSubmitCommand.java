package dev.custody.cli.commands;

import dev.custody.cli.client.JobRunner;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import picocli.CommandLine.Mixin;

/** A command that changes the custody of selected groups by running a job in one region. */
abstract class JobSubmitCommand extends JobCommand {
    @Mixin
    SelectionOptions selectionOptions;

    final JobRunner.Order createOrder(JobAction action, boolean force) {
        return createOrder(action, selectionOptions.requireSelection(), force, JobTarget.NONE);
    }
}
