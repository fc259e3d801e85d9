package dev.custody.cli.commands;

import static java.util.Objects.requireNonNull;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import dev.custody.model.JobAction;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "resync",
        description = "End a split: stand one region down, keep its writes as backups, reprotect.",
        subcommands = {ResyncPlanCommand.class, ResyncApplyCommand.class})
final class ResyncCommand extends JobSubmitCommand {
    /** Checked by the command, because picocli would require it of the subcommands too. */
    @Option(
            names = "--stand-down",
            paramLabel = "REGION",
            description = "The region that becomes the standby. The other must be active at a higher epoch.")
    private @Nullable String losingRegion;

    @Option(
            names = "--reseed",
            description =
                    "Keep the region's entire state as the backup, and copy the other in full. For regions without a common snapshot, or a standby that failed group verify.")
    private boolean reseed;

    @Mixin
    ResyncOptions resyncOptions;

    private @Nullable OmittedSplits omittedSplits;

    @Override
    int runCommand(ClusterClient cluster) {
        if (losingRegion == null) {
            throw new CommandException(
                    ExitCode.USAGE, "missing --stand-down REGION; for mixed survivors, see custody resync plan --help");
        }
        ApiClient region = cluster.getRegion(losingRegion);
        JobRunner.Order order =
                createOrder(reseed ? JobAction.RESEED : JobAction.RESYNC, false).withPriority(resyncOptions.priority);
        int exitCode = runJob(
                region,
                changeOptions.needsPreview(output) || order.groups().split()
                        ? previewAndConfirm(cluster, losingRegion, order)
                        : addSurvivorEpochs(cluster, losingRegion, order),
                resyncOptions.createFollowUp(cluster, output));
        return omittedSplits == null ? exitCode : omittedSplits.adjustExitCode(exitCode);
    }

    /** Skips the preview, which asks both regions, unless it may have to name a deleted survivor. */
    private JobRunner.Order addSurvivorEpochs(ClusterClient cluster, String regionName, JobRunner.Order order) {
        Map<String, GroupView.Status> statuses = readStatuses(cluster.getPeerOf(regionName), order.groups());
        if (statuses.values().stream().anyMatch(status -> Boolean.TRUE.equals(status.deleted()))) {
            return previewAndConfirm(cluster, regionName, order);
        }
        return order.withPeerEpochs(statuses.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().epoch())));
    }

    /** The job's results say what a silent region has prevented. */
    @Override
    boolean acceptsPartialAnswers() {
        return true;
    }

    /** Omits the groups that the region does not answer for. */
    private static Map<String, GroupView.Status> readStatuses(ApiClient region, GroupSelection selection) {
        try {
            return region
                    .queryGroups(
                            selection.names().isEmpty()
                                    ? GroupSelection.ALL
                                    : GroupSelection.selectNames(selection.names()))
                    .groups()
                    .stream()
                    .filter(view -> view.status() != null)
                    .collect(Collectors.toMap(GroupView::name, view -> requireNonNull(view.status())));
        } catch (ApiException exception) {
            if (!exception.isUnavailable()) {
                throw exception;
            }
            return Map.of();
        }
    }

    private JobRunner.Order previewAndConfirm(ClusterClient cluster, String regionName, JobRunner.Order order) {
        ResyncPreview preview = readPreview(cluster, regionName, order.groups());
        if (!preview.groups().isEmpty()) {
            output.printProgress(reseed ? preview.formatReseedText() : preview.formatText());
        }
        preview.findUnwrittenSurvivors().printWarning(output);
        preview.findDeletedSurvivors().printWarning(output);
        JobRunner.Order shownOrder = order.withPeerEpochs(preview.mapSurvivorEpochs());
        if (changeOptions.confirmed || changeOptions.dryRun) {
            // The job would fail the groups that the warning has named, and no retry after a heal could then complete
            // it.
            return omittedSplits == null || omittedSplits.groups().isEmpty()
                    ? shownOrder
                    : shownOrder.withConfirmedGroups(Map.of(regionName, preview.mapLoserEpochs()));
        }
        askForConfirmation(preview.findUnwrittenSurvivors().formatQuestion("Stand down " + regionName));
        if (!preview.hasSameCustody(readPreview(cluster, regionName, order.groups()))) {
            throw createChangedSelectionError();
        }
        return shownOrder.withConfirmedGroups(Map.of(regionName, preview.mapLoserEpochs()));
    }

    /** An empty match is left to the job: a retry with {@code --split} matches nothing once the flags have cleared. */
    private ResyncPreview readPreview(ClusterClient cluster, String regionName, GroupSelection selection) {
        ClusterClient.GroupListing listing = cluster.queryGroups(selection);
        reportFailures(listing.source());
        if (selection.split()) {
            omittedSplits = OmittedSplits.findGroups(
                    listing.groups(), regionName, cluster.getPeerOf(regionName).getRegionName());
            omittedSplits.printWarnings(output);
        }
        return ResyncPreview.createPreview(cluster, regionName, selection, listing);
    }
}
