package dev.custody.cli.commands;

import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupDetail;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobState;
import dev.custody.api.model.JobView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.LostRange;
import dev.custody.model.Names;
import dev.custody.model.RefusalReason;
import dev.custody.model.RestoreChanges;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Restore a backup as a new group, or in place of its group's disks.")
final class BackupRestoreCommand extends BackupJobCommand {
    @Parameters(paramLabel = "ID", description = "The backup's ID.")
    private String backupId;

    @Mixin
    private RestoreOptions options;

    @Option(
            names = "--fork",
            description =
                    "Restore the disks and the spec as they were at the fork, the last state that both sides shared.")
    private boolean fork;

    @Mixin
    private RegionFilter regionFilter;

    /** The changes of disks and servers that the prompt has named; null without a prompt. */
    private @Nullable String shownChanges;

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
        if (fork) {
            // A repeated request gets its result even if the backup has been deleted since.
            backupId = findRegionOfRequest(candidates).isPresent()
                    ? Names.formatForkId(backupId)
                    : (options.isInPlace() ? cluster : candidates)
                            .getFork(backupId)
                            .id();
        }
        if (!options.isInPlace()) {
            JobRunner.Order order = createOrder(
                    JobAction.RESTORE_AS_GROUP,
                    GroupSelection.selectNames(List.of(getGroupName())),
                    options.force,
                    options.createTarget().withBackup(backupId));
            ApiClient holder = chooseRegion(candidates, () -> findBestHolder(candidates));
            options.checkNotRunInPeer(cluster, candidates, holder, changeOptions);
            options.checkNameFreeInPeer(cluster, holder, order.requestId());
            return runRestore(holder, order);
        }

