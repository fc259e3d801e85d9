package dev.custody.group.state;

import dev.custody.model.Stored;

/**
 * A disk's only writing session. Opening a session counts as a write. A component that stored data lacks reads as 0,
 * which rejects no attachment.
 *
 * @param sequence the number of the session's last write
 * @param gatewayId the gateway that opened the session
 * @param lastWriteIndex the log index of the disk's last write
 * @param fenceIndex the log index of the last write through any other gateway
 */
public record WriterState(
        @Stored("sessionId") long sessionId,
        @Stored("sequence") long sequence,
        @Stored("gatewayId") long gatewayId,
        @Stored("lastWriteIndex") long lastWriteIndex,
        @Stored("fenceIndex") long fenceIndex) {
    static final WriterState NONE = new WriterState(0, 0, 0, 0, 0);

    WriterState openSession(long index, long newSessionId, long newGatewayId) {
        return new WriterState(newSessionId, 0, newGatewayId, index, computeFenceIndex(newGatewayId));
    }

    WriterState recordWrite(long index, long newSequence) {
        return new WriterState(sessionId, newSequence, gatewayId, index, fenceIndex);
    }

    /** Returns whether a gateway other than {@code attachedGatewayId} has written after the entry {@code attachIndex}. */
    boolean isStale(long attachIndex, long attachedGatewayId) {
        return attachIndex < computeFenceIndex(attachedGatewayId);
    }

    private long computeFenceIndex(long writingGatewayId) {
        return writingGatewayId == gatewayId ? fenceIndex : lastWriteIndex;
    }
}
