package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatCount;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.GroupCondition;
import dev.custody.cli.client.GroupWaiter;
import dev.custody.cli.client.JobRunner;
import dev.custody.cli.client.MergedGroup;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.NameLists;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "resync", description = "End a split: stand one region down, keep its writes as backups, reprotect.")
final class ResyncCommand extends JobSubmitCommand {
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
            names = "--stand-down",
            required = true,
            paramLabel = "REGION",
            description = "The region that becomes the standby. The other must be active at a higher epoch.")
    private String losingRegion;

    @Option(
            names = "--until",
            paramLabel = "STATE",
            description = "Return when the groups are stood-down or, by default, protected.")
    Milestone milestone = Milestone.PROTECTED;

    @Option(
            names = "--reseed",
            description =
                    "Keep the region's entire state as the backup, and copy the other in full. For regions without a common snapshot, or a standby that failed group verify.")
    private boolean reseed;

    @Option(
            names = "--priority",
            paramLabel = "N",
            description = "The transfers' priority on the link; 1 goes first. Default: each group's own.")
    private @Nullable Integer priority;

    @Override
    int runCommand(ClusterClient cluster) {
        ApiClient region = cluster.getRegion(losingRegion);
        JobRunner.Order order =
                createOrder(reseed ? JobAction.RESEED : JobAction.RESYNC, false).withPriority(priority);
        // A confirmed script reads no preview, which would only delay the stand-down.
        if (!changeOptions.confirmed || changeOptions.dryRun || !output.isJson()) {
            previewAndConfirm(cluster, order);
        }
        // Repeating a request that has already succeeded reports that result, whatever has happened since.
        Set<String> previouslyDoneNames = region.findJob(order.requestId()).stream()
                .flatMap(job -> new JobReport(job).listDoneResults().stream())
                .map(JobView.Result::group)
                .collect(Collectors.toSet());
        return runJob(
                region,
                order,
                milestone == Milestone.STOOD_DOWN
                        ? FollowUp.NONE
                        : (job, deadline) -> awaitProtection(cluster, job, previouslyDoneNames, deadline));
    }

    private void previewAndConfirm(ClusterClient cluster, JobRunner.Order order) {
        ResyncPreview preview = readPreview(cluster, order.groups());
        if (!preview.groups().isEmpty()) {
            output.printProgress(reseed ? preview.formatReseedText() : preview.formatText());
        }
        if (!changeOptions.confirmed && !changeOptions.dryRun) {
            Confirmation.askForConfirmation("Stand down %s?".formatted(losingRegion));
            if (!preview.hasSameCustody(readPreview(cluster, order.groups()))) {
                throw new CommandException(
                        "the selected groups or their custody changed after they were shown; nothing was changed. Run the command again");
            }
        }
    }

    /** An empty match is left to the job: a retry with {@code --split} matches nothing once the flags have cleared. */
    private ResyncPreview readPreview(ClusterClient cluster, GroupSelection selection) {
        ClusterClient.GroupListing listing = cluster.queryGroups(selection);
        reportFailures(listing.source());
        return ResyncPreview.createPreview(cluster, losingRegion, selection, listing.groups());
    }

    private int awaitProtection(
            ClusterClient cluster, JobView job, Set<String> previouslyDoneNames, Deadline deadline) {
        List<String> groupNames = new JobReport(job)
                .listDoneResults().stream().map(JobView.Result::group).toList();
        if (groupNames.isEmpty()) {
            return ExitCode.DONE;
        }
        ProgressPrinter progress = new ProgressPrinter(output);
        List<MergedGroup> groups = new GroupWaiter(cluster, deadline, output::printWarning)
                .awaitGroups(
                        GroupSelection.selectNames(groupNames),
                        group -> GroupCondition.PROTECTED.isMetBy(group) || hasLaterTakeover(group),
                        current -> progress.printProgress(
                                GroupTable.formatSummary(current), () -> readTransfers(cluster, job)));
        output.printProgress("%s after %s"
                .formatted(
                        GroupTable.formatSummary(groups),
                        Formats.formatSeconds(deadline.getElapsed().toMillis() / 1000.0)));
        return checkProtection(groups, previouslyDoneNames);
    }

    /** Protection is judged in the surviving region, so the wait goes on while the losing one does not answer. */
    private String readTransfers(ClusterClient cluster, JobView job) {
        try {
            return "; "
                    + new TransferReport(cluster.getRegion(losingRegion).getJobProgress(job.requestId()))
                            .formatSummary();
        } catch (ApiException _) {
            return "; no progress from " + losingRegion;
        }
    }

    private int checkProtection(List<MergedGroup> groups, Set<String> previouslyDoneNames) {
        List<MergedGroup> unprotectedGroups = groups.stream()
                .filter(group -> !GroupCondition.PROTECTED.isMetBy(group))
                .toList();
        List<String> supersededNames = unprotectedGroups.stream()
                .filter(this::hasLaterTakeover)
                .map(MergedGroup::name)
                .toList();
        if (!supersededNames.isEmpty()) {
            output.printWarning("%s took over %s again after this request; a new split needs a new request ID"
                    .formatted(losingRegion, NameLists.abbreviateNames(supersededNames)));
        }
        if (supersededNames.size() < unprotectedGroups.size()) {
            throw new CommandException(
                    ExitCode.INCOMPLETE,
                    "timeout with %s not protected yet; the transfer continues. To follow it: custody group wait GROUPS --for protected"
                            .formatted(formatCount(unprotectedGroups.size() - supersededNames.size(), "group")));
        }
        return previouslyDoneNames.containsAll(supersededNames) ? ExitCode.DONE : ExitCode.INCOMPLETE;
    }

    /** The request is complete for such a group, and waiting would never end. */
    private boolean hasLaterTakeover(MergedGroup group) {
        MergedGroup.Side side = group.regions().get(losingRegion);
        return side != null && side.state() != CustodyState.STANDBY;
    }
}
