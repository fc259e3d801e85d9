package dev.custody.cli.commands;

import static dev.custody.api.model.Counts.countByName;
import static dev.custody.cli.commands.Formats.formatCount;
import static dev.custody.cli.commands.Formats.formatCounts;
import static dev.custody.cli.commands.Formats.formatEnum;
import static java.util.Objects.requireNonNullElse;

import dev.custody.api.model.JobView;
import dev.custody.cli.Output;
import dev.custody.cli.Table;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.JobWaiter;
import dev.custody.model.FencedHostText;
import dev.custody.model.Outcome;
import dev.custody.model.Reprotection;
import dev.custody.model.ServerStopText;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A job as the commands print it. */
record JobReport(JobView job) {
    static Consumer<JobView> createProgressListener(Output output) {
        ProgressPrinter progress = new ProgressPrinter(output);
        return job -> progress.printProgress(new JobReport(job).formatSummary()
                + (job.finished() ? "; " + new JobReport(job).formatProtection() : ""));
    }

    static JobWaiter createWaiter(ClusterClient cluster, Deadline deadline, Output output) {
        return new JobWaiter(cluster, deadline, output::printWarning, createProgressListener(output));
    }

    int computeExitCode() {
        return createOutcomeReport().computeExitCode();
    }

    void printResult(Output output) {
        output.printResult(job, this::formatText);
    }

    /** Like {@link #printResult}, but a resync's rows also show its protection, with the unprotected groups first. */
    void printStatus(Output output) {
        output.printResult(
                job,
                () -> job.action().isStandDown()
                        ? formatProtectionRows() + formatOutcomes() + "\n" + formatProtection() + "\n"
                                + formatNextStep()
                        : formatText());
    }

    private String formatProtectionRows() {
        Table table = new Table("GROUP", "EPOCH", "BACKUP", "PROTECTION");
        listDoneResults().stream()
                .sorted(Comparator.comparing(result -> !job.unprotectedGroups().containsKey(result.group())))
                .forEach(result -> table.addRow(
                        result.group(),
                        result.epoch(),
                        result.backupId(),
                        formatEnum(job.unprotectedGroups().getOrDefault(result.group(), Reprotection.PROTECTED))));
        return listDoneResults().isEmpty() ? "" : table.formatFirstRows();
    }

    /** Returns text such as {@code running: 598 of 600 groups protected by this job, 2 resyncing}. */
    String formatProtection() {
        Collection<Reprotection> reasons = job.unprotectedGroups().values();
        return "%s: %d of %s protected by this job%s"
                .formatted(
                        formatEnum(job.state()),
                        listDoneResults().size() - reasons.size(),
                        formatCount(job.results().size(), "group"),
                        reasons.isEmpty() ? "" : ", " + formatCounts(countByName(reasons.stream())));
    }

    /** Returns text such as {@code resync in north: 598 done, 2 running}. */
    private String formatSummary() {
        return "%s in %s%s: %s"
                .formatted(
                        formatEnum(job.action()),
                        job.region(),
                        job.dryRun() ? " (dry run, nothing changed)" : "",
                        formatCounts(countByName(job.results().stream().map(JobView.Result::outcome))));
    }

    List<JobView.Result> listDoneResults() {
        return job.results().stream()
                .filter(result -> result.outcome() == Outcome.DONE)
                .toList();
    }

    List<String> listDoneNames() {
        return listDoneResults().stream().map(JobView.Result::group).toList();
    }

    private String formatText() {
        return formatDoneResults() + formatOutcomes() + "\n" + formatDowntime() + formatNextStep();
    }

    String formatOutcomes() {
        return formatServerWarnings()
                + formatFenceWarnings()
                + createOutcomeReport().formatProblems()
                + formatSummary();
    }

    private String formatServerWarnings() {
        return formatWarnings(ServerStopText::findClauses);
    }

    String formatFenceWarnings() {
        return formatWarnings(FencedHostText::findClause);
    }

    /** The table of done groups shows only its first rows and no message of a stand-down, and a problem shows one example. */
    private String formatWarnings(Function<String, @Nullable String> findClauses) {
        var text = new StringBuilder();
        for (JobView.Result result : job.results()) {
            String clauses = findClauses.apply(result.message());
            if (clauses != null) {
                text.append("Warning: %s: %s%n".formatted(result.group(), clauses));
            }
        }
        return text.toString();
    }

    private String formatDowntime() {
        List<Double> seconds = job.results().stream()
                .map(JobView.Result::downtimeSeconds)
                .filter(Objects::nonNull)
                .sorted()
                .toList();
        return seconds.isEmpty()
                ? ""
                : "Downtime until the servers were ready again: median %s, longest %s.%n"
                        .formatted(
                                Formats.formatSeconds(seconds.get(seconds.size() / 2)),
                                Formats.formatSeconds(seconds.getLast()));
    }

    private String formatDoneResults() {
        List<JobView.Result> results = listDoneResults();
        if (results.isEmpty()) {
            return "";
        }
        Table table = new Table("GROUP", "EPOCH", "RESULT");
        results.forEach(result -> table.addRow(
                result.group(),
                result.epoch(),
                result.backupId() == null || !job.action().isStandDown()
                        ? result.message()
                        : "stood down, backup " + result.backupId()));
        return table.formatFirstRows();
    }

    boolean hasRetryableGroup() {
        return job.results().stream()
                .anyMatch(result -> result.outcome() == Outcome.INTERRUPTED
                        || (result.reason() != null && result.reason().isRetryable()));
    }

    private String formatNextStep() {
        if (!job.finished()) {
            return "The job continues. To follow it: custody job watch " + job.requestId();
        }
        if (hasRetryableGroup() && !job.dryRun()) {
            return "To retry with the same options, repeat the command with --request-id " + job.requestId();
        }
        return job.results().stream().anyMatch(result -> result.outcome() == Outcome.CANCELLED)
                ? "A cancelled group needs a new request ID."
                : "";
    }

    private OutcomeReport createOutcomeReport() {
        return new OutcomeReport(job.results().stream()
                .map(result -> new OutcomeReport.Entry(
                        job.action().needsBackup()
                                ? requireNonNullElse(result.backupId(), result.group())
                                : result.group(),
                        result.outcome(),
                        result.reason(),
                        result.message()))
                .toList());
    }
}
