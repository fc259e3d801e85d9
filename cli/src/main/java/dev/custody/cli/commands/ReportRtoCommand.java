package dev.custody.cli.commands;

import static java.util.Objects.requireNonNullElse;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.JobView;
import dev.custody.api.model.TimelineList;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RegionResponses;
import dev.custody.cli.report.RecoveryRow;
import dev.custody.cli.report.Report;
import dev.custody.cli.report.ReportOptions;
import dev.custody.cli.report.ReportTable;
import dev.custody.cli.report.TimelineChart;
import dev.custody.model.JobAction;
import dev.custody.model.NameLists;
import dev.custody.model.Names;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "rto",
        description =
                "Report a failover's, takeover's or drill's snapshot ages, and its times of stop, start and readiness.")
final class ReportRtoCommand extends ClusterCommand {
    private static final Set<JobAction> ACTIONS = Set.of(JobAction.FAILOVER, JobAction.TAKEOVER, JobAction.START_DRILL);

    /** The periods between a row's consecutive times. */
    private static final List<TimelineChart.Kind> PHASES = List.of(
            new TimelineChart.Kind("Stopping", "#b4261e"),
            new TimelineChart.Kind("Moving", "#2457c5"),
            new TimelineChart.Kind("Waiting for dependencies", "#c9ced6"),
            new TimelineChart.Kind("Starting", "#4c9a6a"));

    private static final int ACTIVE_PHASE_INDEX = 2;
    private static final TimelineChart.Kind NOT_STARTED =
            new TimelineChart.Kind("Active, and no managed server started", "#1a212b");

    record Document(String requestId, @Nullable JobAction action, List<RecoveryRow> groups, List<String> warnings) {}

    @Parameters(
            paramLabel = "REQUEST_ID",
            description = "The request, or `automatic` for each group's latest automatic takeover.")
    private String requestId;

    @Mixin
    private ReportOptions reportOptions;

