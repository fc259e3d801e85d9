package dev.custody.cli.plan;

import java.util.regex.Pattern;

/**
 * Names in spreadsheet cells. A spreadsheet turns {@code 007} into 7, {@code 1e5} into 100000 and {@code mar-1} into a
 * date, and the operator would then choose a survivor for a name that does not exist. Such names get brackets.
 */
public final class NameCells {
    /** Numbers, and the dates and Boolean values of English and the larger European languages. */
    private static final Pattern CONVERTIBLE = Pattern.compile("(?i)\\d.*"
            + "|(jan|ene|gen|feb|fev|mar|mrz|mrt|apr|abr|avr|ma[gijy]|mei|ju[iln]|giu|lug|aug|ago|aou|se[pt]|o[ckut]t|nov|de[cz]|dic)[a-z]{0,7}[._-]*\\d.*"
            + "|true|false|wahr|falsch|vrai|faux|verdadero|verdadeiro|vero|falso|waar|onwaar");

    private NameCells() {}

    public static String formatName(String name) {
        return CONVERTIBLE.matcher(name).matches() ? "[" + name + "]" : name;
    }

    /** Accepts a name with or without brackets. */
    static String parseName(String cell) {
        return cell.startsWith("[") && cell.endsWith("]") ? cell.substring(1, cell.length() - 1) : cell;
    }
}