        JobRunner.Order order = createOrder(
                JobAction.RESTORE_IN_PLACE,
                GroupSelection.selectNames(List.of(getGroupName())),
                options.force,
                options.createTarget().withBackup(backupId).withUnreachablePeerAllowed(regionFilter.isRegionChosen()));
        Optional<ApiClient> earlierRegion = findRegionOfRequest(candidates);
        if (earlierRegion.isPresent()) {
            return repeatRestore(candidates, earlierRegion.get(), order);
        }
        RestoreSide side = RestoreSide.chooseSide(candidates, getGroupName());
        ApiClient region =
                side.regionName() == null ? findBestHolder(candidates) : cluster.getRegion(side.regionName());
        options.checkNotRunInPeer(cluster, candidates, region, changeOptions);
        Optional<BackupView> localCopy = region.findBackup(backupId);
        if (candidates.listRegions().size() > 1) {
            localCopy.ifPresent(copy -> checkNoBetterCopy(cluster, copy));
        }
        checkChosenSide(side);
        confirmRestore(region);
        side.checkUnchanged(candidates);
        if (shownChanges != null) {
            checkChosenSide(side);
        }
        return localCopy.isPresent()
                ? restoreSide(candidates, side, region, order)
                : restoreFromPeer(
                        findBestHolder(cluster), region, order, next -> restoreSide(candidates, side, region, next));
    }

    /** A job that has ended without a restore can start a new attempt, which needs the same check as the first. */
    private int repeatRestore(ClusterClient candidates, ApiClient region, JobRunner.Order order) {
        confirmRestore(region);
        Optional<JobView> job = region.findJob(order.requestId()).filter(found -> found.state() != JobState.DONE);
        if (job.filter(JobView::finished).isPresent()) {
            checkChosenSide(RestoreSide.chooseSide(candidates, getGroupName()));
        }
        return job.flatMap(found -> found.results().stream().findFirst())
                .map(JobView.Result::epoch)
                .map(epoch -> restoreSide(
                        candidates, new RestoreSide(getGroupName(), region.getRegionName(), epoch), region, order))
                .orElseGet(() -> runRestore(region, order));
    }

    private boolean hasPeerTakenOver(RestoreSide side) {
        try {
            return side.hasPeerTakenOver(getClient());
        } catch (ApiException exception) {
            if (!regionFilter.isRegionChosen()) {
                throw exception;
            }
            return false;
        }
    }

    private void checkChosenSide(RestoreSide side) {
        if (regionFilter.isRegionChosen() && side.regionName() != null) {
            RestoreSide.checkChosenSides(getClient(), side.regionName(), List.of(side.groupName()));
        }
    }

    private void confirmRestore(ApiClient region) {
        if (!changeOptions.confirmed && !changeOptions.dryRun) {
            shownChanges = describeChanges(region);
            confirmChange("Stop the servers of %s in %s, and replace its disks with backup %s%s?"
                    .formatted(getGroupName(), region.getRegionName(), backupId, shownChanges));
            if (!shownChanges.equals(describeChanges(region))) {
                throw new CommandException(
                        ExitCode.REFUSED,
                        "nothing was restored: the disks or servers of %s changed after they were shown. Next: repeat this command"
                                .formatted(getGroupName()));
            }
        }
    }

    private String describeChanges(ApiClient region) {
        Optional<GroupSpec> present = region.findGroup(getGroupName()).map(GroupDetail::spec);
        return region.findBackup(backupId)
                .or(() -> getClient().queryRegions(other -> other.findBackup(backupId)).responses().values().stream()
                        .flatMap(Optional::stream)
                        .findFirst())
                .flatMap(backup -> present.map(spec -> new RestoreChanges(spec, backup.spec()).formatSuffix()))
                .orElse("");
    }

    /** A side that has superseded its peer restores during a cut too. Only this command can then see a takeover that overlaps the job. */
    private int restoreSide(ClusterClient candidates, RestoreSide side, ApiClient region, JobRunner.Order order) {
        JobRunner.Order confirmedOrder = side.restrictOrder(order);
        if (shownChanges != null && acceptsConfirmedMessages(region.getRegionName())) {
            confirmedOrder = confirmedOrder.withConfirmedMessages(
                    Map.of(region.getRegionName(), Map.of(getGroupName(), shownChanges)));
        }
        int exitCode = runRestore(region, confirmedOrder);
        boolean hasRestored = !order.dryRun() && (exitCode == ExitCode.DONE || exitCode == ExitCode.ERROR);
        String peerName = getClient().getPeerOf(region.getRegionName()).getRegionName();
        if (hasRestored
                && (candidates.listRegions().size() > 1 || getClient().hasRegionAnswered(peerName))
                && hasPeerTakenOver(side)) {
            output.printWarning(
                    "%1$s took %2$s over during the restore, and may now have the lower epoch. Next: custody group show %2$s; to keep that side, custody takeover %2$s --region %1$s before the resync"
                            .formatted(peerName, getGroupName()));
            return ExitCode.ERROR;
        }
        return exitCode;
    }

    /** The restore is checked first, so that its refusal leaves no copy behind. A dry run also checks the copy. */
    private int restoreFromPeer(
            ApiClient holder, ApiClient region, JobRunner.Order localOrder, ToIntFunction<JobRunner.Order> restore) {
        var order = new JobRunner.Order(
                localOrder.requestId(),
                localOrder.action(),
                localOrder.groups(),
                localOrder.force(),
                localOrder.dryRun(),
                localOrder.target().withBackupInPeer(true));
        output.printProgress("the backup is first copied from " + holder.getRegionName());
        return reportErrors(List.of(region), order, () -> {
            JobView preview = submitJobs(List.of(region), order.asDryRun(), getDeadline(), true);
            if (new JobReport(preview).computeExitCode() != ExitCode.DONE) {
                return printReport(preview);
            }
            return order.dryRun() ? previewCopy(holder, preview) : restore.applyAsInt(order);
        });
    }

    private int previewCopy(ApiClient holder, JobView restorePreview) {
        var order = new JobRunner.Order(
                UUID.randomUUID().toString(),
                JobAction.COPY_BACKUP,
                GroupSelection.selectNames(List.of(getGroupName())),
                false,
                true,
                JobTarget.selectBackupForRestore(backupId, restorePreview.requestId()));
        JobView copy = submitJobs(List.of(holder), order, getDeadline(), true);
        if (new JobReport(copy).computeExitCode() != ExitCode.DONE
                && copy.results().stream().noneMatch(result -> result.reason() == RefusalReason.BLOCKS_LOST)) {
            return printReport(copy);
        }
        printReport(restorePreview);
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
}
