package dev.custody.control;

import dev.custody.model.Stored;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One of the 256 parts of a region's {@link RequestRecord}s. Of an older record only the key remains, so that its request
 * can still be refused. Immutable.
 *
 * @param version that of the stored bucket from which this one derives, or {@link #ABSENT_VERSION}
 */
public record RequestBucket(int index, int version, Content content) {
    public static final int ABSENT_VERSION = -1;
    static final int MAX_RECORD_COUNT = 16;

    private static final int BUCKET_COUNT = 256;

    /** They take 576 KiB, and all buckets together hold 16 million. */
    private static final int MAX_EXPIRED_KEY_COUNT = 1 << 16;

    /** Both lists have the oldest element first. */
    public record Content(
            @Stored("records") List<RequestRecord> records,
            @Stored("expiredKeys") List<Long> expiredKeys) {}

    public static int computeIndex(long key) {
        return Math.floorMod(key, BUCKET_COUNT);
    }

    public static RequestBucket createEmpty(int index) {
        return new RequestBucket(index, ABSENT_VERSION, new Content(List.of(), List.of()));
    }

    public @Nullable RequestRecord findRecord(long key) {
        return content.records().stream()
                .filter(record -> record.key() == key)
                .findFirst()
                .orElse(null);
    }

    public boolean hasExpired(long key) {
        return content.expiredKeys().contains(key);
    }

    public RequestBucket putRecord(RequestRecord record) {
        List<RequestRecord> records =
                new ArrayList<>(removeRecord(record.key()).content.records());
        List<Long> expiredKeys = new ArrayList<>(content.expiredKeys());
        records.add(record);
        if (records.size() > MAX_RECORD_COUNT) {
            expiredKeys.add(records.removeFirst().key());
        }
        if (expiredKeys.size() > MAX_EXPIRED_KEY_COUNT) {
            expiredKeys.removeFirst();
        }
        return new RequestBucket(index, version, new Content(records, expiredKeys));
    }

    public RequestBucket removeRecord(long key) {
        List<RequestRecord> records =
                content.records().stream().filter(record -> record.key() != key).toList();
        return new RequestBucket(index, version, new Content(records, content.expiredKeys()));
    }
}
