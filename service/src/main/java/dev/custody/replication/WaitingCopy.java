package dev.custody.replication;

import dev.custody.model.Stored;
import java.util.UUID;

/**
 * A primary's report that a replica stays out of sync for lack of space, and may be placed on another node.
 *
 * @param copyBytes the size of an image of the group
 */
public record WaitingCopy(
        @Stored("groupId") UUID groupId,
        @Stored("nodeName") String nodeName,
        @Stored("copyBytes") long copyBytes) {}
