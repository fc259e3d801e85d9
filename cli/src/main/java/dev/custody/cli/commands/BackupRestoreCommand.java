package dev.custody.cli.commands;

import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.JobView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.LostRange;
import dev.custody.model.RefusalReason;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Restore a backup as a new group, or in place of its group's disks.")
final class BackupRestoreCommand extends BackupJobCommand {
    @Parameters(paramLabel = "ID", description = "The backup's ID.")
    private String backupId;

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
                    "With --in-place: restore although unmanaged NBD clients are attached, or a node does not answer.")
    private boolean force;

    @Mixin
    private RegionFilter regionFilter;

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

    /** A restore needs only a region that stores the backup. */
    @Override
    boolean acceptsPartialAnswers() {
        return true;
    }

    @Override
    String getBackupId() {
        return backupId;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        ClusterClient candidates = regionFilter.restrictClient(cluster);
        if (!destination.inPlace) {
            if (force) {
                throw new CommandException(ExitCode.USAGE, "--force applies only to --in-place");
            }
            JobRunner.Order order = createOrder(
                    JobAction.RESTORE_AS_GROUP, new JobTarget(backupId, destination.newGroup, startServers));
            ApiClient holder = chooseRegion(candidates, () -> findBestHolder(candidates));
            return runRestore(holder, order);
        }
        if (startServers) {
            throw new CommandException(ExitCode.USAGE, "--start-servers applies only to --as-group");
        }
        JobRunner.Order order = createOrder(
                JobAction.RESTORE_IN_PLACE,
                GroupSelection.selectNames(List.of(getGroupName())),
                force,
                JobTarget.selectBackup(backupId));
        ApiClient region = chooseRegion(candidates, () -> findActiveRegion(candidates));
        boolean isNewRequest = region.findJob(order.requestId()).isEmpty();
        Optional<BackupView> localCopy = region.findBackup(backupId);
        if (isNewRequest && candidates.listRegions().size() > 1) {
            localCopy.ifPresent(copy -> checkNoBetterCopy(cluster, copy));
        }
        confirmChange("Stop the servers of %s in %s, and replace its disks with backup %s?"
                .formatted(getGroupName(), region.getRegionName(), backupId));
        // Custody can move while the prompt waits.
        if (isNewRequest && !findActiveRegion(candidates).getRegionName().equals(region.getRegionName())) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "nothing was changed: %s is no longer active in %s. Next: repeat this command"
                            .formatted(getGroupName(), region.getRegionName()));
        }
        return isNewRequest && localCopy.isEmpty()
                ? reportErrors(List.of(region), order, () -> copyAndRestore(findBestHolder(cluster), region, order))
                : runRestore(region, order);
    }

    /** The restore is checked first, so that its refusal leaves no copy behind. */
    private int copyAndRestore(ApiClient holder, ApiClient region, JobRunner.Order order) {
        JobView preview = new JobRunner(region, getDeadline(), output::printWarning)
                .submitJob(new JobRunner.Order(
                        order.requestId(),
                        order.action(),
                        order.groups(),
                        force,
                        true,
                        JobTarget.selectBackupInPeer(backupId)));
        if (new JobReport(preview).computeExitCode() != ExitCode.DONE) {
            return printReport(preview);
        }
        JobView copy = copyBackup(holder, order.requestId());
        boolean isCopied = new JobReport(copy).computeExitCode() == ExitCode.DONE
                || copy.results().stream().anyMatch(result -> result.reason() == RefusalReason.BLOCKS_LOST);
        if (!isCopied) {
            return printReport(copy);
        }
        if (!order.dryRun()) {
            return runRestore(region, order);
        }
        printReport(preview);
        return reportLosses(holder.findBackup(backupId));
    }

    private int runRestore(ApiClient region, JobRunner.Order order) {
        Optional<BackupView> copy = region.findBackup(backupId);
        int exitCode = runJob(region, order, FollowUp.NONE);
        return exitCode == ExitCode.DONE
                ? reportLosses(region.findBackup(backupId).or(() -> copy))
                : exitCode;
    }

    private int printReport(JobView job) {
        JobReport report = new JobReport(job);
        report.printResult(output);
        return report.computeExitCode();
    }

    private int reportLosses(Optional<BackupView> copy) {
        if (copy.isEmpty() || copy.get().lostRanges().isEmpty()) {
            return ExitCode.DONE;
        }
        output.printWarning("the copy in %s has lost %s, which fail with EIO until they are overwritten"
                .formatted(
                        copy.get().storedIn(),
                        LostRange.abbreviateRanges(copy.get().lostRanges())));
        return ExitCode.ERROR;
    }

    private ApiClient findBestHolder(ClusterClient cluster) {
        return cluster.getRegion(cluster.listBackupCopies(backupId).getFirst().storedIn());
    }

    /** The damaged copy may hold blocks that the other has lost unnoticed, so only the operator deletes it. */
    private void checkNoBetterCopy(ClusterClient cluster, BackupView copy) {
        if (copy.lostRanges().isEmpty()) {
            return;
        }
        BackupView best = cluster.listBackupCopies(backupId).getFirst();
        if (best.lostRanges().isEmpty()) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "nothing was changed: the copy of backup %1$s in %2$s has lost blocks, and none are known in %3$s. Next: custody backup verify %1$s --region %3$s, custody backup delete %1$s --region %2$s, and repeat this command; or restore the damaged copy with --region %2$s"
                            .formatted(backupId, copy.storedIn(), best.storedIn()));
        }
    }

    /** The job runs in the other region, so its ID is derived from the restore's, and a repeated command joins it. */
    private JobView copyBackup(ApiClient holder, String requestId) {
        output.printProgress("the backup is first copied from " + holder.getRegionName());
        JobRunner runner = new JobRunner(holder, getDeadline(), output::printWarning);
        var order = new JobRunner.Order(
                UUID.nameUUIDFromBytes(("copy for restore:" + requestId).getBytes(StandardCharsets.UTF_8))
                        .toString(),
                JobAction.COPY_BACKUP,
                GroupSelection.selectNames(List.of(getGroupName())),
                false,
                changeOptions.dryRun,
                JobTarget.selectBackupForRestore(backupId, requestId));
        return runner.awaitJob(runner.submitJob(order), JobReport.createProgressListener(output));
    }

    /** Without one, a region that stores the backup gets the job, and says why it refuses. */
    private ApiClient findActiveRegion(ClusterClient cluster) {
        RegionResponses<GroupList> lists = cluster.queryGroups(GroupSelection.selectNames(List.of(getGroupName())))
                .source();
        Map<String, GroupView.Status> statuses = new LinkedHashMap<>();
        lists.responses()
                .forEach((regionName, list) -> list.groups().stream()
                        .map(GroupView::status)
                        .filter(Objects::nonNull)
                        .forEach(status -> statuses.put(regionName, status)));
        Optional<Map.Entry<String, GroupView.Status>> active = statuses.entrySet().stream()
                .filter(side -> side.getValue().state() == CustodyState.ACTIVE)
                .min(Comparator.comparingLong(side -> side.getValue().epoch()));
        if (active.isEmpty()) {
            return findBestHolder(cluster);
        }
        String regionName = active.get().getKey();
        if (cluster.listRegions().size() > 1) {
            String peerName = cluster.getPeerOf(regionName).getRegionName();
            checkNotSuperseded(regionName, active.get().getValue(), peerName, statuses.get(peerName));
        }
        return cluster.getRegion(regionName);
    }

    /** A restore raises the epoch, which would make a superseded side the survivor of the next resync. */
    private void checkNotSuperseded(
            String regionName, GroupView.Status status, String peerName, GroupView.@Nullable Status peerStatus) {
        GroupView.Peer lastKnownPeer = status.peer();
        if (peerStatus != null && peerStatus.epoch() > status.epoch()) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "nothing was changed: %s is active in %s at epoch %d, and %s has taken it over at epoch %d. Next: resync it, or choose the side to restore with --region"
                            .formatted(getGroupName(), regionName, status.epoch(), peerName, peerStatus.epoch()));
        }
        // A side that has taken over from a silent peer is the one that the operator has chosen.
        boolean hasNewestKnownCustody = lastKnownPeer != null
                && lastKnownPeer.epoch() < status.epoch()
                && (status.splitBrainRisk() || lastKnownPeer.state() != CustodyState.STANDBY);
        boolean isPeerHeard = lastKnownPeer != null && lastKnownPeer.reachable();
        if (peerStatus == null && !hasNewestKnownCustody && !isPeerHeard) {
            throw new CommandException(
                    ExitCode.INCOMPLETE,
                    "nothing was changed: %s did not answer, and may have taken %s over. Next: repeat this command once it answers, or with --region %s"
                            .formatted(peerName, getGroupName(), regionName));
        }
    }
}
