package dev.custody.replication;

import dev.custody.model.Stored;
import java.util.UUID;

/**
 * What one node stores of a group, in sync or not.
 *
 * @param complete whether the copy is undamaged and has been in sync, so that it lacks only later changes
 * @param writeRate in bytes per second; see {@link WriteRateMeter}
 */
public record StoredCopy(
        @Stored("groupId") UUID groupId,
        @Stored("byteCount") long byteCount,
        @Stored("complete") boolean complete,
        @Stored("writeRate") long writeRate) {}
