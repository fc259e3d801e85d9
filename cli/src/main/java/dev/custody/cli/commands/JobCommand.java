package dev.custody.cli.commands;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobState;
import dev.custody.api.model.JobView;
import dev.custody.api.model.PlanRow;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.IncompleteException;
import dev.custody.cli.client.JobRunner;
import dev.custody.cli.client.MergedGroup;
import dev.custody.cli.client.RequestIdCheck;
import dev.custody.cli.client.SelectionCheck;
import dev.custody.model.FeatureLevels;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.NameLists;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/** A command that makes its change by running a job, in one region or under one request ID in both. */
abstract class JobCommand extends ClusterCommand {
    @Mixin
    ChangeOptions changeOptions;

    private boolean hasUnsubmittedPart;
    private boolean hasOmittedGroups;

    /** What a command does once a job has finished. */
    interface FollowUp {
        /** For a command that ends with its job. */
        FollowUp NONE = (_, _) -> ExitCode.DONE;

        /** Returns an {@link ExitCode}, which is combined with that of the job. */
        int awaitEffect(JobView job, Deadline deadline);

        /** Returns {@code job} as it was last seen by {@link #awaitEffect}. */
        default JobView getLatestState(JobView job) {
            return job;
        }
    }

    /** Prints the request ID before anything is sent. */
    final JobRunner.Order createOrder(JobAction action, GroupSelection selection, boolean force, JobTarget target) {
        String requestId = changeOptions.getRequestId();
        output.printProgress("request_id: " + requestId);
        return new JobRunner.Order(requestId, action, selection, force, changeOptions.dryRun, target);
    }

    final int runJob(ApiClient region, JobRunner.Order order, FollowUp followUp) {
        return runJobs(List.of(region), order, followUp);
    }

    /** Runs a takeover or a release, and only then asks the other region which groups {@code --split} has left out. */
    final int runCustodyJob(ClusterClient cluster, String regionName, JobRunner.Order order) {
        int exitCode = runJob(cluster.getRegion(regionName), order, FollowUp.NONE);
        if (!order.groups().split()) {
            return exitCode;
        }
        OmittedSplits omitted = OmittedSplits.findGroups(
                cluster.queryGroups(order.groups()).groups(),
                regionName,
                cluster.getPeerOf(regionName).getRegionName());
        omitted.printWarnings(output);
        return omitted.adjustExitCode(exitCode);
    }

    /** Submits {@code order}, waits unless told not to, prints the result and returns the exit code. */
    final int runJobs(List<ApiClient> regions, JobRunner.Order order, FollowUp followUp) {
        return reportErrors(regions, order, () -> runAndReport(regions, order, getDeadline(), followUp));
    }

    /** Returns the exit code of {@code steps}, or reports how they were interrupted or came into conflict. */
    final int reportErrors(List<ApiClient> regions, JobRunner.Order order, IntSupplier steps) {
        try {
            if (changeOptions.hasExplicitRequestId()) {
                RequestIdCheck.checkAction(getClient(), order);
            }
            return steps.getAsInt();
        } catch (IncompleteException exception) {
            throw new CommandException(
                    ExitCode.INCOMPLETE,
                    "%s; the request may continue. To resume, repeat the command with --request-id %s"
                            .formatted(exception.getMessage(), order.requestId()));
        } catch (ApiException exception) {
            return reportConflict(regions, order, exception);
        }
    }

    /** Asks on the terminal, unless the change is confirmed or a dry run. */
    final void confirmChange(String question) {
        if (!changeOptions.confirmed && !changeOptions.dryRun) {
            askForConfirmation(question);
        }
    }

    /**
     * Like {@link #confirmChange}, for a question about {@code previews}, the dry runs of {@code order}. Returns an order
     * that acts on no other group, and at no other epoch.
     */
    final JobRunner.Order confirmPreviews(JobRunner.Order order, Collection<JobView> previews, String question) {
        if (changeOptions.dryRun) {
            return order;
        }
        if (!changeOptions.confirmed) {
            askForConfirmation(question);
            for (JobView preview : previews) {
                JobView current = submitJobs(
                        List.of(getClient().getRegion(preview.region())), order.asDryRun(), getDeadline(), true);
                // A region checks a restore's message for each group, but only that of a job's first submission.
                boolean comparesMessages = order.action() == JobAction.RESTORE_IN_PLACE
                        && (preview.attempt() > 1 || !acceptsConfirmedMessages(preview.region()));
                if (!summarizeResults(current, comparesMessages).equals(summarizeResults(preview, comparesMessages))) {
                    throw createChangedSelectionError();
                }
            }
        }
        Map<String, Map<String, @Nullable Long>> epochsByRegion = new HashMap<>();
        for (JobView preview : previews) {
            Map<String, @Nullable Long> epochs = new TreeMap<>();
            preview.results().forEach(result -> epochs.put(result.group(), result.epoch()));
            epochsByRegion.put(preview.region(), epochs);
        }
        return order.withConfirmedGroups(epochsByRegion);
    }

