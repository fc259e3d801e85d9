package dev.custody.group;

import static java.util.Objects.requireNonNull;

import dev.custody.group.GroupReply.HistoryEvent;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest attempt of the recent operator requests that have reached a group. It is what makes a request act once. A
 * request that may have been dropped from the table is never evaluated again.
 */
final class RequestTable {
    static final int MAX_ENTRY_COUNT = 256;
    static final int MAX_CUSTODY_CHANGE_COUNT = 1_000;

    /** @param action null if an abort arrived before any attempt; a reseed is recorded as a resync */
    record Entry(
            String requestId,
            @Nullable JobAction action,
            int attemptNumber,
            String operator,
            long timeMillis,
            CommandResult result) {
        Entry withResult(CommandResult newResult, long newTimeMillis) {
            return new Entry(requestId, action, attemptNumber, operator, newTimeMillis, newResult);
        }

        /** Returns the action's name in the history and the audit trail. The entry must have an action. */
        String formatAction() {
            return action == JobAction.RESYNC
                    ? "stand_down"
                    : requireNonNull(action).name().toLowerCase(Locale.ROOT);
        }

        boolean hasActed() {
            return result.outcome() == Outcome.DONE || result.outcome() == Outcome.RUNNING;
        }

        /** Returns whether this entry, rather than a new evaluation, answers the attempt. */
        boolean answersAttempt(int number) {
            return number <= attemptNumber || hasActed() || result.reason() == RefusalReason.NO_NEWER_CUSTODY;
        }
    }

    private final Map<String, Entry> entries = new LinkedHashMap<>();
    private final List<HistoryEvent> custodyChanges = new ArrayList<>();
    private long recordCount;

    long getRecordCount() {
        return recordCount;
    }

    /** Returns whether a request that was submitted at {@code submissionRecordCount} may have had an entry and lost it. */
    boolean hasExpired(String requestId, long submissionRecordCount) {
        // An entry is dropped only after MAX_ENTRY_COUNT - 1 later records, which follow its own.
        return !entries.containsKey(requestId) && recordCount - submissionRecordCount >= MAX_ENTRY_COUNT;
    }

    @Nullable
    Entry findEntry(String requestId) {
        return entries.get(requestId);
    }

    @Nullable
    String findRunningRequestId(JobAction action) {
        return entries.values().stream()
                .filter(entry -> entry.action() == action && entry.result().outcome() == Outcome.RUNNING)
                .map(Entry::requestId)
                .findFirst()
                .orElse(null);
    }

    void putEntry(Entry entry) {
        // Removed first, so that iteration follows the order of the latest attempts.
        entries.remove(entry.requestId());
        entries.put(entry.requestId(), entry);
        recordCount++;
        if (entries.size() > MAX_ENTRY_COUNT) {
            dropOldestFinishedEntry();
        }
        // A failover changes custody at its release, whether or not the peer then takes over.
        if (entry.result().outcome() == (entry.action() == JobAction.FAILOVER ? Outcome.RUNNING : Outcome.DONE)) {
            recordCustodyChange(entry);
        }
    }

    List<HistoryEvent> listCustodyChanges() {
        return List.copyOf(custodyChanges);
    }

    /** The seal of a running stand-down needs its entry. */
    private void dropOldestFinishedEntry() {
        entries.values().stream()
                .filter(entry -> entry.result().outcome() != Outcome.RUNNING)
                .findFirst()
                .ifPresent(entry -> entries.remove(entry.requestId()));
    }

    private void recordCustodyChange(Entry entry) {
        custodyChanges.add(new HistoryEvent(
                entry.formatAction(), entry.result().epoch(), entry.timeMillis(), entry.requestId(), entry.operator()));
        if (custodyChanges.size() > MAX_CUSTODY_CHANGE_COUNT) {
            custodyChanges.removeFirst();
        }
    }
}
