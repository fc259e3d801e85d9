package dev.custody.cli.commands;

import dev.custody.api.model.JobState;
import dev.custody.api.model.JobView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import java.util.Objects;
import java.util.Optional;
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

    /**
     * Throws unless a restore that {@code region} has no job for is a new one. A repeat would replace the disks of a later takeover, or
     * create the group in both regions.
     *
     * @param candidates only {@code region} if the operator has chosen it, and the other region is then allowed to be silent
     */
    void checkNotRunInPeer(
            ClusterClient cluster, ClusterClient candidates, ApiClient region, ChangeOptions changeOptions) {
        String requestId = changeOptions.getRequestId();
        if ((isInPlace() && !changeOptions.hasExplicitRequestId())
                || region.findJob(requestId).isPresent()) {
            return;
        }
        boolean isRegionChosen =
                candidates.listRegions().size() < cluster.listRegions().size();
        if (isRegionChosen && !changeOptions.hasExplicitRequestId()) {
            return;
        }
        RegionResponses<Optional<JobView>> jobs = cluster.queryRegions(other -> other.findJob(requestId));
        jobs.responses().forEach((regionName, job) -> {
            if (job.isPresent() && !regionName.equals(region.getRegionName())) {
                throw new CommandException(
                        ExitCode.REFUSED,
                        "refused (request_id_conflict): request ID \"%1$s\" belongs to a job in %2$s. Next: custody job show %1$s, or use a new request ID"
                                .formatted(requestId, regionName));
            }
        });
        if (!jobs.failures().isEmpty() && !isRegionChosen) {
            throw new CommandException(
                    ExitCode.INCOMPLETE,
                    "nothing was changed: %s did not answer, and may %s. Next: repeat this command once it answers or, for a new restore, with --region %s"
                            .formatted(
                                    String.join(" and ", jobs.failures().keySet()),
                                    isInPlace()
                                            ? "have carried out request " + requestId
                                            : "have a group " + destination.newGroup,
                                    region.getRegionName()));
        }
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
