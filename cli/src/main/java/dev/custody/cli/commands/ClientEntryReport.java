package dev.custody.cli.commands;

import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupView;
import dev.custody.cli.client.MergedGroup;
import dev.custody.model.ClientEntries;
import dev.custody.model.NameLists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link dev.custody.model.ClientEntries} of one group in one region. */
record ClientEntryReport(
        String group,
        String region,
        @Nullable String stale,
        @Nullable String current,
        @Nullable String fenced) {
    /** Omits the sides that have no entry. */
    static List<ClientEntryReport> listReports(List<MergedGroup> groups) {
        List<ClientEntryReport> reports = new ArrayList<>();
        for (MergedGroup group : groups) {
            group.regions().forEach((regionName, side) -> {
                if (side != null && !side.clientEntries().equals(ClientEntries.NONE)) {
                    reports.add(new ClientEntryReport(
                            group.name(),
                            regionName,
                            side.clientEntries().stale(),
                            side.clientEntries().current(),
                            side.clientEntries().fenced()));
                }
            });
        }
        return reports;
    }

    static List<String> listStaleGroupNames(List<MergedGroup> groups, Collection<GroupList> drillLists) {
        Stream<String> groupNames = listReports(groups).stream()
                .filter(report -> report.stale() != null || report.fenced() != null)
                .map(ClientEntryReport::group);
        Stream<String> drillNames = drillLists.stream()
                .flatMap(list -> list.groups().stream())
                .filter(drill -> drill.status() != null
                        && hasRefusedClients(drill.status().clientEntries()))
                .map(GroupView::name);
        return Stream.concat(groupNames, drillNames).distinct().toList();
    }

    private static boolean hasRefusedClients(@Nullable ClientEntries entries) {
        return entries != null && (entries.stale() != null || entries.fenced() != null);
    }

    static String formatSummary(List<String> names) {
        return names.isEmpty()
                ? ""
                : "%nStale clients may remain, so some writes are refused in their region: %s%n"
                                .formatted(NameLists.abbreviateNames(names))
                        + "Stop those that `custody attachment list` names, and run: custody attachment clear GROUPS";
    }

    static String formatReports(List<ClientEntryReport> reports) {
        return reports.stream().map(ClientEntryReport::formatLines).collect(Collectors.joining());
    }

    private String formatLines() {
        String staleLines = stale == null
                ? ""
                : "%1$s/DISK refuses writes in %2$s because of stale clients: %3$s%n  Stop them, and run: custody attachment clear %1$s --region %2$s%n"
                        .formatted(group, region, stale);
        String fencedLines = fenced == null
                ? ""
                : "%1$s refuses the writes of these clients in %2$s: %3$s%n  Stop those with outdated caches, and run: custody attachment clear %1$s --region %2$s%n"
                        .formatted(group, region, fenced);
        return staleLines
                + fencedLines
                + (current == null
                        ? ""
                        : "Clients of %s in %s without @EPOCH, which are connected or may reconnect: %s%n"
                                .formatted(group, region, current));
    }
}
