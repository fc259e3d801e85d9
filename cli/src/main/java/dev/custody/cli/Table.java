package dev.custody.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Left-aligned columns of text. A null or empty cell is shown as a dash. */
public final class Table {
    private static final int COLUMN_GAP = 2;
    private static final int MAX_ABBREVIATED_ROW_COUNT = 20;

    private final List<List<String>> rows = new ArrayList<>();

    /** Without {@code headers}, the table has no header row. */
    public Table(String... headers) {
        if (headers.length > 0) {
            rows.add(List.of(headers));
        }
    }

    public Table addRow(@Nullable Object... cells) {
        rows.add(Arrays.stream(cells)
                .map(cell -> cell == null || cell.equals("") ? "-" : cell.toString())
                .toList());
        return this;
    }

    /** Like {@link #formatRows}, but a long table with a header ends with the number of rows left out. */
    public String formatFirstRows() {
        int omittedCount = rows.size() - 1 - MAX_ABBREVIATED_ROW_COUNT;
        return omittedCount <= 0
                ? formatRows()
                : alignColumns(rows.subList(0, rows.size() - omittedCount))
                        + "... and %d more%n".formatted(omittedCount);
    }

    /** Returns the rows, each ending with a newline. */
    public String formatRows() {
        return alignColumns(rows);
    }

    private static String alignColumns(List<List<String>> rows) {
        int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
        for (List<String> row : rows) {
            for (int columnIndex = 0; columnIndex < row.size(); columnIndex++) {
                widths[columnIndex] =
                        Math.max(widths[columnIndex], row.get(columnIndex).length());
            }
        }
        StringBuilder text = new StringBuilder();
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int columnIndex = 0; columnIndex < row.size(); columnIndex++) {
                String cell = row.get(columnIndex);
                line.append(cell).repeat(' ', widths[columnIndex] - cell.length() + COLUMN_GAP);
            }
            text.append(line.toString().stripTrailing()).append('\n');
        }
        return text.toString();
    }
}
