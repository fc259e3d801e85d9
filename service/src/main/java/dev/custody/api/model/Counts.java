package dev.custody.api.model;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The counts by state or outcome that summaries hold. */
public final class Counts {
    private Counts() {}

    /** Counts the values, keyed by their names in JSON. */
    public static Map<String, Integer> countByName(Stream<? extends Enum<?>> values) {
        return values.collect(
                Collectors.toMap(value -> value.name().toLowerCase(Locale.ROOT), _ -> 1, Integer::sum, TreeMap::new));
    }
}
