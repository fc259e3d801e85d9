package dev.custody.cli.commands;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.RpoHistoryList;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MergedGroup;
import dev.custody.cli.client.RegionResponses;
import dev.custody.cli.report.Report;
import dev.custody.cli.report.ReportOptions;
import dev.custody.cli.report.ReportTable;
import dev.custody.cli.report.RpoCompliance;
import dev.custody.cli.report.RpoSelection;
import dev.custody.cli.report.TimelineChart;
import dev.custody.model.NameLists;
import dev.custody.model.RpoHistory;
import dev.custody.model.RpoHistory.Period;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "rpo", description = "Report each group's time within its RPO, and every breach with its cause.")
final class ReportRpoCommand extends ClusterCommand {
    private static final TimelineChart.Kind UNKNOWN = new TimelineChart.Kind("Unknown", "#c9ced6");
    private static final TimelineChart.Kind WITHIN = new TimelineChart.Kind("Within the RPO", "#4c9a6a");
    private static final TimelineChart.Kind BREACH = new TimelineChart.Kind("Breach", "#b4261e");

    record Document(long sinceMillis, long untilMillis, List<GroupRow> groups, List<String> warnings) {}

    /** {@code rpoSeconds} is the longest RPO that applied in the window, and {@code minRpoSeconds} the shortest. */
    record GroupRow(
            String group,
            boolean deleted,
            @Nullable Double rpoSeconds,
            @Nullable Double minRpoSeconds,
            double withinRpoPercent,
            double withinRpoSeconds,
            double breachSeconds,
            double unknownSeconds,
            int breachCount,
            List<RpoHistory.Breach> breaches) {
        private String formatGroup() {
            return formatName(group, deleted);
        }
    }

    /** {@code breach} is null in the only CSV row of a group that had none. */
    private record BreachRow(GroupRow group, RpoHistory.@Nullable Breach breach) {
        <V> @Nullable V readBreach(Function<RpoHistory.Breach, V> getValue) {
            return breach == null ? null : getValue.apply(breach);
        }
    }

    @Mixin
    private SelectionOptions selectionOptions;

    @Mixin
    private ReportOptions reportOptions;

    @Option(
            names = "--since",
            required = true,
            paramLabel = "TIME",
            description = "From this UTC date, time or age, such as 2030-01-31, 2030-01-31T08:00 or 30d.")
    private Instant since;

    @Option(names = "--until", paramLabel = "TIME", description = "Before this time. Default: now.")
    private @Nullable Instant until;

