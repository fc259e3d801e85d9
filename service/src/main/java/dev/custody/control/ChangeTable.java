package dev.custody.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The count of the region's changes and, for each key, the count that its latest change set. A key is a kind and the hash
 * of a name. The most recently changed keys have an entry each. Older ones share buckets, where a collision only costs a
 * repeat. Immutable.
 */
public final class ChangeTable {
    private static final int KIND_COUNT = ChangeScope.Kind.values().length;

    /** A multiple of {@code KIND_COUNT}, so that no two kinds share a bucket. */
    private static final int BUCKET_COUNT = KIND_COUNT * 256;

    private static final int BUCKET_TABLE_BYTES = BUCKET_COUNT * Integer.BYTES;
    private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

    /** Every change rewrites the whole table. */
    private static final int MAX_ENTRY_COUNT = 1024;

    private final int count;
    private final ByteBuffer buckets;

    /** Oldest first. */
    private final SequencedMap<Long, Integer> countsByKey = new LinkedHashMap<>();

    /** {@code encodedCells} is empty before the first change. */
    public ChangeTable(int count, byte[] encodedCells) {
        this.count = count;
        buckets = ByteBuffer.wrap(Arrays.copyOf(encodedCells, BUCKET_TABLE_BYTES));
        ByteBuffer entries = ByteBuffer.wrap(encodedCells).position(Math.min(BUCKET_TABLE_BYTES, encodedCells.length));
        while (entries.hasRemaining()) {
            countsByKey.put(entries.getLong(), entries.getInt());
        }
    }

    public int getCount() {
        return count;
    }

    /** A {@code requestCount} above the table's was read before a region recovery, and says nothing. */
    public boolean supersedesRequest(ChangeScope scope, int requestCount) {
        return requestCount > count
                || streamKeys(scope.supersedingKinds(), scope)
                        .anyMatch(key ->
                                countsByKey.getOrDefault(key, buckets.getInt(computeBucketOffset(key))) > requestCount);
    }

    public ChangeTable recordChange(ChangeScope scope) {
        var next = new ChangeTable(count + 1, encodeCells());
        streamKeys(scope.kinds(), scope).forEach(key -> next.countsByKey.putLast(key, next.count));
        // Entries leave in the order of their counts, so a bucket's count never falls.
        while (next.countsByKey.size() > MAX_ENTRY_COUNT) {
            Map.Entry<Long, Integer> oldest = next.countsByKey.pollFirstEntry();
            next.buckets.putInt(computeBucketOffset(oldest.getKey()), oldest.getValue());
        }
        return next;
    }

    byte[] encodeCells() {
        ByteBuffer cells = ByteBuffer.allocate(BUCKET_TABLE_BYTES + countsByKey.size() * ENTRY_BYTES)
                .put(buckets.array());
        countsByKey.forEach((key, changeCount) -> cells.putLong(key).putInt(changeCount));
        return cells.array();
    }

    private static LongStream streamKeys(Set<ChangeScope.Kind> kinds, ChangeScope scope) {
        return LongStream.concat(
                scope.names().stream()
                        .mapToLong(ChangeTable::hashName)
                        .flatMap(hash -> kinds.stream().mapToLong(kind -> computeKey(kind, hash))),
                Stream.ofNullable(scope.jobId())
                        .mapToLong(jobId -> computeKey(ChangeScope.Kind.SAME_JOB, hashName(jobId))));
    }

    /** Returns 56 bits of the name's MD5. The top byte of that half has the UUID's variant. */
    private static long hashName(String name) {
        return UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getLeastSignificantBits() & (-1L >>> Byte.SIZE);
    }

    @SuppressWarnings("EnumOrdinal")
    private static long computeKey(ChangeScope.Kind kind, long nameHash) {
        return nameHash * KIND_COUNT + kind.ordinal();
    }

    private static int computeBucketOffset(long key) {
        return Integer.BYTES * Math.floorMod(key, BUCKET_COUNT);
    }
}
