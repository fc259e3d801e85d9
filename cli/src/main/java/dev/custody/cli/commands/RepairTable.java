package dev.custody.cli.commands;

import dev.custody.api.model.MissingReplica;
import dev.custody.cli.Table;
import dev.custody.model.RepairProgress;
import java.util.Comparator;
import java.util.List;

/** The progress of replicas' repairs. */
final class RepairTable {
    private final Table table = new Table("REPAIR OF", "ON", "PHASE", "COPIED", "REMAINING", "RATE", "TIME LEFT");

    RepairTable addRepairs(String groupName, List<RepairProgress> repairs) {
        for (RepairProgress repair : repairs) {
            table.addRow(
                    groupName,
                    repair.node(),
                    Formats.formatEnum(repair.phase()),
                    Formats.formatBytes(repair.copiedBytes()),
                    Formats.formatBytes(repair.remainingBytes()),
                    Formats.formatBytes(repair.bytesPerSecond()) + "/s",
                    repair.remainingSeconds() == null ? null : Formats.formatDuration(repair.remainingSeconds()));
        }
        return this;
    }

    String formatRows() {
        return table.formatFirstRows();
    }

    /** Returns the totals and the running repairs first, or nothing without a repair. */
    static String formatRegion(String regionName, List<MissingReplica> entries) {
        List<RepairProgress> repairs =
                entries.stream().flatMap(entry -> entry.repairs().stream()).toList();
        if (repairs.isEmpty()) {
            return "";
        }
        var table = new RepairTable();
        entries.stream()
                .sorted(Comparator.comparingLong(entry -> -sumRates(entry.repairs())))
                .forEach(entry -> table.addRepairs(entry.group(), entry.repairs()));
        return "Repairs in %s: %s, %s left, at %s/s.%n%s"
                .formatted(
                        regionName,
                        Formats.formatCount(repairs.size(), "replica"),
                        Formats.formatBytes(repairs.stream()
                                .mapToLong(RepairProgress::remainingBytes)
                                .sum()),
                        Formats.formatBytes(sumRates(repairs)),
                        table.formatRows());
    }

    private static long sumRates(List<RepairProgress> repairs) {
        return repairs.stream().mapToLong(RepairProgress::bytesPerSecond).sum();
    }
}
