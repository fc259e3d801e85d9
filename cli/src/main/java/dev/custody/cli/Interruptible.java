package dev.custody.cli;

/**
 * Marks a top-level command that has no shutdown hook of its own. On SIGINT or SIGTERM its thread is interrupted, so
 * that it can clean up and exit with {@link ExitCode#INCOMPLETE}.
 */
public interface Interruptible {}
