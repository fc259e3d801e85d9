package dev.custody.model;

import java.util.List;

/**
 * The recovery points from which a state of the disks descends. The history of one epoch is linear, because a takeover or a
 * restore begins another, so each epoch's newest point stands for its earlier ones.
 *
 * @param positions ascending, and not empty. In a point's own label, the last is that point
 */
public record PointLineage(@Wire(1) @Stored("positions") List<Position> positions) {
    /** {@code logIndex} is that of the point's entry, in the region that issued {@code epoch}. */
    public record Position(
            @Wire(1) @Stored("epoch") long epoch,
            @Wire(2) @Stored("logIndex") long logIndex) implements Comparable<Position> {
        @Override
        public int compareTo(Position other) {
            return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(logIndex, other.logIndex);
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
            if (position.epoch() == point.epoch()) {
                return position.logIndex() >= point.logIndex();
            }
        }
        return false;
    }
}
