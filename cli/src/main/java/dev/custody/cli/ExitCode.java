package dev.custody.cli;

import java.util.List;

/** The exit codes of every command. */
public final class ExitCode {
    public static final int DONE = 0;
    public static final int ERROR = 1;
    public static final int USAGE = 2;

    /** The request was refused for at least one group. */
    public static final int REFUSED = 3;

    /** A timeout expired, or the request was interrupted or cancelled. */
    public static final int INCOMPLETE = 4;

    private static final List<Integer> BY_PRECEDENCE = List.of(DONE, INCOMPLETE, ERROR, USAGE, REFUSED);

    private ExitCode() {}

    /** Returns the code of a command to which both apply. */
    public static int combineCodes(int first, int second) {
        return BY_PRECEDENCE.indexOf(first) >= BY_PRECEDENCE.indexOf(second) ? first : second;
    }
}
