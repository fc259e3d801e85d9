package dev.custody.storage;

/** Blocks that are durable in a bulk file, and to which no entry refers yet. Exactly one method is called, once. */
public interface StoredPayload {
    /** Like {@link GroupLog#append}, for a bulk entry with these blocks. */
    void appendEntry(LogEntry entry);

    void discardBlocks();
}
