package dev.custody.cli.commands;

import dev.custody.api.model.GroupHistory;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RegionResponses;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "history",
        description = "List a group's custody changes, spec changes and other jobs in both regions, oldest first.")
final class GroupHistoryCommand extends ClusterCommand {
    record Document(String group, List<Event> events) {}

    record Event(
            String region,
            String action,
            long epoch,
            long timeMillis,
            String requestId,
            String operator,
            String detail) {}

    @Mixin
    private GroupReference groupReference;

    @Override
    boolean acceptsPartialAnswers() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        RegionResponses<GroupHistory> histories =
                reportFailures(groupReference.findInRegions(cluster, ApiClient::findHistory));
        List<Event> events = histories.responses().values().stream()
                .flatMap(history -> history.events().stream()
                        .map(event -> new Event(
                                history.region(),
                                event.action(),
                                event.epoch(),
                                event.timeMillis(),
                                event.requestId(),
                                event.operator(),
                                event.detail())))
                .sorted(Comparator.comparingLong(Event::timeMillis))
                .toList();
        output.printResult(new Document(groupReference.name, events), () -> formatRows(events));
        return ExitCode.DONE;
    }

    private static String formatRows(List<Event> events) {
        Table table = new Table("TIME", "REGION", "ACTION", "EPOCH", "OPERATOR", "REQUEST ID", "DETAIL");
        events.forEach(event -> table.addRow(
                Formats.formatTime(event.timeMillis()),
                event.region(),
                event.action(),
                event.epoch(),
                event.operator(),
                event.requestId(),
                event.detail()));
        return table.formatRows();
    }
}
