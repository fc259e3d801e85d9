package dev.custody.lab.check.history;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.Locale;

/** Two readings of the recorder's monotonic clock. An operation took effect, if at all, between them. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Interval(long startMicros, long endMicros) {
    public boolean precedes(Interval other) {
        return endMicros < other.startMicros;
    }

    public boolean overlaps(Interval other) {
        return !precedes(other) && !other.precedes(this);
    }

    public boolean contains(Interval other) {
        return startMicros <= other.startMicros && other.endMicros <= endMicros;
    }

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "%.3fs..%.3fs", startMicros / 1e6, endMicros / 1e6);
    }
}
