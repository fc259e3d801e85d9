package dev.custody.gateway;

/** The outcome of {@link Gateway#attachDisk}. */
public sealed interface AttachResult {
    /** The receiver must close {@code handle}. */
    record Attached(DiskHandle handle) implements AttachResult {}

    record Refused(String message) implements AttachResult {}
}
