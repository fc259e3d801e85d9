package dev.custody.control;

import dev.custody.model.Stored;
import org.jspecify.annotations.Nullable;

/**
 * A request that may have acted. Jobs have their own store.
 *
 * @param key a digest of the request's ID and subject
 * @param parametersDigest that of its query and body
 * @param changeCount the count that its latest attempt set; see {@link ChangeRequestCounter}
 * @param pinnedVersion the version of the state on which its first attempt was conditional, if its route has one
 * @param response the JSON that answers every repeat, or an empty string if that was too large; null until the request has ended, and if its route stores none
 */
public record RequestRecord(
        @Stored("key") long key,
        @Stored("parametersDigest") long parametersDigest,
        @Stored("changeCount") int changeCount,
        @Stored("pinnedVersion") @Nullable Long pinnedVersion,
        @Stored("response") @Nullable String response) {
    /** In UTF-8. It keeps a {@link RequestBucket} below ZooKeeper's limit of 1 MiB. */
    public static final int MAX_RESPONSE_BYTES = 8 << 10;

    public RequestRecord withPinnedVersion(long version) {
        return new RequestRecord(key, parametersDigest, changeCount, version, response);
    }

    public RequestRecord withResponse(String json) {
        return new RequestRecord(key, parametersDigest, changeCount, pinnedVersion, json);
    }
}
