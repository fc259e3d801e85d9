package dev.custody.group;

import dev.custody.group.GroupReply.HistoryEvent;
import dev.custody.model.CommandResult;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The latest attempt of every operator request that has reached a group. It is what makes a request act once. */
final class RequestTable {
    enum Action {
        TAKEOVER,
        RELEASE,
        STAND_DOWN,
        /** The abort arrived before any attempt, so the request's action is unknown. */
        ABORT
    }

    record Entry(
            String requestId,
            Action action,
            int attemptNumber,
            String operator,
            long timeMillis,
            CommandResult result) {
        boolean hasActed() {
            return result.outcome() == Outcome.DONE || result.outcome() == Outcome.RUNNING;
        }

        /** Returns whether this entry, rather than a new evaluation, answers the attempt. */
        boolean answersAttempt(int number) {
            return number <= attemptNumber || hasActed() || result.reason() == RefusalReason.NO_NEWER_CUSTODY;
        }
    }

    private final Map<String, Entry> entries = new LinkedHashMap<>();

    @Nullable
    Entry findEntry(String requestId) {
        return entries.get(requestId);
    }

    void putEntry(Entry entry) {
        // Removed first, so that iteration follows the order of the latest attempts.
        entries.remove(entry.requestId());
        entries.put(entry.requestId(), entry);
    }

    List<HistoryEvent> listCustodyChanges() {
        return entries.values().stream()
                .filter(entry -> entry.result().outcome() == Outcome.DONE)
                .map(entry -> new HistoryEvent(
                        entry.action().name().toLowerCase(Locale.ROOT),
                        entry.result().epoch(),
                        entry.timeMillis(),
                        entry.requestId(),
                        entry.operator()))
                .toList();
    }
}
