package dev.custody.cli.commands;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.AuditReader;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.AuditEvent;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "list", description = "List changing requests and custody changes, newest first.")
final class AuditListCommand extends ClusterCommand {
    private static final int MAX_DETAIL_COLUMN_WIDTH = 80;
    private static final int DEFAULT_LIMIT = 100;

    record Entry(String region, @JsonUnwrapped AuditEvent event) {}

    @Mixin
    private RegionFilter regionFilter;

    @Option(names = "--group", paramLabel = "NAME", description = "Only the changes of this group.")
    private @Nullable String group;

    @Option(names = "--actor", paramLabel = "NAME", description = "Only the events of this token.")
    private @Nullable String actor;

    @Option(names = "--action", paramLabel = "ACTION", description = "Only this action, such as stand_down.")
    private @Nullable String action;

    @Option(names = "--request-id", paramLabel = "ID", description = "Only this request and what it changed.")
    private @Nullable String requestId;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            description = "From this UTC date, time or age, such as 2030-01-31, 2030-01-31T08:00 or 30d.")
    private @Nullable Instant since;

    @Option(names = "--until", paramLabel = "TIME", description = "Before this time.")
    private @Nullable Instant until;

    @Option(names = "--limit", paramLabel = "COUNT", description = "Per region. Default: 100, or all with --since.")
    private @Nullable Integer requestedLimit;

    @Override
    boolean acceptsPartialAnswers() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        int limit = Objects.requireNonNullElse(requestedLimit, since == null ? DEFAULT_LIMIT : Integer.MAX_VALUE);
        if (limit < 1) {
            throw new CommandException(ExitCode.USAGE, "--limit=%d must be at least 1".formatted(limit));
        }
        RegionResponses<List<AuditEvent>> lists = reportFailures(regionFilter
                .restrictClient(cluster)
                .queryRegions(region -> new AuditReader(region).listEvents(collectFilters(), limit + 1L)));
        lists.responses().forEach((region, events) -> {
            if (events.size() > limit) {
                output.printWarning("%s has more than %d matching events, and the older ones are omitted; raise --limit"
                        .formatted(region, limit));
            }
        });
        List<Entry> entries = lists.responses().entrySet().stream()
                .flatMap(list -> list.getValue().stream().limit(limit).map(event -> new Entry(list.getKey(), event)))
                .sorted(Comparator.comparingLong(entry -> -entry.event().timeMillis()))
                .toList();
        output.printResult(Map.of("events", entries), () -> entries.isEmpty() ? "no events" : formatRows(entries));
        return ExitCode.DONE;
    }

    private Map<String, String> collectFilters() {
        Map<String, String> filters = new TreeMap<>();
        filters.put("group", group);
        filters.put("actor", actor);
        filters.put("action", action);
        filters.put("request_id", requestId);
        filters.put("since_millis", since == null ? null : Long.toString(since.toEpochMilli()));
        filters.put("until_millis", until == null ? null : Long.toString(until.toEpochMilli()));
        filters.values().removeIf(Objects::isNull);
        return filters;
    }

    private static String formatRows(List<Entry> entries) {
        Table table = new Table("TIME", "REGION", "ACTOR", "ACTION", "GROUP", "OUTCOME", "REQUEST ID", "DETAIL");
        for (Entry entry : entries) {
            AuditEvent event = entry.event();
            table.addRow(
                    Formats.formatTime(event.timeMillis()),
                    entry.region(),
                    event.actor(),
                    event.action(),
                    event.group(),
                    event.outcome(),
                    event.requestId(),
                    event.group() == null && event.detail().length() > MAX_DETAIL_COLUMN_WIDTH
                            ? event.detail().substring(0, MAX_DETAIL_COLUMN_WIDTH) + "..."
                            : event.detail());
        }
        return table.formatRows();
    }
}
