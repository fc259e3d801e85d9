package dev.custody.cli.plan;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The choice of a survivor as an operator types it: a region's name or {@code skip}, in any letter case. */
public final class Survivors {
    static final String SKIP = "skip";

    private Survivors() {}

    /** Returns the region's exact name, or null for {@code skip}. */
    public static @Nullable String parseSurvivor(String text, Collection<String> regionNames) {
        String name = NameCells.parseName(text);
        if (regionNames.contains(name)) {
            return name;
        }
        List<String> matches =
                regionNames.stream().filter(name::equalsIgnoreCase).toList();
        if (matches.size() == 1) {
            return matches.getFirst();
        }
        if (name.equalsIgnoreCase(SKIP)) {
            return null;
        }
        throw new IllegalArgumentException(
                "the survivor is \"%s\", expected %s or %s".formatted(text, String.join(", ", regionNames), SKIP));
    }
}
