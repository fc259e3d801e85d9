package dev.custody.lab.demo;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import java.util.List;
import java.util.Set;

/** Where the orders that each region acknowledged were found after the resync. */
record OrderTally(List<RegionTally> regions) {
    /** An order that is in both places counts as on the surviving disks. */
    record RegionTally(
            String region, int acknowledgedCount, int onSurvivingDisksCount, int inBackupsCount, int missingCount) {
        static RegionTally countOrders(
                String region, List<String> acknowledged, Set<String> onSurvivingDisks, Set<String> inBackups) {
            List<String> absent = acknowledged.stream()
                    .filter(order -> !onSurvivingDisks.contains(order))
                    .toList();
            int inBackupsCount =
                    (int) absent.stream().filter(inBackups::contains).count();
            return new RegionTally(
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

    String formatTally() {
        var table = new Table("REGION", "ACKNOWLEDGED", "ON SURVIVING DISKS", "IN BACKUPS", "MISSING");
        for (RegionTally tally : regions) {
            table.addRow(
                    tally.region(),
                    tally.acknowledgedCount(),
                    tally.onSurvivingDisksCount(),
                    tally.inBackupsCount(),
                    tally.missingCount());
        }
        int acknowledgedCount =
                regions.stream().mapToInt(RegionTally::acknowledgedCount).sum();
        String verdict = countMissingOrders() == 0
                ? "PASS: all %d acknowledged orders were found.".formatted(acknowledgedCount)
                : "FAIL: %d of %d acknowledged orders are missing.".formatted(countMissingOrders(), acknowledgedCount);
        return "\n" + table.formatRows() + "\n" + verdict;
    }

    private int countMissingOrders() {
        return regions.stream().mapToInt(RegionTally::missingCount).sum();
    }
}
