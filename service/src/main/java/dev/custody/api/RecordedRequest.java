package dev.custody.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.custody.api.model.ApiError;
import dev.custody.control.ChangeRequestCounter;
import dev.custody.control.ChangeScope;
import dev.custody.control.ChangeTable;
import dev.custody.control.RegionException;
import dev.custody.control.RequestBucket;
import dev.custody.control.RequestRecord;
import dev.custody.model.Digests;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one attempt of a request follow its route's {@link RepeatPolicy}. The request's record is stored in the transaction that
 * counts the change, so it exists before anything acts. See journal/request-records.md.
 */
final class RecordedRequest {
    private static final Logger LOG = LoggerFactory.getLogger(RecordedRequest.class);

    private final ChangeRequestCounter store;
    private final RepeatPolicy policy;
    private final String requestId;
    private final long parametersDigest;
    private String subject;

    private boolean hasReadRecord;

    /** What an earlier attempt has stored. */
    private @Nullable RequestRecord earlierRecord;

    /** What this attempt has stored. */
    private @Nullable RequestRecord ownRecord;

    RecordedRequest(
            ChangeRequestCounter store, RepeatPolicy policy, String requestId, String subject, long parametersDigest) {
        this.store = store;
        this.policy = policy;
        this.requestId = requestId;
        this.subject = subject;
        this.parametersDigest = parametersDigest;
    }

    void setSubject(String newSubject) {
        if (hasReadRecord) {
            throw new IllegalStateException(
                    "requestId=%s: subject=%s is set too late".formatted(requestId, newSubject));
        }
        subject = newSubject;
    }

    /** Returns the response of an earlier attempt, or null if this one must run. */
    @Nullable
    String findFirstResponse() {
        if (policy != RepeatPolicy.REPLAY_RESPONSE) {
            return null;
        }
        readBucket();
        if (earlierRecord == null) {
            return null;
        }
        if (earlierRecord.parametersDigest() != parametersDigest) {
            throw createConflict("has been used with other parameters");
        }
        if ("".equals(earlierRecord.response())) {
            throw createConflict("has already been carried out");
        }
        return earlierRecord.response();
    }

    /** Stores the successor of {@code table} and this request's record, and returns that table, or null after a concurrent change. */
    @Nullable
    ChangeTable tryBegin(ChangeTable table, ChangeScope scope) {
        RequestBucket bucket = readBucket();
        checkLatest(table, scope);
        ChangeTable next = table.recordChange(scope);
        var record = new RequestRecord(
                computeKey(),
                parametersDigest,
                next.getCount(),
                earlierRecord == null ? null : earlierRecord.pinnedVersion(),
                null);
        if (!store.tryStoreTable(next, bucket.putRecord(record))) {
            return null;
        }
        ownRecord = record;
        return next;
    }

    /** Throws the conflict that {@link #tryBegin} would, and stores nothing. Returns whether an earlier attempt has a record. */
    boolean predictConflict(ChangeScope scope) {
        readBucket();
        if (earlierRecord != null) {
            checkLatest(store.readTable(), scope);
        }
        return earlierRecord != null;
    }

    private void checkLatest(ChangeTable table, ChangeScope scope) {
        if (earlierRecord != null
                && policy != RepeatPolicy.RERUN_AT_PINNED_VERSION
                && table.supersedesRequest(scope, earlierRecord.changeCount())) {
            throw createConflict("may already have acted, and a related change has begun since");
        }
    }

    /** See {@link ApiCall#pinVersion}. */
    long pinVersion(LongSupplier readVersion) {
        RequestRecord record = requireNonNull(ownRecord, "pinVersion needs a change that has begun");
        if (record.pinnedVersion() != null) {
            return record.pinnedVersion();
        }
        long version = readVersion.getAsLong();
        RequestRecord pinned = record.withPinnedVersion(version);
        if (!updateOwnRecord(bucket -> bucket.putRecord(pinned))) {
            throw createConcurrentCopyError();
        }
        ownRecord = pinned;
        return version;
    }

    void recordResponse(byte[] json) {
        RequestRecord record = ownRecord;
        if (record != null && policy == RepeatPolicy.REPLAY_RESPONSE) {
            String response = json.length > RequestRecord.MAX_RESPONSE_BYTES ? "" : new String(json, UTF_8);
            endAttempt(bucket -> bucket.putRecord(record.withResponse(response)));
        }
    }

    /** A request that has not acted in any attempt is evaluated anew when it is repeated. */
    void recordFailure(ApiError.Code code) {
        boolean mayHaveActed = code == ApiError.Code.UNAVAILABLE || code == ApiError.Code.INTERNAL_ERROR;
        if (ownRecord != null && earlierRecord == null && !mayHaveActed) {
            endAttempt(bucket -> bucket.removeRecord(computeKey()));
        }
    }

    /** The client gets its response even without a quorum. The record then says that the outcome is unknown, which is safe. */
    private void endAttempt(UnaryOperator<RequestBucket> update) {
        try {
            var _ = updateOwnRecord(update);
        } catch (RegionException exception) {
            LOG.warn("request_id={}: its outcome was not stored: {}", requestId, exception.getMessage());
        }
    }

    /** Returns false, having changed nothing, if another attempt has replaced the record. */
    private boolean updateOwnRecord(UnaryOperator<RequestBucket> update) {
        long key = computeKey();
        RequestBucket bucket;
        do {
            bucket = store.readBucket(RequestBucket.computeIndex(key));
            if (!Objects.equals(bucket.findRecord(key), ownRecord)) {
                return false;
            }
        } while (!store.tryStoreBucket(update.apply(bucket)));
        return true;
    }

    /** Throws if the request's record has expired, or has changed since this attempt first read it. */
    private RequestBucket readBucket() {
        long key = computeKey();
        RequestBucket bucket = store.readBucket(RequestBucket.computeIndex(key));
        if (bucket.hasExpired(key)) {
            throw createConflict("belongs to an old request");
        }
        RequestRecord record = bucket.findRecord(key);
        if (hasReadRecord && !Objects.equals(record, earlierRecord)) {
            throw createConcurrentCopyError();
        }
        hasReadRecord = true;
        earlierRecord = record;
        return bucket;
    }

    private long computeKey() {
        return ByteBuffer.wrap(Digests.computeSha256(requestId + " " + subject)).getLong();
    }

    private ApiException createConflict(String problem) {
        return new ApiException(
                ApiError.Code.REQUEST_ID_CONFLICT,
                "request ID \"%s\" %s, so this repeat changed nothing; to make the change now, use a new request ID"
                        .formatted(requestId, problem));
    }

    private ApiException createConcurrentCopyError() {
        return new ApiException(
                ApiError.Code.SUPERSEDED,
                "another copy of request \"%s\" has begun; send the request again for its result".formatted(requestId));
    }
}