    /** Returns an order for which each region refuses a row that {@code isShown}, unless it does what its message says. */
    final JobRunner.Order confirmMessages(
            JobRunner.Order order, Collection<JobView> previews, Predicate<JobView.Result> isShown) {
        return order.withConfirmedMessages(previews.stream()
                .filter(preview -> acceptsConfirmedMessages(preview.region()))
                .collect(Collectors.toMap(
                        JobView::region,
                        preview -> preview.results().stream()
                                .filter(isShown)
                                .collect(Collectors.toMap(JobView.Result::group, JobView.Result::message)))));
    }

    /** A node of release 0.4.0 would reject them. */
    final boolean acceptsConfirmedMessages(String regionName) {
        return getClient().getRegion(regionName).getRegion().featureLevel() >= FeatureLevels.SECOND;
    }

    static CommandException createChangedSelectionError() {
        return new CommandException(
                "the selected groups or their custody changed after they were shown; nothing was changed. Run the command again");
    }

    private static List<String> summarizeResults(JobView job, boolean includesMessages) {
        return job.results().stream()
                .map(result -> "%s %s %s %s"
                        .formatted(
                                result.group(),
                                result.epoch(),
                                result.outcome(),
                                includesMessages && result.outcome() == Outcome.DONE ? result.message() : ""))
                .toList();
    }

    /**
     * Submits to every region before it waits for any, and returns their jobs as one. Once a region has accepted a group,
     * the failure of another is reported and not thrown, because the accepted part acts regardless.
     */
    final JobView submitJobs(List<ApiClient> regions, JobRunner.Order order, Deadline deadline, boolean shouldWait) {
        List<JobView> jobs = new ArrayList<>();
        for (ApiClient region : regions) {
            try {
                jobs.add(new JobRunner(region, deadline, output::printWarning).submitJob(order));
            } catch (ApiException | IncompleteException failure) {
                List<String> raisedNames = listPlannedTakeovers(order, jobs);
                if (order.dryRun()
                        || (raisedNames.isEmpty()
                                && jobs.stream().allMatch(job -> job.results().isEmpty()))) {
                    throw failure;
                }
                reportUnsubmittedPart(region, failure);
                if (!raisedNames.isEmpty()) {
                    output.printWarning(
                            "region %1$s has accepted the plan's takeover of %2$s, which supersedes the other side; see `custody job show %3$s%4$s`. To finish the plan, repeat the command with --request-id %3$s"
                                    .formatted(
                                            jobs.getFirst().region(),
                                            NameLists.abbreviateNames(raisedNames),
                                            order.requestId(),
                                            PlanRow.TAKEOVER_SUFFIX));
                }
            }
        }
        return JobView.mergeJobs(
                shouldWait
                        ? JobReport.createWaiter(new ClusterClient(regions), deadline, output)
                                .awaitResults(jobs)
                        : jobs);
    }

    /** A region stores a plan's takeovers with its resync job, even if that has no row. */
    private static List<String> listPlannedTakeovers(JobRunner.Order order, List<JobView> acceptedJobs) {
        return Objects.requireNonNullElse(order.plan(), List.<PlanRow>of()).stream()
                .filter(row -> row.needsTakeover()
                        && acceptedJobs.stream().anyMatch(job -> job.region().equals(row.keep())))
                .map(PlanRow::group)
                .toList();
    }

    private void reportUnsubmittedPart(ApiClient region, RuntimeException failure) {
        hasUnsubmittedPart = true;
        reportIncomplete(
                "the results leave out the groups of region %s, which has not confirmed its part of the request: %s"
                        .formatted(region.getRegionName(), failure.getMessage()));
        if (failure instanceof ApiException error && !error.isUnavailable()) {
            recordExitCode(error.getCode() == ApiError.Code.REQUEST_ID_CONFLICT ? ExitCode.REFUSED : ExitCode.ERROR);
        }
    }

