package dev.custody.model;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The recovery points from which a state of the disks descends. A <em>segment</em> of history is linear, because a takeover, a
 * restore and a log that may have gone back each begin another. So each segment's newest point stands for its earlier ones.
 *
 * @param positions ascending, and not empty. In a point's own label, the last is that point
 */
public record PointLineage(@Wire(1) @Stored("positions") List<Position> positions) {
    /** A lineage has all of its newest segments up to this count. It omits an older one of which its region stored no point. */
    public static final int COMPLETE_SEGMENT_COUNT = 8;

    /**
     * Begins a further segment of an epoch, after which log indexes can repeat.
     *
     * @param number counts the resumptions in the epoch's lineage, from 1
     * @param timeMillis that of the segment's first point. Two starts from the same old media can have the same {@code term}
     */
    public record Resumption(
            @Wire(1) @Stored("number") long number,
            @Wire(2) @Stored("term") long term,
            @Wire(3) @Stored("timeMillis") long timeMillis) {}

    /** {@code logIndex} is that of the point's entry, in the region that issued {@code epoch}. */
    public record Position(
            @Wire(1) @Stored("epoch") long epoch,
            @Wire(2) @Stored("logIndex") long logIndex,
            @Wire(3) @Stored("resumption") @Nullable Resumption resumption)
            implements Comparable<Position> {
        private static final Comparator<Position> ORDER = Comparator.comparingLong(Position::epoch)
                .thenComparingLong(position -> position.resumption == null ? 0 : position.resumption.number())
                .thenComparingLong(position -> position.resumption == null ? 0 : position.resumption.timeMillis())
                .thenComparingLong(Position::logIndex);

        public boolean sharesSegment(Position other) {
            return epoch == other.epoch && Objects.equals(resumption, other.resumption);
        }

        @Override
        public int compareTo(Position other) {
            return ORDER.compare(this, other);
        }
    }

    public PointLineage {
        positions = List.copyOf(positions);
    }

    public Position getNewest() {
        return positions.getLast();
    }

    public boolean includesPoint(Position point) {
        for (Position position : positions) {
            if (position.sharesSegment(point)) {
                return position.logIndex() >= point.logIndex();
            }
        }
        return false;
    }

    /** Returns whether the segment of {@code point} may have been omitted, so that {@link #includesPoint} cannot tell. */
    public boolean mayOmitPoint(Position point) {
        return positions.size() >= COMPLETE_SEGMENT_COUNT
                && point.compareTo(positions.get(positions.size() - COMPLETE_SEGMENT_COUNT)) < 0
                && positions.stream().noneMatch(point::sharesSegment);
    }
}
