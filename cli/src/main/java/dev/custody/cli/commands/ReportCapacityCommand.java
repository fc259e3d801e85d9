package dev.custody.cli.commands;

import dev.custody.api.model.CapacityReport;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RegionResponses;
import dev.custody.cli.report.Report;
import dev.custody.cli.report.ReportOptions;
import dev.custody.cli.report.ReportTable;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "capacity", description = "Report each region's space, its growth, and the days until it is full.")
final class ReportCapacityCommand extends ClusterCommand {
    record Document(List<CapacityReport> regions) {}

    @Mixin
    private ReportOptions reportOptions;

    @Override
    int runCommand(ClusterClient cluster) {
        RegionResponses<CapacityReport> responses =
                cluster.queryRegions(region -> region.sendRequest("/v1/reports/capacity", null, CapacityReport.class));
        responses.failures().values().forEach(this::reportIncomplete);
        List<CapacityReport> regions = List.copyOf(responses.responses().values());
        ReportTable<CapacityReport> table = new ReportTable<>("Regions", regions)
                .addName("region", CapacityReport::region)
                .addNumber("used", "bytes", CapacityReport::usedBytes, Formats::formatBytes)
                .addNumber("free", "bytes", CapacityReport::freeBytes, Formats::formatBytes)
                .addNumber(
                        "daily_growth",
                        "bytes",
                        CapacityReport::growthBytesPerDay,
                        bytes -> (bytes < 0 ? "-" : "") + Formats.formatBytes(Math.abs(bytes)))
                .addNumber("days_left", "", CapacityReport::daysLeft, days -> Long.toString(days.longValue()))
                .addName("fullest_node", CapacityReport::fullestNode)
                .addNumber(
                        "its_use",
                        "percent",
                        CapacityReport::fullestNodeUsedPercent,
                        percent -> Math.round(percent) + "%");
        List<String> summary = Stream.concat(
                        regions.stream().map(ReportCapacityCommand::describeHistory),
                        responses.failures().values().stream().map(failure -> "Incomplete: " + failure))
                .toList();
        reportOptions.printReport(
                output, new Document(regions), new Report("Capacity", summary, null, List.of(table), table));
        return ExitCode.DONE;
    }

    private static String describeHistory(CapacityReport report) {
        return report.growthBytesPerDay() == null
                ? "%s needs an hour of history to show its growth.".formatted(report.region())
                : "The growth of %s is that of the last %s."
                        .formatted(report.region(), Formats.formatDuration((double) report.historySeconds()));
    }
}
