package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.AppendAck;
import dev.custody.replication.ReplicationMessage.AppendEntries;
import dev.custody.runtime.flow.Flow;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupLog;
import dev.custody.storage.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Streams the primary's log to one follower, in one session. It never resends entries: after a loss, a probe or the next
 * entries reveal the gap, and the follower asks for a new session.
 */
final class LogSender {
    private static final int PROBE_TICKS = 2;

    private static final int MAX_READ_BYTES = 2 << 20;

    private final ReplicationContext context;
    private final Primary primary;
    private final GroupLog log;
    private final NodeId followerNode;
    private final PayloadTracker payloads;
    private final long sessionId;
    private long nextIndex;
    private long sentCommitIndex;
    private long sentConfirmationRound;
    private long lastSendTick;
    private long matchIndex;
    private long ackedCommitIndex;
    private long ackedConfirmationRound;
    private int ackedPlacementVersion = -1;
    private PermitQueue.@Nullable Permit readPermit;
    private boolean streaming;
    private boolean reachedEnd;
    private boolean waitingForWindow;
    private boolean failed;
    private boolean closed;

    /** Probes whether the follower holds the entry at {@code previousIndex}, which is in the retained log. */
    LogSender(
            ReplicationContext context,
            Primary primary,
            NodeId followerNode,
            PayloadTracker payloads,
            long sessionId,
            long previousIndex) {
        this.context = context;
        this.primary = primary;
        this.followerNode = followerNode;
        this.payloads = payloads;
        this.sessionId = sessionId;
        log = primary.getCopy().getLog();
        nextIndex = previousIndex + 1;
        sendAppend(List.of(), true);
    }

    long getMatchIndex() {
        return matchIndex;
    }

    long getAckedConfirmationRound() {
        return ackedConfirmationRound;
    }

    int getAckedPlacementVersion() {
        return ackedPlacementVersion;
    }

    /** Returns whether, at some time, every entry had been sent: the follower is at most one window behind. */
    boolean hasReachedEnd() {
        return reachedEnd;
    }

    /** Only the window bounds a follower that commits do not wait for, and payloads are outside it. */
    boolean acceptsPayloads() {
        return streaming && isAwaited();
    }

    boolean isWaitingForWindow() {
        return waitingForWindow;
    }

    /** Returns whether the next entries to send are damaged. */
    boolean hasFailed() {
        return failed;
    }

    /** Returns whether a checkpoint has discarded the next entry to send. */
    boolean isBehindRetainedLog() {
        return nextIndex < log.getFirstIndex();
    }

    void recordAck(AppendAck ack) {
        if (ack.placementVersion() < ackedPlacementVersion) {
            return;
        }
        // Between two versions the follower may have deleted its copy, which voids its earlier acknowledgements.
        matchIndex = ack.placementVersion() > ackedPlacementVersion
                ? ack.matchIndex()
                : Math.max(matchIndex, ack.matchIndex());
        ackedPlacementVersion = ack.placementVersion();
        ackedCommitIndex = Math.max(ackedCommitIndex, ack.commitIndex());
        ackedConfirmationRound = Math.max(ackedConfirmationRound, ack.confirmationRound());
        nextIndex = Math.max(nextIndex, matchIndex + 1);
        streaming |= matchIndex + 1 == nextIndex;
        payloads.releasePayloads(matchIndex);
        context.outbox().getCatchUpWindow(followerNode).recordSync(ack.syncMillis());
    }

    /** Sends the entries, commit index and confirmation round that the follower has not been sent. */
    void sendUpdates() {
        if (!streaming || isBehindRetainedLog()) {
            return;
        }
        requestWindow();
        boolean newRound = sentConfirmationRound < primary.getConfirmationRound();
        if (newRound || sentCommitIndex < primary.getCommitIndex()) {
            sendAppend(List.of(), newRound);
        }
    }

    /** Returns whether the follower is in sync and has acknowledged everything. */
    boolean isSettled() {
        return streaming
                && matchIndex == log.getLastIndex()
                && ackedCommitIndex >= primary.getCommitIndex()
                && ackedConfirmationRound >= primary.getConfirmationRound()
                && primary.isRequired(followerNode);
    }

    void probeIfIdle() {
        if (!isSettled() && context.getTickCount() - lastSendTick >= PROBE_TICKS) {
            sendAppend(List.of(), true);
        }
    }

    void close() {
        closed = true;
        payloads.releasePayloads(Long.MAX_VALUE);
        releaseReadPermit();
    }

