package dev.custody.cli.commands;

import dev.custody.cli.Output;
import dev.custody.cli.client.ClusterClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that stand groups down. */
final class ResyncOptions {
    /** When the command returns. */
    enum Milestone {
        STOOD_DOWN,
        PROTECTED;

        /** picocli accepts and displays this spelling. */
        @Override
        public String toString() {
            return Formats.formatEnum(this).replace('_', '-');
        }
    }

    @Option(
            names = "--until",
            paramLabel = "STATE",
            description = "Return when the groups are stood-down or, by default, protected.")
    Milestone milestone = Milestone.PROTECTED;

    @Option(
            names = "--priority",
            paramLabel = "N",
            description = "The transfers' priority on the link; 1 goes first. Default: each group's own.")
    @Nullable
    Integer priority;

    JobCommand.FollowUp createFollowUp(ClusterClient cluster, Output output) {
        return milestone == Milestone.STOOD_DOWN ? JobCommand.FollowUp.NONE : new ProtectionWait(cluster, output);
    }
}
