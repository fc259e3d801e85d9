package dev.custody.cli.commands;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "restore", description = "Return groups to an earlier time, in place or as a new group.")
final class GroupRestoreCommand extends RoleJobCommand {
    @Option(
            names = "--at",
            paramLabel = "TIME",
            required = true,
            converter = PointTimeConverter.class,
            description = PointTimeConverter.DESCRIPTION)
    private JobTarget.PointTime at;

    @Mixin
    private RestoreOptions options;

    @Mixin
    private RegionFilter regionFilter;

    @Override
    boolean isForced() {
        return options.force;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        ClusterClient candidates = regionFilter.restrictClient(cluster);
        JobTarget target = options.createTarget().withPointTime(at);
        if (options.isInPlace()) {
            return runInBothRegions(
                    candidates,
                    JobAction.RESTORE_IN_PLACE,
                    target.withUnreachablePeerAllowed(regionFilter.isRegionChosen()),
                    "sending side",
                    "Stop the servers, keep the present disks as backups, and restore these points of");
        }
        GroupSelection groups = selectionOptions.requireSelection();
        if (groups.names().size() != 1) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "--as-group needs the name of exactly one group; custody drill start --at clones many");
        }
        JobRunner.Order order = createOrder(JobAction.RESTORE_AS_GROUP, groups, options.force, target);
        return reportErrors(candidates.listRegions(), order, () -> {
            ApiClient holder = chooseHolder(candidates, order);
            options.checkNotRunInPeer(cluster, candidates, holder, changeOptions);
            options.checkNameFreeInPeer(cluster, holder, order.requestId());
            return runAndReport(List.of(holder), order, getDeadline(), FollowUp.NONE);
        });
    }

    /** A row that was shown as refused must not be restored either, unless a retry shows its point first. */
    @Override
    JobRunner.Order restrictOrder(JobRunner.Order order, Collection<JobView> previews) {
        return changeOptions.dryRun
                ? order
                : confirmMessages(
                        order,
                        previews,
                        result -> result.outcome() == Outcome.DONE
                                || (!changeOptions.confirmed
                                        && result.reason() != null
                                        && !result.reason().isRetryable()));
    }

    /** With {@code --region}, no preview shows a takeover in the other region. A repeat leaves the finished groups alone. */
    @Override
    void checkPreviews(Collection<JobView> previews) {
        if (!regionFilter.isRegionChosen()) {
            return;
        }
        for (JobView preview : previews) {
            Set<String> groupNames = new TreeSet<>(new JobReport(preview).listDoneNames());
            getClient().getRegion(preview.region()).findJob(preview.requestId()).stream()
                    .flatMap(job -> job.results().stream())
                    .filter(result -> result.outcome().mayTakeEffect())
                    .forEach(result -> groupNames.remove(result.group()));
            if (!groupNames.isEmpty()) {
                RestoreSide.checkChosenSides(getClient(), preview.region(), List.copyOf(groupNames));
            }
        }
    }

    /** During a cut, only this command can see that a group has two sides. */
    @Override
    void reviewPreviews(Collection<JobView> previews) {
        Map<String, List<JobView.Result>> resultsByGroup = previews.stream()
                .flatMap(preview -> preview.results().stream())
                .collect(Collectors.groupingBy(JobView.Result::group));
        resultsByGroup
                .values()
                .removeIf(results -> results.stream()
                                        .filter(result -> result.epoch() != null)
                                        .count()
                                < 2
                        || results.stream()
                                .allMatch(result -> result.reason() == RefusalReason.AMBIGUOUS_RECOVERY_POINT));
        if (!resultsByGroup.isEmpty()) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "refused (ambiguous_recovery_point): nothing was restored, because these groups are split. Next: resync them, or choose a side with --region%n%s"
                            .formatted(formatPreviews(previews, resultsByGroup::containsKey)));
        }
        if (options.isInPlace() && !changeOptions.confirmed && !changeOptions.dryRun) {
            output.printProgress(formatPreviews(previews, _ -> true));
        }
    }

    /** Prefers the region of a repeated request, and then one that holds custody, because a standby may lack the newest points. */
    private ApiClient chooseHolder(ClusterClient candidates, JobRunner.Order order) {
        RegionResponses<Optional<JobView>> jobs = candidates.queryRegions(region -> region.findJob(order.requestId()));
        jobs.failures().values().forEach(output::printWarning);
        Optional<JobView> earlierJob =
                jobs.responses().values().stream().flatMap(Optional::stream).findFirst();
        if (earlierJob.isPresent()) {
            return candidates.getRegion(earlierJob.get().region());
        }
        ClusterClient answering = candidates.restrictToAnsweredRegions(jobs);
        List<ApiClient> sides =
                RestoreSide.readStatuses(answering, order.groups().names().getFirst()).entrySet().stream()
                        .filter(side -> side.getValue().state() != CustodyState.STANDBY)
                        .map(side -> candidates.getRegion(side.getKey()))
                        .toList();
        List<JobView> previews = (sides.isEmpty() ? answering.listRegions() : sides)
                .stream()
                        .map(region ->
                                new JobRunner(region, getDeadline(), output::printWarning).submitJob(order.asDryRun()))
                        .toList();
        if (sides.size() > 1) {
            reviewPreviews(previews);
        }
        return candidates.getRegion(
                Collections.min(previews, Comparator.comparingInt(preview -> new JobReport(preview).computeExitCode()))
                        .region());
    }

    private static String formatPreviews(Collection<JobView> previews, Predicate<String> includesGroup) {
        Table table = new Table("GROUP", "REGION", "WOULD BE");
        previews.forEach(preview -> preview.results().stream()
                .filter(result -> includesGroup.test(result.group()))
                .forEach(result -> table.addRow(
                        result.group(),
                        preview.region(),
                        Formats.formatEnum(result.outcome()) + ": " + result.message())));
        return table.formatRows();
    }
}
