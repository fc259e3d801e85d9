package dev.custody.lab.bench;

import dev.custody.cli.Table;
import dev.custody.model.Units;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code custody bench storm}, and its JSON document.
 *
 * @param mismatches the first difference in each disk that differs from the model
 * @param score null unless {@code verified}
 * @param phaseSeconds the duration of every phase, in order
 */
record StormReport(
        StormParameters parameters,
        boolean verified,
        List<String> mismatches,
        @Nullable StormScore score,
        Map<String, Double> phaseSeconds) {
    private static final int MAX_PRINTED_MISMATCH_COUNT = 20;

    String formatText() {
        if (score == null) {
            return mismatches.stream()
                    .limit(MAX_PRINTED_MISMATCH_COUNT)
                    .collect(Collectors.joining(
                            "\n", "No score: %d disks differ from the model.\n".formatted(mismatches.size()), ""));
        }
        Table table = new Table()
                .addRow(
                        "Groups",
                        String.format(Locale.ROOT, "%d split of %d", parameters.splitCount(), parameters.groupCount()))
                .addRow(
                        "Verified",
                        String.format(
                                Locale.ROOT,
                                "%d disks each of survivor, backup and standby",
                                parameters.splitCount() * parameters.disksPerGroup()))
                .addRow("Stand-down", String.format(Locale.ROOT, "%.2f s", score.standDownSeconds()));
        addProtectionRows(table, score);
        addLinkRows(table, score);
        Distribution latency = score.writeLatencySeconds();
        if (latency != null) {
            table.addRow(
                    "Ongoing writes",
                    String.format(
                            Locale.ROOT,
                            "%s, latency p50 %.1f ms, p99 %.1f ms",
                            Units.formatBytes(score.ongoingWriteBytes()),
                            latency.p50() * 1e3,
                            latency.p99() * 1e3));
        }
        return table.formatRows();
    }

    private static void addProtectionRows(Table table, StormScore score) {
        Distribution protection = score.protectionSeconds();
        Distribution error = score.samplingErrorSeconds();
        table.addRow(
                        "Protected",
                        String.format(
                                Locale.ROOT,
                                "mean %.2f s, p50 %.2f s, p99 %.2f s, last %.2f s",
                                protection.mean(),
                                protection.p50(),
                                protection.p99(),
                                protection.max()))
                .addRow(
                        "Sampling",
                        String.format(
                                Locale.ROOT,
                                "overstates the mean by at most %.2f s, any group by at most %.2f s",
                                error.mean(),
                                error.max()));
    }

    private static void addLinkRows(Table table, StormScore score) {
        LinkLimit limit = score.linkLimit();
        table.addRow(
                        "Link limit",
                        String.format(
                                Locale.ROOT,
                                "mean %.2f s, last %.2f s, for %d bytes",
                                limit.meanSeconds(),
                                limit.lastSeconds(),
                                limit.payloadBytes()))
                .addRow(
                        "Time / limit",
                        String.format(
                                Locale.ROOT,
                                "mean %.2f, last %.2f",
                                score.meanToLimitRatio(),
                                score.lastToLimitRatio()))
                .addRow(
                        "Link bytes",
                        String.format(
                                Locale.ROOT,
                                "%d (%.3f x the limit's): north to south %d, south to north %d",
                                score.linkBytes(),
                                score.linkBytes() / (double) limit.payloadBytes(),
                                score.northToSouthBytes(),
                                score.southToNorthBytes()));
    }
}
