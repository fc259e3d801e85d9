package dev.custody.group;

import org.jspecify.annotations.Nullable;

/** The part of a group's state that describes its latest resync, on the losing side. The fields are the stored form. */
final class ResyncState {
    private @Nullable String requestId;

    /** The data of the survivor's delta that has been staged. */
    private long receivedBytes;

    /** It can arrive before its job reaches the group, and applies only to that job's resync. */
    private GroupCommand.@Nullable SetResyncPriority priority;

    boolean isLatest(String otherRequestId) {
        return otherRequestId.equals(requestId);
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    /** Returns the priority that the operator gave the latest resync, or null if it has the group's own. */
    @Nullable
    Integer findPriority() {
        return priority != null && isLatest(priority.requestId()) ? priority.priority() : null;
    }

    boolean hasPriority(String priorityRequestId, int minVersion) {
        return priority != null && priority.requestId().equals(priorityRequestId) && priority.version() >= minVersion;
    }

    void beginResync(String newRequestId) {
        requestId = newRequestId;
        receivedBytes = 0;
    }

    void setPriority(GroupCommand.SetResyncPriority newPriority) {
        priority = newPriority;
    }

    void recordChunk(boolean isFirstChunk, long dataBytes) {
        receivedBytes = (isFirstChunk ? 0 : receivedBytes) + dataBytes;
    }
}
