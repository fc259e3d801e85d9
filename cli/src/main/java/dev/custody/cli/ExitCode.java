package dev.custody.cli;

/** The exit codes of every command. */
public final class ExitCode {
    public static final int DONE = 0;
    public static final int ERROR = 1;
    public static final int USAGE = 2;

    /** The request was refused for at least one group. */
    public static final int REFUSED = 3;

    /** A timeout expired, or the request was interrupted or cancelled. */
    public static final int INCOMPLETE = 4;

    private ExitCode() {}
}
