package dev.custody.control;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The count of the region's changes and, for each kind and bucket of names, the count that its latest change set. Two
 * names in one bucket only cost a repeat. Immutable.
 */
public final class ChangeTable {
    private static final int BUCKET_COUNT = 256;
    private static final int TABLE_BYTES = ChangeScope.Kind.values().length * BUCKET_COUNT * Integer.BYTES;

    private final int count;
    private final ByteBuffer cells;

    /** {@code encodedCells} is empty before the first change. */
    public ChangeTable(int count, byte[] encodedCells) {
        this.count = count;
        cells = ByteBuffer.wrap(Arrays.copyOf(encodedCells, TABLE_BYTES));
    }

    public int getCount() {
        return count;
    }

    /** A {@code requestCount} above the table's was read before a region recovery, and says nothing. */
    public boolean supersedesRequest(ChangeScope scope, int requestCount) {
        return requestCount > count
                || streamOffsets(scope.supersedingKinds(), scope)
                        .anyMatch(offset -> cells.getInt(offset) > requestCount);
    }

    public ChangeTable recordChange(ChangeScope scope) {
        var next = new ChangeTable(count + 1, cells.array());
        streamOffsets(scope.kinds(), scope).forEach(offset -> next.cells.putInt(offset, next.count));
        return next;
    }

    byte[] encodeCells() {
        return cells.array().clone();
    }

    private static IntStream streamOffsets(Set<ChangeScope.Kind> kinds, ChangeScope scope) {
        return IntStream.concat(
                kinds.stream().flatMapToInt(kind -> scope.names().stream().mapToInt(name -> computeOffset(kind, name))),
                Stream.ofNullable(scope.jobId()).mapToInt(jobId -> computeOffset(ChangeScope.Kind.SAME_JOB, jobId)));
    }

    @SuppressWarnings("EnumOrdinal")
    private static int computeOffset(ChangeScope.Kind kind, String name) {
        return Integer.BYTES * (kind.ordinal() * BUCKET_COUNT + Math.floorMod(name.hashCode(), BUCKET_COUNT));
    }
}
