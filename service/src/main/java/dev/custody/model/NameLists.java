package dev.custody.model;

import java.util.List;

/** Keeps a message short when it concerns thousands of groups. */
public final class NameLists {
    private static final int MAX_NAME_COUNT = 5;

    private NameLists() {}

    /** Returns text such as {@code a, b, c, d, e and 595 more}. */
    public static String abbreviateNames(List<String> names) {
        return abbreviateNames(names, MAX_NAME_COUNT);
    }

    public static String abbreviateNames(List<String> names, int maxCount) {
        return names.size() <= maxCount
                ? String.join(", ", names)
                : "%s and %d more".formatted(String.join(", ", names.subList(0, maxCount)), names.size() - maxCount);
    }
}
