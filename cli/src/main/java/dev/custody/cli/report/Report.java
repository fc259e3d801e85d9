package dev.custody.cli.report;

import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The content of a report, for every format.
 *
 * @param summary sentences that precede the tables of a page, and follow them on a terminal
 * @param csvTable the one table that a CSV file can hold
 */
public record Report(
        String title,
        List<String> summary,
        @Nullable TimelineChart chart,
        List<ReportTable<?>> tables,
        ReportTable<?> csvTable) {
    List<ReportTable<?>> listFilledTables() {
        return tables.stream().filter(table -> !table.isEmpty()).toList();
    }

    String formatText() {
        return listFilledTables().stream()
                        .map(table -> table.formatText() + "\n")
                        .collect(Collectors.joining())
                + String.join("\n", summary);
    }
}
