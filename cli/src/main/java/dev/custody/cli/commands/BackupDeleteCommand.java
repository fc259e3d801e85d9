package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatCount;

import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupSelection;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.GroupWaiter;
import dev.custody.cli.client.JobRunner;
import dev.custody.cli.client.MergedGroup;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.Backup;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.NameLists;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "delete", description = "Delete backups and return their space: both copies, or with --region one.")
final class BackupDeleteCommand extends BulkBackupCommand {
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(30);

    @Mixin
    private RegionFilter regionFilter;

    @Override
    int runCommand(ClusterClient cluster) {
        ClusterClient candidates = regionFilter.restrictClient(cluster);
        if (candidates.listRegions().size() > 1 && !changeOptions.dryRun) {
            awaitSecondCopies(candidates);
        }
        if (!selectionOptions.isSingleId()) {
            return runOnSelection(candidates, JobAction.DELETE_BACKUP, FollowUp.NONE);
        }
        String backupId = getBackupId();
        List<ApiClient> regions = listTargetRegions(candidates);
        List<String> regionNames =
                regions.stream().map(ApiClient::getRegionName).toList();
        RegionResponses<Optional<BackupView>> copies = cluster.queryRegions(region -> region.findBackup(backupId));
        List<BackupView> views =
                copies.responses().values().stream().flatMap(Optional::stream).toList();
        checkHolds(views.stream()
                .filter(copy -> regionNames.contains(copy.storedIn()))
                .toList());
        boolean hasOtherCopy = views.stream()
                .anyMatch(copy -> !regionNames.contains(copy.storedIn())
                        && copy.lostRanges().isEmpty());
        JobRunner.Order order = createOrder(
                JobAction.DELETE_BACKUP,
                hasOtherCopy ? JobTarget.selectRedundantBackup(backupId) : JobTarget.selectBackup(backupId));
        confirmChange("Delete backup %s in %s? %s"
                .formatted(
                        backupId,
                        String.join(" and ", regionNames),
                        hasOtherCopy
                                ? "The other region keeps its copy."
                                : "No other complete copy is known, and it cannot be recomputed."));
        return runJobs(regions, order, FollowUp.NONE);
    }

    @Override
    boolean approveBackups(ClusterClient regions, List<String> backupIds) {
        List<String> distinctIds = backupIds.stream().distinct().toList();
        if (distinctIds.size() < backupIds.size()) {
            BackupSelection selection = selectionOptions.requireSelection();
            checkHolds(BackupListing.queryBackups(regions, selection.selectGroups(), selection, output)
                    .backups());
        }
        confirmChange("Delete %s in %s (%s)? No backup can be recomputed."
                .formatted(
                        formatCount(distinctIds.size(), "backup"),
                        String.join(" and ", regions.listRegionNames()),
                        NameLists.abbreviateNames(distinctIds)));
        return !changeOptions.confirmed && !changeOptions.dryRun;
    }

    /** An incomplete second copy would outlive the deletion, as a backup of the peer branch that it was made from. */
    private void awaitSecondCopies(ClusterClient regions) {
        BackupSelection selection = selectionOptions.requireSelection();
        BackupListing listing = BackupListing.queryBackups(regions, selection.selectGroups(), selection, output);
        List<String> groupNames = MergedBackup.mergeViews(listing.backups()).stream()
                .filter(backup -> backup.copies().size() == 1 && backup.label().cause() == Backup.Cause.STAND_DOWN)
                .map(backup -> backup.label().group())
                .distinct()
                .toList();
        if (groupNames.isEmpty() || !listing.source().failures().isEmpty()) {
            return;
        }
        List<String> copyingNames = listCopyingGroups(
                regions.queryGroups(GroupSelection.selectNames(groupNames)).groups());
        if (!copyingNames.isEmpty()) {
            output.printProgress("waiting for the second copies of " + NameLists.abbreviateNames(copyingNames));
            copyingNames = listCopyingGroups(new GroupWaiter(regions, new Deadline(COPY_TIMEOUT), output::printWarning)
                    .awaitGroups(
                            GroupSelection.selectNames(copyingNames),
                            group -> !isCopying(group) || getDeadline().hasExpired(),
                            _ -> {}));
        }
        if (!copyingNames.isEmpty()) {
            throw new CommandException(
                    ExitCode.INCOMPLETE,
                    "nothing was deleted: the backups of %s are still being copied to the other region. Repeat the command later, or delete the originals with --region, which leaves what has arrived as peer_branch backups"
                            .formatted(NameLists.abbreviateNames(copyingNames)));
        }
    }

    private static List<String> listCopyingGroups(List<MergedGroup> groups) {
        return groups.stream()
                .filter(BackupDeleteCommand::isCopying)
                .map(MergedGroup::name)
                .toList();
    }

    /** After the seal, the survivor keeps its peer branch until the copy replaces it. */
    private static boolean isCopying(MergedGroup group) {
        List<MergedGroup.Side> sides =
                group.regions().values().stream().filter(Objects::nonNull).toList();
        return sides.stream().anyMatch(side -> side.state() == CustodyState.STANDBY)
                && sides.stream().anyMatch(side -> side.peerBranch() != null);
    }

    /** The regions that already have the request come first, so that a conflict with it changes nothing. */
    private List<ApiClient> listTargetRegions(ClusterClient candidates) {
        List<ApiClient> jobRegions = listRegions(
                candidates,
                region -> region.findJob(changeOptions.getRequestId()).isPresent());
        if (jobRegions.isEmpty()) {
            return findHolders(candidates);
        }
        List<ApiClient> holders = listRegions(
                candidates, region -> region.findBackup(getBackupId()).isPresent());
        return Stream.concat(jobRegions.stream(), holders.stream()).distinct().toList();
    }

    /** Each region knows only its own hold, and would delete its copy of a backup that is held in the other. */
    private static void checkHolds(List<BackupView> selectedCopies) {
        List<String> backupIds = MergedBackup.mergeViews(selectedCopies).stream()
                .filter(MergedBackup::isPartlyHeld)
                .map(backup -> backup.label().id())
                .toList();
        if (!backupIds.isEmpty()) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "both regions store backup %s, and only one copy is held; hold or unhold both, or choose the copy to delete with --region"
                            .formatted(NameLists.abbreviateNames(backupIds)));
        }
    }
}