    final int runAndReport(List<ApiClient> regions, JobRunner.Order order, Deadline deadline, FollowUp followUp) {
        SelectionCheck selectionCheck = SelectionCheck.startCheck(getClient(), regions, order);
        JobView job = submitJobs(regions, order, deadline, !changeOptions.noWait);
        if (!hasUnsubmittedPart) {
            reportOmittedGroups(order, job);
            reportSelectionGaps(
                    order,
                    selectionCheck.compareWithJob(job, changeOptions.hasExplicitRequestId()),
                    regions.getFirst().getRegionName());
        }
        int exitCode = new JobReport(job).computeExitCode();
        if (changeOptions.noWait || job.dryRun() || !job.finished() || followUp.equals(FollowUp.NONE)) {
            printJob(job);
            return changeOptions.noWait && !job.finished() && exitCode == ExitCode.INCOMPLETE
                    ? ExitCode.DONE
                    : exitCode;
        }
        recordExitCode(exitCode);
        return ExitCode.combineCodes(exitCode, runFollowUp(job, deadline, followUp));
    }

    private void reportOmittedGroups(JobRunner.Order order, JobView job) {
        Set<String> omittedNames = new TreeSet<>();
        if (order.confirmedGroups() != null) {
            order.confirmedGroups().values().forEach(epochs -> omittedNames.addAll(epochs.keySet()));
        }
        job.results().forEach(result -> omittedNames.remove(result.group()));
        if (!omittedNames.isEmpty()) {
            hasOmittedGroups = true;
            reportIncomplete(
                    "left out, because no longer selected: " + NameLists.abbreviateNames(List.copyOf(omittedNames)));
        }
    }

    /** A takeover succeeds without the other region. Only a resync's groups can have newer labels there than in a sender. */
    private void reportSelectionGaps(JobRunner.Order order, SelectionCheck.Result gaps, String regionName) {
        if (!gaps.omittedNames().isEmpty()) {
            hasOmittedGroups = true;
            reportIncomplete(
                    "left out, because they match the selection in only one region%s: %s. Select them by name, with a new request ID"
                            .formatted(
                                    changeOptions.hasExplicitRequestId()
                                            ? ", or only since the request's first attempt"
                                            : "",
                                    NameLists.abbreviateNames(gaps.omittedNames())));
        }
        if (!gaps.isComplete()) {
            output.printWarning(
                    "the selection covers only the groups and labels that %s knows, because the other region did not answer for all groups"
                            .formatted(regionName));
            if (order.action().isStandDown()) {
                hasOmittedGroups = true;
                recordExitCode(ExitCode.INCOMPLETE);
            }
        }
    }

    /** A person gets the results before the wait. The JSON document follows it, because it includes the job's state. */
    private int runFollowUp(JobView job, Deadline deadline, FollowUp followUp) {
        if (!output.isJson()) {
            printJob(job);
            return followUp.awaitEffect(job, deadline);
        }
        try {
            return followUp.awaitEffect(job, deadline);
        } finally {
            printJob(followUp.getLatestState(job));
        }
    }

    private void printJob(JobView job) {
        new JobReport(
                        (hasUnsubmittedPart || hasOmittedGroups) && job.state() == JobState.DONE
                                ? job.withState(JobState.INCOMPLETE)
                                : job)
                .printResult(output);
    }

    /** The API rejects the whole request; scripts see it as a refusal of each selected group. Rethrows other errors. */
    final int reportConflict(List<ApiClient> regions, JobRunner.Order order, ApiException exception) {
        if (exception.getCode() != ApiError.Code.REQUEST_ID_CONFLICT) {
            throw exception;
        }
        String message = String.valueOf(exception.getMessage());
        List<JobView.Result> results = new ClusterClient(regions)
                .queryGroups(order.groups()).groups().stream()
                        .map(MergedGroup::name)
                        .map(name -> new JobView.Result(
                                name, Outcome.REFUSED, RefusalReason.REQUEST_ID_CONFLICT, null, null, message))
                        .toList();
        output.printResult(
                Map.of("request_id", order.requestId(), "results", results),
                () -> "refused (request_id_conflict): " + message);
        return ExitCode.REFUSED;
    }
}
