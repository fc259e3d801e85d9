package dev.custody.cli.commands;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.custody.api.model.JobList;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RegionResponses;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "list", description = "List jobs, newest first.")
final class JobListCommand extends ClusterCommand {
    record Entry(String region, @JsonUnwrapped JobList.Summary job) {}

    @Mixin
    private RegionFilter regionFilter;

    @Option(names = "--limit", paramLabel = "COUNT", defaultValue = "100", description = "Per region. Default: 100.")
    private int limit;

    @Override
    boolean acceptsPartialAnswers() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        RegionResponses<JobList> lists =
                reportFailures(regionFilter.restrictClient(cluster).queryRegions(region -> region.listJobs(limit)));
        List<Entry> entries = lists.responses().values().stream()
                .flatMap(list -> list.jobs().stream().map(job -> new Entry(list.region(), job)))
                .sorted(Comparator.comparingLong(entry -> -entry.job().submitTimeMillis()))
                .toList();
        output.printResult(Map.of("jobs", entries), () -> entries.isEmpty() ? "no jobs" : formatRows(entries));
        return ExitCode.DONE;
    }

    private static String formatRows(List<Entry> entries) {
        Table table = new Table(
                "REQUEST ID", "REGION", "ACTION", "SUBMITTED", "OPERATOR", "STATE", "GROUPS", "NOT PROTECTED");
        entries.forEach(entry -> table.addRow(
                entry.job().requestId(),
                entry.region(),
                Formats.formatEnum(entry.job().action()),
                Formats.formatTime(entry.job().submitTimeMillis()),
                entry.job().operator(),
                Formats.formatEnum(entry.job().state()),
                Formats.formatCounts(entry.job().groupCountByOutcome()),
                Formats.formatCounts(entry.job().unprotectedGroupCountByReason())));
        return table.formatRows();
    }
}
