package dev.custody.cli.commands;

import dev.custody.api.model.CapacityReport;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RegionResponses;
import dev.custody.cli.report.Report;
import dev.custody.cli.report.ReportOptions;
import dev.custody.cli.report.ReportTable;
import dev.custody.model.NameLists;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "capacity", description = "Report each region's space, its growth, and the days until it is full.")
final class ReportCapacityCommand extends ClusterCommand {
    record Document(List<CapacityReport> regions, List<String> warnings) {}

    @Mixin
    private ReportOptions reportOptions;

    @Override
    int runCommand(ClusterClient cluster) {
        RegionResponses<CapacityReport> responses =
                cluster.queryRegions(region -> region.sendRequest("/v1/reports/capacity", null, CapacityReport.class));
        List<CapacityReport> regions = List.copyOf(responses.responses().values());
        List<String> warnings = new ArrayList<>(responses.failures().values());
        regions.stream()
                .filter(report -> !report.downNodes().isEmpty())
                .forEach(report -> warnings.add("the space of region %s omits its nodes that are down: %s"
                        .formatted(report.region(), NameLists.abbreviateNames(report.downNodes()))));
        warnings.forEach(this::reportIncomplete);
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
        List<String> summary = new ArrayList<>();
        for (CapacityReport report : regions) {
            summary.add(describeHistory(report));
            if (!report.drainingNodes().isEmpty()) {
                summary.add("The free space of %s omits its draining nodes: %s."
                        .formatted(report.region(), NameLists.abbreviateNames(report.drainingNodes())));
            }
        }
        warnings.forEach(warning -> summary.add("Incomplete: " + warning));
        reportOptions.printReport(
                output, new Document(regions, warnings), new Report("Capacity", summary, null, List.of(table), table));
        return ExitCode.DONE;
    }

    private static String describeHistory(CapacityReport report) {
        return report.growthBytesPerDay() == null
                ? "%s needs an hour of history to show its growth.".formatted(report.region())
                : "The growth of %s is that of the last %s."
                        .formatted(report.region(), Formats.formatDuration((double) report.historySeconds()));
    }
}
