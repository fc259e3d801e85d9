package dev.custody.model;

import org.jspecify.annotations.Nullable;

/** The clause of a failover's message that names the hosts which stay fenced. It ends at the next semicolon. */
public final class FencedHostText {
    public static final String PREFIX = "hosts that stay fenced: ";

    private FencedHostText() {}

    /** Returns null if {@code message} has no such clause. */
    public static @Nullable String findClause(String message) {
        int startIndex = message.indexOf(PREFIX);
        return startIndex < 0 ? null : message.substring(startIndex).split(";", 2)[0];
    }
}
