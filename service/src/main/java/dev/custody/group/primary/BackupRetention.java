package dev.custody.group.primary;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.BackupCopies;
import dev.custody.group.state.BackupTable;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.RequestTable;
import dev.custody.group.state.StoredBackup;
import dev.custody.model.Backup;
import dev.custody.model.HoldRecord;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a backup while a restore or a copy needs it. A restore in place from the peer's backup is a copy followed by a
 * restore: the outgoing copy keeps the original, and the receiver pins its copy before it reports it as complete.
 */
public record BackupRetention(PrimaryContext context) {
    /** A backup outlasts a copy or a restore by this time, so that the next step or a retry still finds it. */
    private static final Duration EXPIRY_DELAY = Duration.ofHours(1);

    /** Ends a pin whose restore does not reach this primary. */
    private static final Duration PIN_TIMEOUT = Duration.ofMinutes(10);

    public void pinForAttempt(GroupRequest.Attempt attempt, String backupId) {
        if (!attempt.dryRun()) {
            logPin(attempt.requestId(), attempt.number(), context.getLog().getTerm(), backupId);
        }
    }

    /** Returns whether {@code state} lacks both a pin for the restore and the restore's result. */
    public static boolean needsPin(GroupState state, String restoreRequestId) {
        return !state.getBackups().hasPin(restoreRequestId)
                && state.getRequests().findEntry(restoreRequestId) == null;
    }

    public void pinForExpectedRestore(String restoreRequestId, String backupId) {
        logPin(restoreRequestId, 0, 0, backupId);
    }

    public void removeEndedPins() {
        for (BackupTable.Pin pin : context.getProposed().getBackups().listPins()) {
            if (!isInEffect(pin)) {
                postponeExpiry(pin.backupId());
                context.propose(new GroupCommand.UnpinBackup(pin.requestId()));
            }
        }
    }

    /** Call it before the entry that ends a use of the backup is proposed. */
    public void postponeExpiry(String backupId) {
        if (context.getProposed().getBackups().getRetentionMillis(backupId) < EXPIRY_DELAY.toMillis()) {
            context.propose(new GroupCommand.SetRetention(backupId, EXPIRY_DELAY.toMillis()));
        }
    }

    /** Returns whether only a hold or a clone can still keep the backup. */
    public boolean isDueToExpire(Backup label) {
        GroupState state = context.getProposed();
        String backupId = label.id();
        if (state.getBackups().getRetentionMillis(backupId) > 0 || isAwaitedByRequest(backupId)) {
            return false;
        }
        return label.cause() == Backup.Cause.SCHEDULE
                ? !backupId.equals(state.getPoints().findPermanentId())
                : label.hasExpired(getNowMillis())
                        && state.getCopies().listOutgoing(backupId).isEmpty()
                        && state.getCopies().findArrival(backupId) == null;
    }

    /** Returns whether a restore in place or an operator's copy needs the backup. */
    public boolean isAwaitedByRequest(String backupId) {
        GroupState state = context.getProposed();
        return state.getBackups().listPins().stream()
                        .anyMatch(pin -> pin.backupId().equals(backupId))
                || state.getCopies().listOutgoing(backupId).stream().anyMatch(copy -> !copy.isAutomatic());
    }

    /** Returns the request ID of a restore in place, in either region, that needs this region's copy. */
    @Nullable
    String findRestoreRequestId(String backupId) {
        GroupState state = context.getProposed();
        return Stream.concat(
                        state.getBackups().listPins().stream()
                                .filter(pin -> pin.backupId().equals(backupId) && isInEffect(pin))
                                .map(BackupTable.Pin::requestId),
                        state.getCopies().listOutgoing(backupId).stream().map(BackupCopies.Outgoing::restoreRequestId))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Logs what {@code peerRecord} adds to the record of a backup that this region stores. */
    public void mergeHoldRecord(String backupId, HoldRecord peerRecord) {
        StoredBackup backup = context.getProposed().findBackup(backupId);
        if (backup == null || backup.label().holdRecord().includesRecord(peerRecord)) {
            return;
        }
        Backup merged = context.getProposed().getBackups().computeMergedLabel(backup.label(), peerRecord);
        Boolean newHeld = merged.isHeldOrLocked() == backup.label().isHeldOrLocked() ? null : merged.isHeldOrLocked();
        context.propose(new GroupCommand.MergeHoldRecord(backupId, peerRecord, newHeld, getNowMillis()));
    }

    private boolean isInEffect(BackupTable.Pin pin) {
        RequestTable.Entry entry = context.getProposed().getRequests().findEntry(pin.requestId());
        return (entry == null || !entry.answersAttempt(pin.attemptNumber()))
                && (pin.term() == context.getLog().getTerm()
                        || getNowMillis() - pin.timeMillis() < PIN_TIMEOUT.toMillis());
    }

    private void logPin(String requestId, int attemptNumber, long term, String backupId) {
        context.propose(new GroupCommand.PinBackup(
                new BackupTable.Pin(requestId, attemptNumber, term, backupId, getNowMillis())));
    }

    private long getNowMillis() {
        return context.getLoop().getWallClockMillis();
    }
}
