package dev.custody.model;

/** The ends of a managed server's standard output and error, and of a virtual machine's serial console, on its current host. */
public record ServerLogs(@Wire(1) String output, @Wire(2) String serialConsole) {
    public static final int MAX_TAIL_BYTES = 16 << 10;
}
