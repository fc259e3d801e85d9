package dev.custody.lab.bench.storm;

import dev.custody.cli.Table;
import dev.custody.lab.bench.Distribution;
import dev.custody.model.Units;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats one {@link StormReport} as text. */
final class StormSummary {
    private static final int MAX_PRINTED_MISMATCH_COUNT = 20;

    private final Table table = new Table();

    String formatReport(StormReport report) {
        StormScore score = report.score();
        if (score == null) {
            return report.mismatches().stream()
                    .limit(MAX_PRINTED_MISMATCH_COUNT)
                    .collect(Collectors.joining(
                            "\n",
                            "No score: %d differences from the model.\n"
                                    .formatted(report.mismatches().size()),
                            ""));
        }
        addRow(
                "Groups",
                "%d split of %d",
                report.parameters().splitCount(),
                report.parameters().groupCount());
        addRow("Verified", "%d disks of survivors, backups and standbys", report.verifiedDiskCount());
        if (report.parameters().recoveryPointIntervalMillis() > 0) {
            addRow("Verified recovery points", "%d", report.verifiedRecoveryPointCount());
        }
        addProtectionRows(score);
        addServerRows(score);
        if (score.machine() != null) {
            addMachineRows(score.machine(), score.linkLimit());
        }
        for (StormTarget target : report.targets()) {
            addRow(
                    target.met() ? "Target met" : "Target missed",
                    "%s %.3f, limit %.3f",
                    target.name(),
                    target.measured(),
                    target.limit());
        }
        return table.formatRows();
    }

    private void addProtectionRows(StormScore score) {
        addRow("Stand-down", "%.2f s", score.standDownSeconds());
        Distribution protection = score.protectionSeconds();
        addRow(
                "Protected",
                "mean %.2f s, p50 %.2f s, p99 %.2f s, last %.2f s; %d relapsed",
                protection.mean(),
                protection.p50(),
                protection.p99(),
                protection.max(),
                score.relapsedGroupCount());
        addRow(
                "From the heal",
                "command %.2f s, mean %.2f s, last %.2f s, all groups %.2f s",
                score.decisionDelaySeconds(),
                score.decisionDelaySeconds() + protection.mean(),
                score.decisionDelaySeconds() + protection.max(),
                score.allProtectedSeconds());
        if (score.lastBackupCopySeconds() != null) {
            addRow("Backups in both regions", "%.2f s", score.lastBackupCopySeconds());
        }
        Distribution error = score.samplingErrorSeconds();
        addRow(
                "Sampling",
                "overstates the mean by at most %.2f s, any group by at most %.2f s",
                error.mean(),
                error.max());
        LinkLimit limit = score.linkLimit();
        addRow(
                "Link limit",
                "mean %.2f s, last %.2f s, for %d bytes",
                limit.meanSeconds(),
                limit.lastSeconds(),
                limit.payloadBytes());
        addRow("Time / limit", "mean %.2f, last %.2f", score.meanToLimitRatio(), score.lastToLimitRatio());
        addRow(
                "Shared link limit",
                "mean %.2f s, last %.2f s",
                score.sharedLinkLimit().meanSeconds(),
                score.sharedLinkLimit().lastSeconds());
        BusiestNodes busiest = score.busiestNodes();
        addRow(
                "Busiest source",
                "%s reads %d bytes",
                busiest.source().node(),
                busiest.source().payloadBytes());
        addRow(
                "Busiest replica",
                "%s stores %d bytes",
                busiest.replica().node(),
                busiest.replica().payloadBytes());
        StormScore.Unsplit unsplit = score.unsplit();
        if (unsplit != null) {
            addRow(
                    "Never split",
                    "last protected %.2f s after the heal, link limit %.2f s; %d relapsed",
                    unsplit.protectionSeconds().max(),
                    unsplit.linkLimit().lastSeconds(),
                    unsplit.relapsedGroupCount());
        }
    }

    private void addServerRows(StormScore score) {
        StormScore.Fencing fencing = score.fencing();
        if (fencing != null) {
            addRow(
                    "Last fence",
                    "between %.2f s and %.2f s",
                    fencing.lastAcceptedSeconds(),
                    fencing.lastRefusedSeconds());
        }
        addLatencyRow("Writes in the decision delay", score.decisionDelayWriteLatencySeconds());
        addLatencyRow("Writes in the storm", score.writeLatencySeconds());
        if (score.p99WriteLatencyByWindow() != null) {
            addRow(
                    "Their p99 by window",
                    "%s ms, for each %d s",
                    score.p99WriteLatencyByWindow().stream()
                            .map(seconds -> String.format(Locale.ROOT, "%.1f", seconds * 1e3))
                            .collect(Collectors.joining(", ")),
                    StormScore.LATENCY_WINDOW.toSeconds());
        }
        addLatencyRow("Writes without it", score.referenceWriteLatencySeconds());
    }

    private void addLatencyRow(String label, @Nullable Distribution seconds) {
        if (seconds != null) {
            addRow(
                    label,
                    "p50 %.1f ms, p99 %.1f ms, max %.1f ms",
                    seconds.p50() * 1e3,
                    seconds.p99() * 1e3,
                    seconds.max() * 1e3);
        }
    }

    private void addMachineRows(MachineMeter.Readings machine, LinkLimit limit) {
        addRow(
                "Link bytes",
                "%d (%.3f x the limit's): north to south %d, south to north %d",
                machine.linkBytes(),
                machine.linkBytes() / (double) limit.payloadBytes(),
                machine.northToSouthBytes(),
                machine.southToNorthBytes());
        machine.usageByRegion()
                .forEach((region, usage) -> addRow(
                        "Nodes of " + region,
                        "%.1f CPU s; read calls %s; device reads %s, writes %s",
                        usage.cpuSeconds(),
                        Units.formatBytes(usage.readCallBytes()),
                        Units.formatBytes(usage.deviceReadBytes()),
                        Units.formatBytes(usage.deviceWriteBytes())));
        NodeKill kill = machine.nodeKill();
        if (kill != null) {
            addRow("Killed", "%s, the primary of %d unprotected groups", kill.node(), kill.unprotectedGroupCount());
        }
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    private void addRow(String label, String format, Object... values) {
        table.addRow(label, String.format(Locale.ROOT, format, values));
    }
}
