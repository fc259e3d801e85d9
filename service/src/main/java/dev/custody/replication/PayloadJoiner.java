package dev.custody.replication;

import dev.custody.model.BlockBatch;
import dev.custody.replication.ReplicationMessage.AppendEntries;
import dev.custody.replication.ReplicationMessage.PayloadReference;
import dev.custody.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Joins the references of one term with their payloads, which arrive in any order, and releases the primary's messages
 * in their order of arrival. A primary never replaces an entry of its own term, so the index identifies a payload.
 */
final class PayloadJoiner {
    /** A payload counts as lost after the silence for which its forwarder would count as failed. */
    static final int TIMEOUT_TICKS = FailureDetector.SUSPICION_TICKS;

    /** While other payloads arrive, it may be queued behind them. This is below the time after which a transfer restarts. */
    static final int CONGESTED_TIMEOUT_TICKS = 4 * TIMEOUT_TICKS;

    private final ReplicationContext context;
    private final Replica replica;
    private final Queue<AppendEntries> appends = new ArrayDeque<>();
    private final NavigableMap<Long, BlockBatch> payloadsByIndex = new TreeMap<>();
    private long waitStartTick;

    PayloadJoiner(ReplicationContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
    }

    /** A reference is a bulk entry without blocks. It exists only in messages. */
    static LogEntry createReference(LogEntry entry) {
        return replaceBlocks(entry, null);
    }

    void addAppend(AppendEntries append) {
        if (appends.isEmpty()) {
            waitStartTick = context.getTickCount();
        }
        appends.add(append);
    }

    void addPayload(long index, BlockBatch blocks) {
        if (isEmpty()) {
            waitStartTick = context.getTickCount();
        }
        payloadsByIndex.put(index, blocks);
    }

    /**
     * Returns the next message, or null if there is none or it lacks a payload. The follower holds the entries up to
     * {@code matchIndex}, so their payloads are discarded and their references stay unresolved.
     */
    @Nullable
    AppendEntries pollAppend(long matchIndex) {
        while (!payloadsByIndex.isEmpty() && payloadsByIndex.firstKey() <= matchIndex) {
            payloadsByIndex.pollFirstEntry();
        }
        AppendEntries append = appends.peek();
        if (append == null) {
            return null;
        }
        for (PayloadReference reference : append.sharedPayloads()) {
            BlockBatch blocks = context.payloadCache().removePayload(replica.getGroupId(), reference.payloadId());
            if (blocks != null) {
                payloadsByIndex.put(reference.index(), blocks);
            }
        }
        List<LogEntry> entries = new ArrayList<>(append.entries().size());
        for (LogEntry entry : append.entries()) {
            if (!entry.isBulk() || entry.blocks() != null || entry.index() <= matchIndex) {
                entries.add(entry);
            } else if (payloadsByIndex.containsKey(entry.index())) {
                entries.add(replaceBlocks(entry, payloadsByIndex.get(entry.index())));
            } else {
                return null;
            }
        }
        waitStartTick = context.getTickCount();
        return appends.remove().withEntries(entries);
    }

    boolean isWaitingForPayload() {
        return !appends.isEmpty();
    }

    boolean isEmpty() {
        return appends.isEmpty() && payloadsByIndex.isEmpty();
    }

    /** Returns whether a reference has waited too long for its payload, or a payload for any message of the primary. */
    boolean hasTimedOut() {
        long waitTicks = isEmpty() ? 0 : context.getTickCount() - waitStartTick;
        return waitTicks > CONGESTED_TIMEOUT_TICKS || (waitTicks > TIMEOUT_TICKS && !mayBeCongested());
    }

    void discardMessages() {
        appends.clear();
        payloadsByIndex.clear();
    }

    private boolean mayBeCongested() {
        return context.getTickCount() - context.payloadRouter().getLastArrivalTick() <= TIMEOUT_TICKS
                && replica.getPlacement().inSync().stream().allMatch(context.detector()::isAlive);
    }

    private static LogEntry replaceBlocks(LogEntry entry, @Nullable BlockBatch blocks) {
        return new LogEntry(entry.term(), entry.index(), entry.command(), blocks, true);
    }
}