    private void requestWindow() {
        if (nextIndex > log.getLastIndex()) {
            reachedEnd = true;
        } else if (!waitingForWindow) {
            waitingForWindow = true;
            if (log.isArchived(nextIndex)) {
                readPermit = context.outbox().getReadPermits(followerNode).requestPermit(this::waitForWindow);
            } else if (isAwaited() && !primary.mayHaveBlocksFrom(nextIndex)) {
                // A command must not wait for other groups' data.
                readEntries();
            } else {
                waitForWindow();
            }
        }
    }

    private void waitForWindow() {
        if (!isAwaited()) {
            context.outbox()
                    .getCatchUpWindow(followerNode)
                    .setMaxQueueMillis(primary.getCopy().getStateMachine().findMaxQueueMillis());
        }
        context.outbox().runWhenWritable(followerNode, getFlow(), this::readEntries);
    }

    private Flow getFlow() {
        TrafficClass trafficClass =
                isAwaited() ? primary.getCopy().getStateMachine().getTrafficClass() : TrafficClass.RECOVERY;
        return new Flow(trafficClass, primary.getGroupId());
    }

    /** Returns whether commits wait for this follower. */
    private boolean isAwaited() {
        return reachedEnd || primary.isRequired(followerNode);
    }

    private boolean canSendEntries() {
        if (closed || failed || isBehindRetainedLog() || nextIndex > log.getLastIndex()) {
            return false;
        }
        // Catching up waits for space, unless the group needs this follower in order to serve reads at all.
        return isAwaited() || context.outbox().getAvailableBytes(followerNode) > 0 || !primary.isServing();
    }

    private void readEntries() {
        if (!canSendEntries()) {
            endWaitForWindow();
            return;
        }
        int maxBytes = computeReadBytes();
        List<LogEntry> entries = log.readCachedEntries(nextIndex, maxBytes);
        if (entries.isEmpty()) {
            // Under continuous writes, the log has grown again whenever a read ends.
            boolean isLastRead =
                    !log.isArchived(nextIndex) && log.estimateBytes(nextIndex, log.getLastIndex()) < maxBytes;
            log.readEntriesInBackground(
                    nextIndex, maxBytes, loaded -> sendLoadedEntries(loaded, isLastRead), this::handleDamage);
        } else {
            endWaitForWindow();
            sendEntries(entries);
        }
    }

    private int computeReadBytes() {
        return isAwaited()
                ? MAX_READ_BYTES
                : (int) Math.min(
                        MAX_READ_BYTES,
                        context.outbox().getCatchUpWindow(followerNode).computeReadBytes());
    }

    private void sendLoadedEntries(List<LogEntry> entries, boolean isLastRead) {
        endWaitForWindow();
        if (!canSendEntries()) {
            return;
        }
        if (entries.getFirst().index() == nextIndex) {
            sendEntries(entries);
            reachedEnd |= isLastRead;
        } else {
            requestWindow();
        }
    }

    private void handleDamage(CorruptDataException damage) {
        endWaitForWindow();
        if (!closed) {
            failed = true;
            primary.getCopy().markDamaged(damage);
        }
    }

    private void sendEntries(List<LogEntry> entries) {
        List<LogEntry> sentEntries = payloads.replaceWithReferences(entries);
        sendAppend(sentEntries, true);
        if (!isAwaited()) {
            context.outbox().recordCatchUp(followerNode, sentEntries);
        }
        requestWindow();
    }

    private void endWaitForWindow() {
        waitingForWindow = false;
        releaseReadPermit();
    }

    private void releaseReadPermit() {
        if (readPermit != null) {
            readPermit.release();
            readPermit = null;
        }
    }

    private void sendAppend(List<LogEntry> entries, boolean ackRequested) {
        sentCommitIndex = primary.getCommitIndex();
        sentConfirmationRound = primary.getConfirmationRound();
        lastSendTick = context.getTickCount();
        for (LogEntry entry : entries) {
            // An entry can be applied while its message is on the way.
            if (entry.blocks() != null) {
                entry.blocks().moveToHeap();
            }
        }
        var append = new AppendEntries(
                primary.getGroupId(),
                primary.getTerm(),
                sessionId,
                nextIndex - 1,
                log.getTerm(nextIndex - 1),
                entries,
                sentCommitIndex,
                sentConfirmationRound,
                ackRequested,
                payloads.listSharedPayloads(nextIndex, entries.size()));
        if (ackRequested) {
            context.outbox().sendAppend(followerNode, getFlow(), append);
        } else {
            context.outbox().piggybackCommitIndex(followerNode, append);
        }
        nextIndex += entries.size();
    }
}
