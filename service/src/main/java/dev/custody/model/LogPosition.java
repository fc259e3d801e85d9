package dev.custody.model;

import java.util.Comparator;

/** An entry of a group's log, ordered as in a log comparison. */
public record LogPosition(
        @Wire(1) @Stored("term") long term,
        @Wire(2) @Stored("index") long index) implements Comparable<LogPosition> {
    private static final Comparator<LogPosition> ORDER =
            Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

    public boolean isAfter(LogPosition other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(LogPosition other) {
        return ORDER.compare(this, other);
    }
}