    /** The request may have no part in the other region. */
    @Override
    boolean checksSilentRegions() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        String jobId = Names.checkId("request", Names.parseJobRequestId(requestId));
        String path = "/v1/reports/rto?request_id=" + URLEncoder.encode(requestId, StandardCharsets.UTF_8);
        RegionResponses<TimelineList> lists =
                cluster.queryRegions(region -> region.sendRequest(path, null, TimelineList.class));
        RegionResponses<Optional<JobView>> jobs =
                cluster.restrictToAnsweredRegions(lists).queryRegions(region -> findJob(region, jobId));
        List<JobView> foundJobs = jobs.responses().values().stream()
                .flatMap(Optional::stream)
                .filter(job -> ACTIONS.contains(job.action()))
                .toList();
        JobView job = foundJobs.isEmpty() ? null : JobView.mergeJobs(foundJobs);
        List<RecoveryRow> rows = RecoveryRow.mergeRecords(job, lists.responses().values());
        List<String> warnings = new ArrayList<>(lists.failures().values());
        warnings.addAll(jobs.failures().values());
        lists.responses().forEach((region, list) -> {
            if (!list.unavailableGroups().isEmpty()) {
                warnings.add("%s did not answer in region %s"
                        .formatted(NameLists.abbreviateNames(list.unavailableGroups()), region));
            }
        });
        // A takeover or a drill has no part in the other region, unless its plan or its selection extends there.
        boolean isComplete = job != null
                && job.action() != JobAction.FAILOVER
                && foundJobs.stream().noneMatch(JobView::needsPeerPart)
                && job.results().size() >= requireNonNullElse(job.planGroupCount(), 1)
                && lists.responses().values().stream()
                        .allMatch(list -> list.unavailableGroups().isEmpty());
        warnings.forEach(isComplete ? output::printWarning : this::reportIncomplete);
        if (rows.isEmpty() && !warnings.isEmpty()) {
            throw new CommandException(
                    ExitCode.INCOMPLETE,
                    "the regions and groups that answered have no record of request \"%s\"".formatted(requestId));
        }
        if (rows.isEmpty()) {
            throw new CommandException(
                    "no failover, takeover or drill with request ID \"%s\" is recorded; see `custody job list`"
                            .formatted(requestId));
        }
        var document =
                new Document(requestId, job == null ? null : job.action(), rows, isComplete ? List.of() : warnings);
        ReportTable<RecoveryRow> table = createTable(rows);
        reportOptions.printReport(
                output,
                document,
                new Report(
                        "Recovery times of request " + requestId,
                        summarizeRows(document, job),
                        createChart(rows),
                        List.of(table),
                        table));
        return ExitCode.DONE;
    }

    /** The groups' timelines outlast a job that the region has deleted. */
    private static Optional<JobView> findJob(ApiClient region, String jobId) {
        try {
            return region.findJob(jobId);
        } catch (ApiException exception) {
            if (exception.getCode() == ApiError.Code.EXPIRED_JOB) {
                return Optional.empty();
            }
            throw exception;
        }
    }

    private static List<String> summarizeRows(Document document, @Nullable JobView job) {
        List<RecoveryRow> rows = document.groups();
        List<String> summary = new ArrayList<>();
        if (job != null) {
            summary.add("%s, submitted by %s at %s."
                    .formatted(
                            Formats.formatEnum(job.action()),
                            job.operator(),
                            Formats.formatTime(job.submitTimeMillis())));
        }
        summary.add("%d of %s recorded as ready. Longest recovery: %s. Oldest snapshot: %s."
                .formatted(
                        rows.stream().filter(row -> row.readyMillis() != null).count(),
                                Formats.formatCount(rows.size(), "group"),
                        Formats.formatSeconds(findMaximum(rows, RecoveryRow::recoverySeconds)),
                                Formats.formatSeconds(findMaximum(rows, RecoveryRow::snapshotAgeSeconds))));
        int unknownAgeCount = (int) rows.stream()
                .filter(row -> row.activeMillis() != null && row.snapshotAgeSeconds() == null)
                .count();
        if (unknownAgeCount > 0) {
            summary.add("That omits the unknown snapshot age of %s."
                    .formatted(Formats.formatCount(unknownAgeCount, "group")));
        }
        document.warnings().forEach(warning -> summary.add("Incomplete: " + warning));
        return summary;
    }

    private static @Nullable Double findMaximum(
            List<RecoveryRow> rows, Function<RecoveryRow, @Nullable Double> getValue) {
        return rows.stream()
                .map(getValue)
                .filter(Objects::nonNull)
                .max(Double::compare)
                .orElse(null);
    }

    private static ReportTable<RecoveryRow> createTable(List<RecoveryRow> rows) {
        return new ReportTable<>("Groups", rows)
                .addName("group", RecoveryRow::group)
                .addName("region", RecoveryRow::region)
                .addText("outcome", row -> row.outcome() == null ? null : Formats.formatEnum(row.outcome()))
                .addNumber("snapshot_age", "seconds", RecoveryRow::snapshotAgeSeconds, Formats::formatSeconds)
                .addTime("stop", row -> toInstant(row.stopMillis()))
                .addTime("active", row -> toInstant(row.activeMillis()))
                .addTime("start", row -> toInstant(row.startMillis()))
                .addTime("ready", row -> toInstant(row.readyMillis()))
                .addNumber("recovery", "seconds", RecoveryRow::recoverySeconds, Formats::formatSeconds)
                .addText("notes", row -> String.join(". ", row.notes()));
    }

    private static @Nullable Instant toInstant(@Nullable Long timeMillis) {
        return timeMillis == null ? null : Instant.ofEpochMilli(timeMillis);
    }

    private static @Nullable TimelineChart createChart(List<RecoveryRow> rows) {
        List<TimelineChart.Row> chartRows = rows.stream()
                .sorted(Comparator.comparingLong(
                                (RecoveryRow row) -> requireNonNullElse(row.readyMillis(), Long.MAX_VALUE))
                        .reversed())
                .map(row -> new TimelineChart.Row(row.group(), listSpans(row)))
                .toList();
        List<TimelineChart.Span> spans =
                chartRows.stream().flatMap(row -> row.spans().stream()).toList();
        return spans.isEmpty()
                ? null
                : new TimelineChart(
                        "Groups, the last to be ready first",
                        spans.stream()
                                .mapToLong(TimelineChart.Span::startMillis)
                                .min()
                                .orElseThrow(),
                        spans.stream()
                                .mapToLong(TimelineChart.Span::endMillis)
                                .max()
                                .orElseThrow(),
                        chartRows);
    }

    private static List<TimelineChart.Span> listSpans(RecoveryRow row) {
        List<@Nullable Long> times = Arrays.asList(
                row.stopMillis(), row.releaseMillis(), row.activeMillis(), row.startMillis(), row.readyMillis());
        List<TimelineChart.Span> spans = new ArrayList<>();
        for (int phaseIndex = 0; phaseIndex < PHASES.size(); phaseIndex++) {
            Long startMillis = times.get(phaseIndex);
            Long endMillis = times.get(phaseIndex + 1);
            if (startMillis != null && endMillis != null) {
                spans.add(new TimelineChart.Span(PHASES.get(phaseIndex), startMillis, endMillis));
            } else if (phaseIndex == ACTIVE_PHASE_INDEX && startMillis != null) {
                spans.add(new TimelineChart.Span(NOT_STARTED, startMillis, startMillis));
            }
        }
        return spans;
    }
}
