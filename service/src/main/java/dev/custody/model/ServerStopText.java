package dev.custody.model;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The clauses at the end of a result's message that name the servers which did not shut down by themselves. */
public final class ServerStopText {
    public static final String UNSTOPPED_PREFIX = "fenced but not stopped: ";
    public static final String STOPPING_PREFIX =
            "still stopping, and to be killed unless they exit within stop_grace: ";
    public static final String KILLED_PREFIX = "killed after stop_grace, without any writes still cached: ";

    /** For an attempt that ended before its log record. */
    public static final String ABORTED_EFFECT =
            "it changed no custody or data. Any servers that it had begun to stop restart, unless the peer has newer custody";

    private ServerStopText() {}

    /** Returns {@code message} from its first such clause on, or null if it has none. */
    public static @Nullable String findClauses(String message) {
        return Stream.of(UNSTOPPED_PREFIX, STOPPING_PREFIX, KILLED_PREFIX)
                .filter(message::contains)
                .findFirst()
                .map(prefix -> message.substring(message.indexOf(prefix)))
                .orElse(null);
    }
}
