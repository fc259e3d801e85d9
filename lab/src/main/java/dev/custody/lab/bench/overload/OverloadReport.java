package dev.custody.lab.bench.overload;

import dev.custody.cli.Table;
import dev.custody.lab.bench.Distribution;
import dev.custody.lab.bench.overload.OverloadParameters.Workload;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code custody bench overload}, and its JSON document. docs/internals/fleet-benchmarks.md defines the figures.
 *
 * @param resyncSeconds null except in the resync scenario
 * @param lightLatencySeconds like {@code controlLatencySeconds}, null if no light write fell into the period
 */
record OverloadReport(
        OverloadParameters parameters,
        boolean verified,
        List<String> violations,
        double measuredLagSeconds,
        StatusSampler.Summary reported,
        @Nullable Double resyncSeconds,
        double linkUtilization,
        List<HeavyWriter> heavyWriters,
        @Nullable Distribution lightLatencySeconds,
        @Nullable Distribution controlLatencySeconds) {
    /** {@code settledBytesPerSecond} is over the last third of {@code bytesBySecond}. */
    record HeavyWriter(
            Workload workload,
            double maxLatencySeconds,
            long minBytesPerSecond,
            Range settledBytesPerSecond,
            List<Long> bytesBySecond) {
        static HeavyWriter summarizeWriter(SequentialWriter writer, TimeWindow window) {
            List<Long> bytesBySecond = writer.countBytesBySecond(window);
            return new HeavyWriter(
                    writer.getWorkload(),
                    writer.streamLatencySeconds(window).max().orElse(0),
                    Collections.min(bytesBySecond),
                    Range.summarizeValues(bytesBySecond.subList(bytesBySecond.size() * 2 / 3, bytesBySecond.size())),
                    bytesBySecond);
        }
    }

    record Range(long min, long mean, long max) {
        static Range summarizeValues(List<Long> values) {
            var statistics = values.stream().mapToLong(Long::longValue).summaryStatistics();
            return new Range(statistics.getMin(), Math.round(statistics.getAverage()), statistics.getMax());
        }
    }

    String formatText() {
        Table summary = new Table()
                .addRow("Verified", verified ? "yes" : "NO: " + String.join("; ", violations))
                .addRow("Lag at the cut", formatSeconds(measuredLagSeconds))
                .addRow("Highest reported lag", formatSeconds(reported.maxLagSeconds()))
                .addRow("Highest reported age", formatSeconds(reported.maxAgeSeconds()))
                .addRow("Status samples", reported.sampleCounts().toString().toLowerCase(Locale.ROOT))
                .addRow("Link utilization", Math.round(linkUtilization * 100) + "%")
                .addRow("Light writers", formatLatency(lightLatencySeconds))
                .addRow("Control writers", formatLatency(controlLatencySeconds));
        if (resyncSeconds != null) {
            summary.addRow("Resync", formatSeconds(resyncSeconds));
        }
        Table writers = new Table("GROUP", "OFFERED KB/S", "LOWEST KB/S", "SETTLED KB/S", "WORST LATENCY");
        for (HeavyWriter writer : heavyWriters) {
            Range settled = writer.settledBytesPerSecond();
            writers.addRow(
                    writer.workload().groupName(),
                    Math.round(writer.workload().offeredBytesPerSecond() / 1000),
                    writer.minBytesPerSecond() / 1000,
                    settled.mean() / 1000 + " (" + settled.min() / 1000 + " to " + settled.max() / 1000 + ")",
                    formatSeconds(writer.maxLatencySeconds()));
        }
        return summary.formatRows() + "\n\n" + writers.formatRows();
    }

    private static String formatSeconds(double seconds) {
        return String.format(Locale.ROOT, "%.2f s", seconds);
    }

    private static String formatLatency(@Nullable Distribution seconds) {
        return seconds == null
                ? "no write"
                : String.format(
                        Locale.ROOT,
                        "p50 %.1f ms, p99 %.1f ms, maximum %.1f ms",
                        seconds.p50() * 1e3,
                        seconds.p99() * 1e3,
                        seconds.max() * 1e3);
    }
}
