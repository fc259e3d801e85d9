package dev.custody.cli.commands;

import dev.custody.api.model.JobState;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The options that say where a backup is restored. */
final class RestoreOptions {
    @ArgGroup(multiplicity = "1")
    private Destination destination = new Destination();

    @Option(
            names = "--start-servers",
            description =
                    "With --as-group: keep the servers' drivers, so that a second set starts beside the original's.")
    private boolean startServers;

    @Option(
            names = "--force",
            description =
                    "Restore although unmanaged NBD clients are attached or could reconnect, or a node does not answer.")
    boolean force;

    static final class Destination {
        @Option(
                names = "--as-group",
                paramLabel = "NAME",
                description = "Create this group, writable at once, in a region that stores the backup.")
        @Nullable
        String newGroup;

        @Option(
                names = "--in-place",
                description = "Stop the group's servers, back up its disks, replace them, and start the servers again.")
        boolean inPlace;
    }

    boolean isInPlace() {
        return destination.inPlace;
    }

    JobTarget createTarget() {
        if (startServers && destination.inPlace) {
            throw new CommandException(ExitCode.USAGE, "--start-servers applies only to --as-group");
        }
        return new JobTarget(null, destination.newGroup, startServers);
    }

    /** {@code holder} cannot learn during a cut that the other region has created the new group's name. */
    void checkNameFreeInPeer(ClusterClient cluster, ApiClient holder, String requestId) {
        if (holder.findJob(requestId)
                .filter(job -> job.state() == JobState.DONE)
                .isPresent()) {
            return;
        }
        String name = Names.checkNewGroupName(Objects.requireNonNull(destination.newGroup));
        Set<String> regionNames = RestoreSide.readStatuses(cluster, name).keySet();
        if (!regionNames.isEmpty() && !regionNames.contains(holder.getRegionName())) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "refused (group_exists): group %s exists in %s. Next: choose another name"
                            .formatted(name, regionNames.iterator().next()));
        }
    }
}
