package dev.custody.group.state;

import dev.custody.group.rpc.Attachment;
import dev.custody.model.Stored;
import java.util.Map;
import java.util.TreeMap;

/** The disks that were removed from the content that this region serves. It fences their connections. */
public final class RemovedDisks {
    /** {@code wasManaged} is false if an unmanaged client with {@code @EPOCH} had attached to the disk. */
    private record Removal(
            @Stored("logIndex") long logIndex,
            @Stored("wasManaged") boolean wasManaged) {}

    /** By disk number. An entry outlasts the creation of a later disk. */
    @Stored("removals")
    private final Map<Integer, Removal> removals = new TreeMap<>();

    /** Returns whether {@code attachment} was granted for a live disk that has been removed since. */
    public boolean isFenced(Attachment attachment) {
        Removal removal = removals.get(attachment.diskNumber());
        return removal != null && attachment.backupId() == null && attachment.logIndex() < removal.logIndex();
    }

    /** Returns whether a client of the removed disk could reconnect to a later one. A managed instance's export name cannot. */
    public boolean mayHaveFormerClient(int diskNumber) {
        Removal removal = removals.get(diskNumber);
        return removal != null && !removal.wasManaged();
    }

    /** Returns the log index of the last removal, or 0. */
    public long getLastRemovalIndex() {
        return removals.values().stream().mapToLong(Removal::logIndex).max().orElse(0);
    }

    void recordRemoval(long logIndex, int diskNumber, boolean wasManaged) {
        removals.put(diskNumber, new Removal(logIndex, wasManaged));
    }

    /** New content comes with a new epoch, and makes every listed client stale. */
    void forgetRemovals() {
        removals.clear();
    }
}
