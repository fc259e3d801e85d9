package dev.custody.cli.plan;

import dev.custody.model.CustodyState;
import dev.custody.model.Digests;
import dev.custody.model.PlannedCustody.Side;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Everything that applying a row needs besides its survivor, in one cell that no spreadsheet takes for a number or a
 * date. For example: {@code plan/1f0c9a7e/orders/north/active/1/south/active/2/5d41402a}.
 *
 * @param planId random, so that a new plan is a new request even if its rows equal an earlier plan's
 */
record RowKey(String planId, String group, SortedMap<String, Side> regions) {
    static final String PREFIX = "plan/";

    private static final String SIDE = "([^/]+)/(active|released)/(\\d{1,18})";
    private static final Pattern FORMAT = Pattern.compile(PREFIX + "([^/]+)/([^/]+)/" + SIDE + "/" + SIDE + "/[^/]+");
    private static final int CHECKSUM_BYTES = 4;

    /** Throws {@link IllegalArgumentException} unless {@code text} is exactly what {@link #formatText} returned. */
    static RowKey parseText(String text) {
        Matcher match = FORMAT.matcher(text);
        if (match.matches()) {
            SortedMap<String, Side> regions = new TreeMap<>();
            regions.put(match.group(3), parseSide(match.group(4), match.group(5)));
            regions.put(match.group(6), parseSide(match.group(7), match.group(8)));
            RowKey key = new RowKey(match.group(1), match.group(2), regions);
            if (key.formatText().equals(text)) {
                return key;
            }
        }
        throw new IllegalArgumentException(
                "the key is missing or has been edited; restore it, delete the row, or make a new plan");
    }

    String formatText() {
        StringBuilder text = new StringBuilder(PREFIX + planId + "/" + group);
        for (Map.Entry<String, Side> region : regions.entrySet()) {
            Side side = region.getValue();
            text.append(
                    "/%s/%s/%s".formatted(region.getKey(), side.state().name().toLowerCase(Locale.ROOT), side.epoch()));
        }
        return text + "/" + HexFormat.of().formatHex(Digests.computeSha256(text.toString()), 0, CHECKSUM_BYTES);
    }

    private static Side parseSide(String state, String epoch) {
        return new Side(CustodyState.valueOf(state.toUpperCase(Locale.ROOT)), Long.parseLong(epoch));
    }
}
