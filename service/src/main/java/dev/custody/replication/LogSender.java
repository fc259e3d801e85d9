package dev.custody.replication;

import dev.custody.model.BlockBatch;
import dev.custody.model.BlockBuffer;
import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.AppendAck;
import dev.custody.replication.ReplicationMessage.AppendEntries;
import dev.custody.replication.ReplicationMessage.PayloadReference;
import dev.custody.runtime.flow.Flow;
import dev.custody.runtime.flow.IntakeCredit;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupLog;
import dev.custody.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Streams the primary's log to one follower, in one session. It never resends entries: after a loss, a probe or the next
 * entries reveal the gap, and the follower asks for a new session.
 */
final class LogSender {
    static final int PROBE_TICKS = 2;

    private static final int MAX_READ_BYTES = 2 << 20;

    /** A catch-up of a few commands needs no credit, so thousands of idle groups return at once. */
    private static final int MAX_UNMETERED_BYTES = 4 << 10;

    private final ReplicationContext context;
    private final Primary primary;
    private final GroupLog log;
    private final NodeId followerNode;
    private final PayloadTracker payloads;
    private final NavigableMap<Long, IntakeCredit.Credit> creditsByLastIndex = new TreeMap<>();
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
    private IntakeCredit.@Nullable Credit catchUpCredit;
    private boolean streaming;

    private boolean reachedEnd;
    private boolean waitingForWindow;
    private boolean failed;
    private boolean closed;

    /** Probes whether the follower holds the entry at {@code previousIndex}, which is in the retained log. */
    LogSender(ReplicationContext context, Primary primary, NodeId followerNode, long sessionId, long previousIndex) {
        this.context = context;
        this.primary = primary;
        this.followerNode = followerNode;
        payloads = new PayloadTracker(context, followerNode);
        this.sessionId = sessionId;
        log = primary.getCopy().getLog();
        nextIndex = previousIndex + 1;
        sendAppend(List.of(), true);
    }

    NodeId getNode() {
        return followerNode;
    }

    long getSessionId() {
        return sessionId;
    }

