package dev.custody.cli.commands;

import static dev.custody.api.model.Counts.countByName;
import static dev.custody.cli.commands.Formats.formatBytes;
import static dev.custody.cli.commands.Formats.formatCount;
import static dev.custody.cli.commands.Formats.formatCounts;
import static dev.custody.cli.commands.Formats.formatEnum;
import static dev.custody.cli.commands.Formats.formatSeconds;

import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupView;
import dev.custody.cli.Output;
import dev.custody.cli.Table;
import dev.custody.cli.client.MergedGroup;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.NameLists;
import dev.custody.model.Names;
import dev.custody.model.RequestRates;
import dev.custody.model.Stall;
import dev.custody.model.WriteRestriction;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Groups as the commands print them. */
final class GroupTable {
    private GroupTable() {}

    static String formatRows(List<String> regionNames, List<MergedGroup> groups) {
        List<String> headers = new ArrayList<>(List.of("GROUP", "PROTECTION", "LAG", "AGE"));
        regionNames.forEach(regionName -> headers.add(regionName.toUpperCase(Locale.ROOT)));
        headers.addAll(List.of("STORED", "LATENCY", "IOPS", "BANDWIDTH"));
        Table table = new Table(headers.toArray(String[]::new));
        for (MergedGroup group : groups) {
            List<String> cells = new ArrayList<>(List.of(
                    group.name(),
                    formatProtection(group),
                    formatSeconds(group.lagSeconds()),
                    formatSeconds(group.ageSeconds())));
            regionNames.forEach(regionName -> cells.add(
                    isDrillElsewhere(group, regionName)
                            ? ""
                            : formatSide(group.regions().get(regionName))));
            RequestRates rates = group.sumRates();
            cells.add(formatBytes(group.findMaxStoredBytes()));
            cells.add(
                    rates.requestsPerSecond() == 0
                            ? "-"
                            : String.format(Locale.ROOT, "%.1f ms", rates.latencySeconds() * 1000));
            cells.add(Long.toString((long) Math.ceil(rates.requestsPerSecond())));
            cells.add(formatBytes(rates.bytesPerSecond()) + "/s");
            table.addRow(cells.toArray());
        }
        return table.formatRows();
    }

    /** Returns text such as {@code 600 groups: 598 protected, 2 resyncing (1.5 GiB in transfer)}. */
    static String formatSummary(List<MergedGroup> groups) {
        if (groups.isEmpty()) {
            return "no groups";
        }
        long remainingBytes =
                groups.stream().mapToLong(MergedGroup::remainingBytes).sum();
        return "%s: %s%s"
                .formatted(
                        formatCount(groups.size(), "group"),
                        formatCounts(countByName(groups.stream().map(MergedGroup::protection))),
                        remainingBytes == 0 ? "" : " (%s in transfer)".formatted(formatBytes(remainingBytes)));
    }

    static String formatProtection(MergedGroup group) {
        return formatEnum(group.protection())
                + (group.writeRestriction() == WriteRestriction.ISOLATED ? ", writes held (no lease)" : "")
                + (group.writeRestriction() != WriteRestriction.PACED
                                && group.writeRestriction() != WriteRestriction.HELD
                        ? ""
                        : ", writes " + formatEnum(group.writeRestriction()))
                + (group.rpoSuspension() == null
                        ? ""
                        : ", RPO suspended (%s)".formatted(formatEnum(group.rpoSuspension())));
    }

    static String formatCustody(MergedGroup.@Nullable Side side) {
        return side == null
                ? "?"
                : formatEnum(side.state()) + ", epoch " + side.epoch() + (side.deleted() ? ", deleted" : "");
    }

    /** Warns of the groups that a region listed without their state. */
    static void reportUnavailableGroups(Output output, RegionResponses<GroupList> source) {
        source.responses()
                .forEach((regionName, list) -> reportUnavailableGroups(
                        output,
                        regionName,
                        list.groups().stream()
                                .filter(view -> view.status() == null)
                                .map(GroupView::name)
                                .toList()));
    }

    static void reportUnavailableGroups(Output output, String regionName, List<String> groupNames) {
        if (!groupNames.isEmpty()) {
            output.printWarning("in region %s, no primary answered for %s; check: custody node list"
                    .formatted(regionName, NameLists.abbreviateNames(groupNames)));
        }
    }

    /** A drill exists in one region only. */
    private static boolean isDrillElsewhere(MergedGroup group, String regionName) {
        return Names.isDrillName(group.name())
                && group.regions().get(regionName) == null
                && group.regions().values().stream().anyMatch(Objects::nonNull);
    }

    private static String formatSide(MergedGroup.@Nullable Side side) {
        String custody = side != null && side.splitBrainRisk()
                ? "%s, split_brain_risk, %s diverged, %s unsent"
                        .formatted(
                                formatCustody(side),
                                Formats.formatDivergence(side.divergedBytes(), side.divergedDataBytes()),
                                formatBytes(side.countUnsentBytes()))
                : formatCustody(side);
        Stall stall = side == null ? null : side.stall();
        return stall == null
                ? custody
                : "%s, %s stalled for %s"
                        .formatted(custody, formatEnum(stall.kind()), Formats.formatDuration(stall.seconds()));
    }
}
