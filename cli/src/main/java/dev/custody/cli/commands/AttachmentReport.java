package dev.custody.cli.commands;

import dev.custody.api.model.AttachmentList;
import dev.custody.cli.Table;
import dev.custody.cli.client.MergedGroup;
import dev.custody.cli.client.RegionResponses;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Both regions' NBD clients. The list is complete only if {@code unreachableRegions} and {@code unreachableNodes} are empty. */
record AttachmentReport(
        List<AttachmentList.Entry> attachments,
        List<ClientEntryReport> clientEntries,
        List<String> unreachableRegions,
        List<String> unreachableNodes) {
    static AttachmentReport mergeLists(
            RegionResponses<AttachmentList> lists, Predicate<String> isSelectedGroup, List<MergedGroup> groups) {
        return new AttachmentReport(
                lists.responses().values().stream()
                        .flatMap(list -> list.attachments().stream())
                        .filter(entry -> isSelectedGroup.test(entry.group()))
                        .toList(),
                ClientEntryReport.listReports(groups),
                List.copyOf(lists.failures().keySet()),
                lists.responses().values().stream()
                        .flatMap(list -> list.unreachableNodes().stream())
                        .toList());
    }

    /** Adds the regions that were not asked, because they had failed {@code earlierQuery}. */
    AttachmentReport addFailures(RegionResponses<?> earlierQuery) {
        return new AttachmentReport(
                attachments,
                clientEntries,
                Stream.concat(earlierQuery.failures().keySet().stream(), unreachableRegions.stream())
                        .toList(),
                unreachableNodes);
    }

    String formatText() {
        List<String> unreachable = Stream.concat(unreachableRegions.stream(), unreachableNodes.stream())
                .toList();
        String rows = (attachments.isEmpty() ? "" : formatRows()) + ClientEntryReport.formatReports(clientEntries);
        if (!unreachable.isEmpty()) {
            return rows + "the clients of %s are unknown: no answer\n".formatted(String.join(", ", unreachable));
        }
        return rows.isEmpty() ? "no client is attached\n" : rows;
    }

    private String formatRows() {
        Table table = new Table("EXPORT", "REGION", "NODE", "CLIENT", "WRITABLE", "MANAGED");
        attachments.forEach(entry -> table.addRow(
                entry.export(),
                entry.region(),
                entry.node(),
                entry.clientAddress(),
                entry.writable() ? "yes" : "no",
                entry.managed() ? "yes" : "no"));
        return table.formatRows();
    }
}
