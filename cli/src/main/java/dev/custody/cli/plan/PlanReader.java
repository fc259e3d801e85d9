package dev.custody.cli.plan;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import dev.custody.api.model.PlanRow;
import dev.custody.config.InvalidFileException;
import dev.custody.config.TextFiles;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * Reads a plan as a spreadsheet has saved it. Only the columns {@code group}, {@code keep} and {@code key} count, so it
 * does not matter what became of the numbers and times in the others.
 */
public final class PlanReader {
    private static final int MAX_FILE_BYTES = 32 << 20;
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final List<String> COLUMNS = List.of(PlanWriter.GROUP, PlanWriter.KEEP, PlanWriter.KEY);

    /** Includes the no-break space, which {@link String#strip} keeps. */
    private static final Pattern OUTER_SPACE = Pattern.compile("^[\\h\\v]++|(?<![\\h\\v])[\\h\\v]++$");

    private final List<String> header;
    private final SortedSet<String> planIds = new TreeSet<>();
    private final List<PlanRow> rows = new ArrayList<>();
    private final Map<String, Long> lineNumbersByGroup = new HashMap<>();

    private PlanReader(List<String> header) {
        this.header = header;
    }

    /** Throws {@link InvalidFileException} with the file's name, the line and the cause. */
    public static ResyncPlan readPlan(Path file) {
        byte[] content = TextFiles.readBytes(file, MAX_FILE_BYTES);
        try {
            for (char separator : SEPARATORS) {
                Iterator<CsvRecord> records = parseRecords(content, separator);
                while (records.hasNext()) {
                    List<String> header = normalizeHeader(records.next());
                    if (header.containsAll(COLUMNS)) {
                        return new PlanReader(header).readRows(file, records);
                    }
                }
            }
        } catch (CsvParseException exception) {
            throw new InvalidFileException(file + ": not valid CSV: " + exception.getMessage(), exception);
        }
        throw new InvalidFileException(
                "%s: no header row has the columns %s; save the file of `custody resync plan` as CSV"
                        .formatted(file, String.join(", ", COLUMNS)),
                null);
    }

    private static Iterator<CsvRecord> parseRecords(byte[] content, char separator) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .detectBomHeader(true)
                .allowExtraFields(true)
                .allowMissingFields(true)
                .allowExtraCharsAfterClosingQuote(true)
                .ofCsvRecord(new ByteArrayInputStream(content))
                .iterator();
    }

    private ResyncPlan readRows(Path file, Iterator<CsvRecord> records) {
        for (String column : COLUMNS) {
            if (header.indexOf(column) != header.lastIndexOf(column)) {
                throw new InvalidFileException("%s: two columns are named %s".formatted(file, column), null);
            }
        }
        while (records.hasNext()) {
            CsvRecord record = records.next();
            try {
                readRow(record);
            } catch (IllegalArgumentException exception) {
                throw new InvalidFileException(
                        "%s:%d: %s".formatted(file, record.getStartingLineNumber(), exception.getMessage()), exception);
            }
        }
        if (rows.isEmpty()) {
            throw new InvalidFileException(file + ": no row names a region to keep", null);
        }
        return new ResyncPlan(planIds, List.copyOf(rows), lineNumbersByGroup.size() - rows.size());
    }

    private void readRow(CsvRecord record) {
        checkQuotesClosed(record);
        String keyCell = readCell(record, PlanWriter.KEY);
        String keepCell = readCell(record, PlanWriter.KEEP);
        if ((keyCell.isEmpty() && keepCell.isEmpty()) || keyCell.equalsIgnoreCase(PlanWriter.KEY)) {
            // An empty row, a note, totals, or the header of a joined file.
            return;
        }
        RowKey key = RowKey.parseText(keyCell);
        String groupCell = readCell(record, PlanWriter.GROUP);
        if (!NameCells.parseName(groupCell).equalsIgnoreCase(key.group())) {
            throw new IllegalArgumentException(
                    "the group is \"%s\", but the key belongs to \"%s\"; sort whole rows only, and do not edit the names"
                            .formatted(groupCell, key.group()));
        }
        Long earlierLineNumber = lineNumbersByGroup.put(key.group(), record.getStartingLineNumber());
        if (earlierLineNumber != null) {
            throw new IllegalArgumentException(
                    "group \"%s\" is also on line %d".formatted(key.group(), earlierLineNumber));
        }
        String survivor = Survivors.parseSurvivor(keepCell, key.regions().keySet());
        if (survivor != null) {
            planIds.add(key.planId());
            rows.add(new PlanRow(key.group(), survivor, key.regions()));
        }
    }

    /** After a stray quotation mark, the following rows would become part of a note and be silently left out. */
    private static void checkQuotesClosed(CsvRecord record) {
        if (record.getFields().stream()
                .anyMatch(cell -> (cell.contains("\n") || cell.contains("\r")) && cell.contains(RowKey.PREFIX))) {
            throw new IllegalArgumentException("a quotation mark is not closed");
        }
    }

    private String readCell(CsvRecord record, String column) {
        int columnIndex = header.indexOf(column);
        return columnIndex < record.getFieldCount() ? stripSpace(record.getField(columnIndex)) : "";
    }

    private static List<String> normalizeHeader(CsvRecord record) {
        return record.getFields().stream()
                .map(cell -> stripSpace(cell).toLowerCase(Locale.ROOT))
                .toList();
    }

    private static String stripSpace(String cell) {
        return OUTER_SPACE.matcher(cell).replaceAll("");
    }
}
