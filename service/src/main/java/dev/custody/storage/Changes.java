package dev.custody.storage;

import dev.custody.model.LogPosition;
import java.util.List;

/**
 * The addresses and layers that a replica's applied entries have changed, without their data. They are known since the last
 * checkpoint and, unless the volume is full, for as long as {@link GroupLog#retainFrom} or an export asks for entries, even
 * those that the log has discarded.
 */
public interface Changes {
    /** Keeps the changes after the applied index apart from the earlier ones, which makes a copy since then smaller. */
    void pinAppliedIndex();

    /** Forgets the changes up to {@code index}, at which the tree has no other layers than now. No image then extends an older copy. */
    void restartAt(long index);

    /** Lists the last applied entry of each tracked term. */
    List<LogPosition> listTermEnds();

    boolean isTrackedSince(long index);

    /** Estimates the distinct block data that the entries after a tracked {@code index} have written, without any I/O. */
    long estimateBytesSince(long index);

    /** One term has only one log, so an entry precedes every later entry of its term. */
    static boolean containsPosition(List<LogPosition> termEnds, LogPosition position) {
        return termEnds.stream().anyMatch(end -> end.term() == position.term() && end.index() >= position.index());
    }
}
