package dev.custody.group.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.group.rpc.GroupReply.HistoryEvent;
import dev.custody.model.AbortedFailover;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.Stored;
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
public final class RequestTable {
    static final int MAX_ENTRY_COUNT = 256;
    static final int MAX_CUSTODY_CHANGE_COUNT = 1_000;
    private static final int TRIMMED_ENTRY_COUNT = 16;

    /** Covers resends, and the repeat of a request whose outcome the API does not know. The API answers all others. */
    private static final int MAX_REBUILD_COUNT = 8;

    /** Ends the message of a takeover that the peer's failover caused. It is stored, and is that entry's only mark. */
    public static final String PEER_FAILOVER_SUFFIX = " after a planned failover";

    /** {@code action} is null if an abort of 0.4.0 or earlier arrived before any attempt. A reseed is recorded as a resync. */
    public record Entry(
            @Stored("requestId") String requestId,
            @Stored("action") @Nullable JobAction action,
            @Stored("attemptNumber") int attemptNumber,
            @Stored("operator") String operator,
            @Stored("timeMillis") long timeMillis,
            @Stored("result") CommandResult result) {
        public Entry withResult(CommandResult newResult, long newTimeMillis) {
            return new Entry(requestId, action, attemptNumber, operator, newTimeMillis, newResult);
        }

        /** Returns the action's name in the history and the audit trail. The entry must have an action. */
        String formatAction() {
            return action == JobAction.RESYNC
                    ? "stand_down"
                    : requireNonNull(action).name().toLowerCase(Locale.ROOT);
        }

        /** Returns whether this entry belongs to another request than a job of {@code jobAction} with the same ID. */
        public boolean conflictsWith(JobAction jobAction) {
            JobAction recordedAction = jobAction == JobAction.RESEED ? JobAction.RESYNC : jobAction;
            return (action != null && action != recordedAction)
                    || result.message().endsWith(PEER_FAILOVER_SUFFIX);
        }

        /** Such a request changes custody when it starts to run, whether or not the peer then follows. */
        boolean releasesCustody() {
            return action == JobAction.RELEASE || action == JobAction.DELETE_GROUP || action == JobAction.FAILOVER;
        }

        public boolean hasActed() {
            return result.outcome() == Outcome.DONE
                    || result.outcome() == Outcome.RUNNING
                    || result.reason() == RefusalReason.NOT_QUIESCED;
        }

        /** Returns whether this entry, rather than a new evaluation, answers the attempt. */
        public boolean answersAttempt(int number) {
            return number <= attemptNumber || hasActed() || result.reason() == RefusalReason.NO_NEWER_CUSTODY;
        }
    }

    @Stored("entries")
    private final Map<String, Entry> entries = new LinkedHashMap<>();

    @Stored("custodyChanges")
    private final List<HistoryEvent> custodyChanges = new ArrayList<>();

    @Stored("recordCount")
    private long recordCount;

    /** The entries of this many first records may have been trimmed. */
    @Stored("trimmedRecordCount")
    private long trimmedRecordCount;

    /** The latest rebuilds, which are no jobs. Null before the first one at feature level 2. */
    @Stored("rebuildRequestIds")
    private @Nullable List<String> rebuildRequestIds;

    public boolean hasRebuilt(@Nullable String requestId) {
        return requestId != null && rebuildRequestIds != null && rebuildRequestIds.contains(requestId);
    }

    void recordRebuild(@Nullable String requestId) {
        if (requestId != null) {
            List<String> requestIds = new ArrayList<>(requireNonNullElse(rebuildRequestIds, List.of()));
            requestIds.add(requestId);
            if (requestIds.size() > MAX_REBUILD_COUNT) {
                requestIds.removeFirst();
            }
            rebuildRequestIds = requestIds;
        }
    }

    public long getRecordCount() {
        return recordCount;
    }

