package dev.custody.cli.commands;

import dev.custody.cli.Interruptible;
import dev.custody.cli.client.ClusterClient;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import picocli.CommandLine.Command;

@Command(
        name = "mirror",
        description = "Pause and resume mirroring.",
        subcommands = {MirrorCommands.Pause.class, MirrorCommands.Resume.class})
final class MirrorCommands implements Interruptible {
    @Command(
            name = "pause",
            description = "Stop sending changes to the standby. Writes continue, unprotected and at full speed.")
    static final class Pause extends RoleJobCommand {
        @Override
        int runCommand(ClusterClient cluster) {
            return runInBothRegions(cluster, JobAction.PAUSE_MIRROR, JobTarget.NONE, "sending side", null);
        }
    }

    @Command(name = "resume", description = "Send the changes made since the pause, and go on mirroring.")
    static final class Resume extends RoleJobCommand {
        @Override
        int runCommand(ClusterClient cluster) {
            return runInBothRegions(cluster, JobAction.RESUME_MIRROR, JobTarget.NONE, "sending side", null);
        }
    }
}
