package dev.custody.cli.report;

import static java.util.Objects.requireNonNullElse;

import de.siegmar.fastcsv.writer.CsvWriter;
import dev.custody.cli.Table;
import dev.custody.cli.plan.NameCells;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A table of a report, whose columns have one definition for the terminal, CSV and HTML. */
public final class ReportTable<T> {
    /** A spreadsheet that splits at semicolons or tabs would start a cell, and so a formula, after one. */
    private static final Pattern SEPARATORS = Pattern.compile("[;\\p{Cc}]");

    private static final Pattern FORMULA_START = Pattern.compile("^\\s*[=+@-]");

    /** Both functions return null for a missing value. */
    private record Column<T>(
            String title,
            String csvName,
            Function<T, @Nullable String> formatText,
            Function<T, @Nullable String> formatCsv) {}

    private final String title;
    private final List<T> rows;
    private final List<Column<T>> columns = new ArrayList<>();

    public ReportTable(String title, List<T> rows) {
        this.title = title;
        this.rows = rows;
    }

    /** For the name of a group, node or region. {@code name} is in snake_case, as in the other methods. */
    public ReportTable<T> addName(String name, Function<T, @Nullable String> getValue) {
        return addColumn(name, name, getValue, String::valueOf, NameCells::formatName);
    }

    public ReportTable<T> addText(String name, Function<T, @Nullable String> getValue) {
        return addColumn(name, name, getValue, String::valueOf, ReportTable::escapeFormula);
    }

    public ReportTable<T> addTime(String name, Function<T, @Nullable Instant> getValue) {
        return addColumn(name, name, getValue, Instant::toString, Instant::toString);
    }

    /** In CSV, the column's name ends with {@code unit}, and its cells are plain numbers. */
    public <N extends Number> ReportTable<T> addNumber(
            String name, String unit, Function<T, @Nullable N> getValue, Function<N, String> formatText) {
        return addColumn(
                name,
                unit.isEmpty() ? name : name + "_" + unit,
                getValue,
                formatText,
                value -> new BigDecimal(value.toString()).stripTrailingZeros().toPlainString());
    }

    String getTitle() {
        return title;
    }

    boolean isEmpty() {
        return rows.isEmpty();
    }

    List<String> listHeaders() {
        return columns.stream().map(Column::title).toList();
    }

    List<List<String>> listTextRows() {
        return formatRows(Column::formatText);
    }

    String formatText() {
        Table table = new Table(listHeaders().toArray(String[]::new));
        listTextRows().forEach(cells -> table.addRow(cells.toArray()));
        return table.formatRows();
    }

    String formatCsv() {
        StringWriter text = new StringWriter();
        try (CsvWriter writer = CsvWriter.builder().build(text)) {
            writer.writeRecord(columns.stream().map(Column::csvName).toList());
            formatRows(Column::formatCsv).forEach(writer::writeRecord);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return text.toString();
    }

    private <V> ReportTable<T> addColumn(
            String name,
            String csvName,
            Function<T, @Nullable V> getValue,
            Function<V, String> formatText,
            Function<V, String> formatCsv) {
        columns.add(new Column<>(
                name.replace('_', ' ').toUpperCase(Locale.ROOT),
                csvName,
                row -> Optional.ofNullable(getValue.apply(row)).map(formatText).orElse(null),
                row -> Optional.ofNullable(getValue.apply(row)).map(formatCsv).orElse(null)));
        return this;
    }

    private List<List<String>> formatRows(Function<Column<T>, Function<T, @Nullable String>> getFormat) {
        return rows.stream()
                .map(row -> columns.stream()
                        .map(column ->
                                requireNonNullElse(getFormat.apply(column).apply(row), ""))
                        .toList())
                .toList();
    }

    private static String escapeFormula(String text) {
        String cell = SEPARATORS.matcher(text).replaceAll(",");
        return FORMULA_START.matcher(cell).find() ? "'" + cell : cell;
    }
}