    @Override
    int runCommand(ClusterClient cluster) {
        GroupSelection selection = selectionOptions.requireSelection();
        long requestedEndMillis =
                Math.min(System.currentTimeMillis(), until == null ? Long.MAX_VALUE : until.toEpochMilli());
        if (!since.isAfter(Instant.EPOCH) || !since.isBefore(Instant.ofEpochMilli(requestedEndMillis))) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "--since=%s must be after 1970, and before %s"
                            .formatted(since, Instant.ofEpochMilli(requestedEndMillis)));
        }
        var window = new Period(since.toEpochMilli(), requestedEndMillis);
        Set<String> names = cluster.queryGroups(selection).groups().stream()
                .map(MergedGroup::name)
                .collect(Collectors.toSet());
        // A deleted group's labels are only in its record.
        GroupSelection candidates =
                selection.names().isEmpty() ? GroupSelection.ALL : GroupSelection.selectNames(selection.names());
        RegionResponses<RpoHistoryList> lists = cluster.queryRegions(region -> region.sendRequest(
                "/v1/reports/rpo?ignore_missing=true&since_millis=" + window.startMillis(),
                candidates,
                RpoHistoryList.class));
        List<String> warnings = new ArrayList<>(lists.failures().values());
        Map<String, List<RpoHistoryList.Entry>> entries = new TreeMap<>();
        names.forEach(name -> entries.put(name, new ArrayList<>()));
        lists.responses().forEach((region, list) -> {
            list.groups()
                    .forEach(entry -> entries.computeIfAbsent(entry.group(), _ -> new ArrayList<>())
                            .add(entry));
            if (!list.unavailableGroups().isEmpty()) {
                warnings.add("%s did not answer in region %s"
                        .formatted(NameLists.abbreviateNames(list.unavailableGroups()), region));
            }
        });
        List<RpoCompliance> groups = new ArrayList<>();
        List<GroupRow> rows = new ArrayList<>();
        entries.forEach((name, records) -> {
            for (var incarnation : RpoSelection.selectIncarnations(selection, names.contains(name), records)) {
                RpoCompliance group = RpoCompliance.mergeHistories(
                        formatName(name, incarnation.isDeleted()), window, incarnation.histories());
                if (!incarnation.isDeleted() || !group.recorded().isEmpty()) {
                    groups.add(group);
                    rows.add(describeGroup(name, incarnation.isDeleted(), group));
                }
            }
        });
        checkMatches(cluster, selection, entries.keySet(), rows);
        warnings.forEach(this::reportIncomplete);
        var document = new Document(window.startMillis(), window.endMillis(), rows, warnings);
        reportOptions.printReport(output, document, createReport(document, groups));
        return ExitCode.DONE;
    }

    /** Throws the usual error for an unknown name or an empty match, unless a deleted group's record stands for it. */
    private static void checkMatches(
            ClusterClient cluster, GroupSelection selection, Set<String> knownNames, List<GroupRow> rows) {
        List<String> otherNames = selection.names().stream()
                .filter(name -> !knownNames.contains(name))
                .toList();
        if (rows.isEmpty() || !otherNames.isEmpty()) {
            var _ = cluster.selectGroups(rows.isEmpty() ? selection : GroupSelection.selectNames(otherNames));
        }
    }

    private static String formatName(String groupName, boolean isDeleted) {
        return isDeleted ? groupName + " (deleted)" : groupName;
    }

    private static GroupRow describeGroup(String groupName, boolean isDeleted, RpoCompliance group) {
        return new GroupRow(
                groupName,
                isDeleted,
                group.rposMillis().isEmpty() ? null : group.rposMillis().getLast() / 1000.0,
                group.rposMillis().isEmpty() ? null : group.rposMillis().getFirst() / 1000.0,
                group.computeWithinPercent(),
                group.measureWithinMillis() / 1000.0,
                group.measureBreachMillis() / 1000.0,
                group.measureUnknownMillis() / 1000.0,
                group.countBreaches(),
                group.breaches());
    }

    private static Report createReport(Document document, List<RpoCompliance> groups) {
        List<GroupRow> rows = document.groups();
        List<String> summary = new ArrayList<>(List.of(
                "From %s to %s: %s, %d with a breach, and %d with time that has no record. Such time is not counted as within the RPO."
                        .formatted(
                                Formats.formatTime(document.sinceMillis()),
                                Formats.formatTime(document.untilMillis()),
                                Formats.formatCount(rows.size(), "group"),
                                rows.stream()
                                        .filter(row -> row.breachCount() > 0)
                                        .count(),
                                rows.stream()
                                        .filter(row -> row.unknownSeconds() > 0)
                                        .count())));
        groups.stream()
                .filter(group -> group.rposMillis().size() > 1)
                .forEach(group -> summary.add(
                        "The RPO of %s varied from %s to %s. Each time is judged by the RPO that applied then."
                                .formatted(
                                        group.group(),
                                        Formats.formatDuration(
                                                group.rposMillis().getFirst() / 1000.0),
                                        Formats.formatDuration(
                                                group.rposMillis().getLast() / 1000.0))));
        if (groups.stream()
                .anyMatch(group ->
                        !group.recorded().isEmpty() && group.rposMillis().isEmpty())) {
            summary.add("An RPO is unknown if the period includes time that was recorded before the upgrade to 0.5.0.");
        }
        document.warnings().forEach(warning -> summary.add("Incomplete: " + warning));
        List<BreachRow> breachRows = rows.stream()
                .flatMap(row -> row.breaches().isEmpty()
                        ? Stream.of(new BreachRow(row, null))
                        : row.breaches().stream().map(breach -> new BreachRow(row, breach)))
                .toList();
        var breachTable = new ReportTable<>(
                        "Breaches",
                        breachRows.stream().filter(row -> row.breach() != null).toList())
                .addName("group", row -> row.group().formatGroup());
        return new Report(
                "RPO compliance",
                summary,
                createChart(document, groups),
                List.of(addGroupColumns(new ReportTable<>("Groups", rows), row -> row), addBreachColumns(breachTable)),
                addBreachColumns(addGroupColumns(new ReportTable<>("", breachRows), BreachRow::group)));
    }

    private static <T> ReportTable<T> addGroupColumns(ReportTable<T> table, Function<T, GroupRow> getGroup) {
        return table.addName("group", row -> getGroup.apply(row).formatGroup())
                .addNumber("rpo", "seconds", row -> getGroup.apply(row).rpoSeconds(), Formats::formatDuration)
                .addNumber(
                        "within_rpo",
                        "percent",
                        row -> getGroup.apply(row).withinRpoPercent(),
                        percent -> String.format(Locale.ROOT, "%.3f%%", percent))
                .addNumber("in_breach", "seconds", row -> getGroup.apply(row).breachSeconds(), Formats::formatDuration)
                .addNumber("unknown", "seconds", row -> getGroup.apply(row).unknownSeconds(), Formats::formatDuration)
                .addNumber("breaches", "", row -> getGroup.apply(row).breachCount(), String::valueOf);
    }

    private static ReportTable<BreachRow> addBreachColumns(ReportTable<BreachRow> table) {
        return table.addTime(
                        "breach_start", row -> row.readBreach(breach -> Instant.ofEpochMilli(breach.startMillis())))
                .addTime("breach_end", row -> row.readBreach(breach -> Instant.ofEpochMilli(breach.endMillis())))
                .addNumber(
                        "duration",
                        "seconds",
                        row -> row.readBreach(breach -> (breach.endMillis() - breach.startMillis()) / 1000.0),
                        Formats::formatDuration)
                .addNumber(
                        "worst_age",
                        "seconds",
                        row -> row.readBreach(breach -> breach.maxAgeMillis() / 1000.0),
                        Formats::formatSeconds)
                .addText(
                        "causes",
                        row -> row.readBreach(breach -> Formats.formatList(breach.causes().stream()
                                        .map(Formats::formatEnum)
                                        .toList())
                                + (breach.mergedCount() > 1
                                        ? " (%d breaches merged)".formatted(breach.mergedCount())
                                        : "")))
                .addNumber(
                        "breached_rpo",
                        "seconds",
                        row -> row.readBreach(breach -> breach.rpoMillis() / 1000.0),
                        Formats::formatDuration);
    }

    private static TimelineChart createChart(Document document, List<RpoCompliance> groups) {
        List<TimelineChart.Row> rows = groups.stream()
                .sorted(Comparator.comparingLong(RpoCompliance::measureBreachMillis)
                        .thenComparingLong(RpoCompliance::measureUnknownMillis)
                        .reversed())
                .map(group -> {
                    List<TimelineChart.Span> spans = new ArrayList<>(
                            List.of(new TimelineChart.Span(UNKNOWN, document.sinceMillis(), document.untilMillis())));
                    group.recorded()
                            .forEach(period -> spans.add(
                                    new TimelineChart.Span(WITHIN, period.startMillis(), period.endMillis())));
                    group.breaches()
                            .forEach(breach -> spans.add(
                                    new TimelineChart.Span(BREACH, breach.startMillis(), breach.endMillis())));
                    return new TimelineChart.Row(group.group(), spans);
                })
                .toList();
        return new TimelineChart(
                "Groups, by their time in breach", document.sinceMillis(), document.untilMillis(), rows);
    }
}