    /** Returns whether a request that was submitted at {@code submissionRecordCount} may have had an entry and lost it. */
    public boolean hasExpired(String requestId, long submissionRecordCount) {
        // An entry is dropped only after MAX_ENTRY_COUNT - 1 later records, which follow its own.
        return !entries.containsKey(requestId)
                && (recordCount - submissionRecordCount >= MAX_ENTRY_COUNT
                        || submissionRecordCount < trimmedRecordCount);
    }

    public boolean isWorthTrimming() {
        return recordCount - trimmedRecordCount >= 2 * TRIMMED_ENTRY_COUNT;
    }

    /** Keeps only the running requests, and the newest entries and events. */
    void trimEntries() {
        List.copyOf(entries.values()).reversed().stream()
                .skip(TRIMMED_ENTRY_COUNT)
                .filter(entry -> entry.result().outcome() != Outcome.RUNNING)
                .forEach(entry -> entries.remove(entry.requestId()));
        custodyChanges
                .subList(0, Math.max(0, custodyChanges.size() - TRIMMED_ENTRY_COUNT))
                .clear();
        trimmedRecordCount = recordCount - TRIMMED_ENTRY_COUNT;
    }

    public @Nullable Entry findEntry(String requestId) {
        return entries.get(requestId);
    }

    /** Returns the start of a deletion's message. It is stored, and is the entry's only record of {@code backupId}. */
    public static String formatBackupDeletion(String backupId) {
        return "backup " + backupId + " is deleted";
    }

    /** Returns whether the job has deleted a backup here, through one of its rows or the peer's notice. */
    public boolean hasDeletedBackup(String jobRequestId) {
        return entries.values().stream()
                .anyMatch(entry -> entry.action() == JobAction.DELETE_BACKUP
                        && entry.hasActed()
                        && Names.removeJobNumber(Names.parseJobRequestId(entry.requestId()))
                                .equals(jobRequestId));
    }

    /** Returns whether a request here made the backup, and none has deleted it since. Entries are dropped oldest first. */
    boolean provesOriginal(Backup label) {
        Entry creation = entries.get(label.requestId());
        return creation != null
                && label.id().equals(creation.result().backupId())
                && entries.values().stream()
                        .noneMatch(entry -> entry.action() == JobAction.DELETE_BACKUP
                                && entry.result().message().startsWith(formatBackupDeletion(label.id())));
    }

    /** An entry without an action may be a failover's, and counts too. */
    public @Nullable AbortedFailover findAbortedFailover(long timeMillis) {
        return entries.values().stream()
                .filter(entry -> !entry.hasActed() && (entry.action() == null || entry.action() == JobAction.FAILOVER))
                .reduce((_, later) -> later)
                .map(entry -> new AbortedFailover(entry.requestId(), timeMillis - entry.timeMillis()))
                .orElse(null);
    }

    /** Returns the latest takeover that has not acted, or null. */
    public @Nullable Entry findAbortedTakeover() {
        return entries.values().stream()
                .filter(entry -> !entry.hasActed() && entry.action() == JobAction.TAKEOVER)
                .reduce((_, later) -> later)
                .orElse(null);
    }

    /** Lists the releases, deletions and failovers that wait for the peer. */
    public List<Entry> listRunningReleases() {
        return entries.values().stream()
                .filter(entry -> entry.result().outcome() == Outcome.RUNNING && entry.releasesCustody())
                .toList();
    }

    void putEntry(Entry entry) {
        // Removed first, so that iteration follows the order of the latest attempts.
        Entry previous = entries.remove(entry.requestId());
        entries.put(entry.requestId(), entry);
        recordCount++;
        if (entries.size() > MAX_ENTRY_COUNT) {
            dropOldestFinishedEntry();
        }
        if (entry.releasesCustody()
                ? entry.hasActed() && (previous == null || !previous.hasActed())
                : entry.result().outcome() == Outcome.DONE) {
            recordCustodyChange(entry);
        }
    }

    public List<HistoryEvent> listCustodyChanges() {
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
