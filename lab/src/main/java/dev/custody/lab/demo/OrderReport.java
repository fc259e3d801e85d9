package dev.custody.lab.demo;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import java.util.List;
import java.util.Set;

/** Where the orders that each region acknowledged were found after the resync. */
record OrderReport(List<RegionCounts> regions) {
    /** An order that is on the surviving disks and in a backup counts as on the surviving disks. */
    record RegionCounts(
            String region, int acknowledgedCount, int onSurvivingDisksCount, int inBackupsCount, int missingCount) {
        static RegionCounts countOrders(
                String region, List<String> acknowledged, Set<String> onSurvivingDisks, Set<String> inBackups) {
            List<String> absent = acknowledged.stream()
                    .filter(order -> !onSurvivingDisks.contains(order))
                    .toList();
            int inBackupsCount =
                    (int) absent.stream().filter(inBackups::contains).count();
            return new RegionCounts(
                    region,
                    acknowledged.size(),
                    acknowledged.size() - absent.size(),
                    inBackupsCount,
                    absent.size() - inBackupsCount);
        }
    }

    int getExitCode() {
        return countMissingOrders() == 0 ? ExitCode.DONE : ExitCode.ERROR;
    }

    String formatText() {
        var table = new Table("REGION", "ACKNOWLEDGED", "ON SURVIVING DISKS", "IN BACKUPS", "MISSING");
        for (RegionCounts counts : regions) {
            table.addRow(
                    counts.region(),
                    counts.acknowledgedCount(),
                    counts.onSurvivingDisksCount(),
                    counts.inBackupsCount(),
                    counts.missingCount());
        }
        int acknowledgedCount =
                regions.stream().mapToInt(RegionCounts::acknowledgedCount).sum();
        String verdict = countMissingOrders() == 0
                ? "PASS: all %d acknowledged orders were found.".formatted(acknowledgedCount)
                : "FAIL: %d of %d acknowledged orders are missing.".formatted(countMissingOrders(), acknowledgedCount);
        return "\n" + table.formatRows() + "\n" + verdict;
    }

    private int countMissingOrders() {
        return regions.stream().mapToInt(RegionCounts::missingCount).sum();
    }
}
