package dev.custody.lab.check.history;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * Consecutive cells that hold the same value. A cell is 8 bytes, and a group's disks share one range of cell addresses.
 *
 * @param value the ID of the write that the cells came from, {@link #ZERO} or {@link #CORRUPT}
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record CellRun(int startCell, int endCell, int value) {
    public static final int ZERO = 0;

    /** Content that no write of this group put at this address. */
    public static final int CORRUPT = -1;

    public boolean overlaps(CellRun other) {
        return startCell < other.endCell && other.startCell < endCell;
    }

    public String describeValue() {
        return switch (value) {
            case ZERO -> "zeroes";
            case CORRUPT -> "corrupt data";
            default -> "write=" + value;
        };
    }
}