    PayloadTracker getPayloads() {
        return payloads;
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

    boolean isWaitingForWindow() {
        return waitingForWindow || payloads.getUnansweredCount() > 0;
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
        while (!creditsByLastIndex.isEmpty() && creditsByLastIndex.firstKey() <= ack.receivedIndex()) {
            IntakeCredit.Credit credit = creditsByLastIndex.pollFirstEntry().getValue();
            credit.recordArrival();
            credit.releaseCredit();
        }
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
    boolean isIdle() {
        return streaming
                && matchIndex == log.getLastIndex()
                && ackedCommitIndex >= primary.getCommitIndex()
                && ackedConfirmationRound >= primary.getConfirmationRound()
                && primary.isRequired(followerNode);
    }

    void probeIfIdle() {
        payloads.probeIfIdle();
        if (!isIdle() && context.getTickCount() - lastSendTick >= PROBE_TICKS) {
            sendAppend(List.of(), true);
        }
    }

    void close() {
        closed = true;
        payloads.close();
        releaseUnusedCredit();
        creditsByLastIndex.values().forEach(IntakeCredit.Credit::releaseCredit);
        releaseReadPermit();
    }

    private void requestWindow() {
        if (nextIndex > log.getLastIndex()) {
            reachedEnd = true;
        } else if (!waitingForWindow) {
            waitingForWindow = true;
            if (isAwaited() || log.estimateBytes(nextIndex - 1, log.getLastIndex()) <= MAX_UNMETERED_BYTES) {
                startRead();
            } else {
                catchUpCredit = context.intake()
                        .requestSendCredit(
                                context.loop(), followerNode.name(), getFlow(), MAX_READ_BYTES, this::startRead);
            }
        }
    }

    private void startRead() {
        if (log.isArchived(nextIndex)) {
            readPermit = context.outbox().getReadPermits(followerNode).requestPermit(this::waitForWindow);
        } else if (isAwaited() && !primary.mayHaveBlocksFrom(nextIndex)) {
            // A command must not wait for other groups' data.
            readEntries();
        } else {
            waitForWindow();
        }
    }

    private int getReadBytes() {
        return catchUpCredit == null ? MAX_READ_BYTES : catchUpCredit.getByteCount();
    }

    private void waitForWindow() {
        context.outbox().runWhenWritable(followerNode, getFlow(), this::readEntries);
    }

    private Flow getFlow() {
        TrafficClass trafficClass =
                isAwaited() ? primary.getCopy().getStateMachine().getTrafficClass() : TrafficClass.RECOVERY;
        return new Flow(trafficClass, primary.getGroupId());
    }

    /** Returns whether commits wait for this follower. */
    boolean isAwaited() {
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
            releaseUnusedCredit();
            return;
        }
        int maxBytes = getReadBytes();
        List<LogEntry> entries = log.readCachedEntries(nextIndex, maxBytes);
        if (entries.isEmpty()) {
            // Under continuous writes, the log has grown again whenever a read ends.
            boolean isLastRead =
                    !log.isArchived(nextIndex) && log.estimateBytes(nextIndex, log.getLastIndex()) < maxBytes;
            log.readEntriesInBackground(
                    nextIndex, maxBytes, loaded -> sendLoadedEntries(loaded, isLastRead), this::handleDamage);
        } else {
            endWaitForWindow();
            sendEntries(limitToOneBuffer(entries));
        }
    }

    /** Returns the first entries, whose data the follower can receive in one pooled buffer, or one larger entry. */
    private static List<LogEntry> limitToOneBuffer(List<LogEntry> entries) {
        long dataBytes = 0;
        for (int index = 0; index < entries.size(); index++) {
            BlockBatch blocks = entries.get(index).blocks();
            dataBytes += blocks == null ? 0 : blocks.getDataByteCount();
            if (dataBytes > BlockBuffer.MAX_POOLED_BYTES && index > 0) {
                return entries.subList(0, index);
            }
        }
        return entries;
    }

    private void sendLoadedEntries(List<LogEntry> entries, boolean isLastRead) {
        endWaitForWindow();
        if (!canSendEntries()) {
            releaseUnusedCredit();
        } else if (entries.getFirst().index() == nextIndex) {
            sendEntries(entries);
            reachedEnd |= isLastRead;
        } else {
            releaseUnusedCredit();
            requestWindow();
        }
    }

    private void handleDamage(CorruptDataException damage) {
        endWaitForWindow();
        releaseUnusedCredit();
        if (!closed) {
            failed = true;
            primary.getCopy().markDamaged(damage);
        }
    }

    private void sendEntries(List<LogEntry> entries) {
        sendAppend(entries, true);
        if (catchUpCredit != null) {
            catchUpCredit.recordSend(
                    entries.stream().mapToInt(Outbox::countBytes).sum());
            creditsByLastIndex.put(nextIndex - 1, catchUpCredit);
            catchUpCredit = null;
        }
        requestWindow();
    }

    private void releaseUnusedCredit() {
        if (catchUpCredit != null) {
            catchUpCredit.releaseCredit();
            catchUpCredit = null;
        }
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
        List<PayloadReference> references = payloads.takeReferences(nextIndex + entries.size() - 1);
        if (!references.isEmpty()) {
            entries = new ArrayList<>(entries);
            for (PayloadReference reference : references) {
                int position = (int) (reference.index() - nextIndex);
                LogEntry entry = entries.get(position);
                entries.set(position, new LogEntry(entry.term(), entry.index(), entry.command(), null));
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
                references,
                Math.min(
                        payloads.getMinReferencedSequence(),
                        primary.getPayloads().getMinPendingSequence()));
        if (ackRequested) {
            context.outbox().sendAppend(followerNode, getFlow(), append);
        } else {
            context.outbox().piggybackCommitIndex(followerNode, append);
        }
        nextIndex += entries.size();
    }
}
