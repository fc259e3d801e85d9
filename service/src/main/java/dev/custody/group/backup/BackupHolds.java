package dev.custody.group.backup;

import dev.custody.custody.Refusal;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.BackupRetention;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.GroupAction;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.BackupReply;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.HoldRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Holds backups on an operator's request, and sends each changed {@link HoldRecord} until the peer has confirmed it. */
public final class BackupHolds {
    private final PrimaryContext context;
    private final GroupMirror mirror;

    /** The answers that wait for the next call, which carries their changes. */
    private final List<Runnable> waitingAnswers = new ArrayList<>();

    private boolean isCallRunning;
    private boolean hasConvertedEarlierHolds;

    public BackupHolds(PrimaryContext context, GroupMirror mirror) {
        this.context = context;
        this.mirror = mirror;
    }

    /** Holds or unholds a backup. {@code endMillis} is null unless the hold has an end. */
    public record HoldAction(
            BackupHolds holds,
            Backup label,
            boolean held,
            boolean allCopies,
            @Nullable Long endMillis) implements GroupAction {
        @Override
        public @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
            return held ? null : rules.checkBackupNotLocked(label);
        }

        @Override
        public void execute(AttemptRun run) {
            if (endMillis == null) {
                holds.setHold(run, label, held, allCopies);
            } else {
                holds.lockBackup(run, label, endMillis);
            }
        }
    }

    /** A change of one copy also applies to a copy that is still being made from it. */
    private void setHold(AttemptRun run, Backup label, boolean held, boolean allCopies) {
        String unheldText = new BackupRetention(context).isDueToExpire(label)
                ? "not held; it has expired, and will now be deleted"
                : "not held";
        HoldRecord holdRecord = allCopies || isBeingCopied(label) ? createChange(label, held) : null;
        (allCopies ? awaitPeer(run) : run)
                .finishAsDone(
                        "backup %s is %s".formatted(label.id(), held ? "held" : unheldText),
                        entry -> new GroupCommand.SetHold(entry, label.id(), held, allCopies, holdRecord));
    }

    /** Holds all copies until {@code endMillis}, independently of any other hold. */
    private void lockBackup(AttemptRun run, Backup label, long endMillis) {
        HoldRecord holdRecord =
                label.holdRecord().withLock(endMillis, context.getLoop().getWallClockMillis());
        Instant endTime = Instant.ofEpochSecond(holdRecord.lockEndMillis() / 1_000);
        if (holdRecord.isLocked()) {
            awaitPeer(run)
                    .finishAsDone(
                            "backup %s is held until %s".formatted(label.id(), endTime),
                            entry -> new GroupCommand.LockBackup(entry, label.id(), holdRecord));
        } else {
            String message =
                    "the end of the hold, %s, has passed on the clock of the group's primary".formatted(endTime);
            run.closeAttempt(CommandResult.createFailed(null, message, run.getEpoch()));
        }
    }

    BackupReply mergeRecords(BackupQuestion.MergeHolds question) {
        question.recordsByBackupId().forEach(new BackupRetention(context)::mergeHoldRecord);
        return new BackupReply.HoldsMerged();
    }

    void advance() {
        if (!hasConvertedEarlierHolds) {
            hasConvertedEarlierHolds = true;
            convertEarlierHolds();
        }
        if (mirror.isPeerReachable()) {
            sendRecords();
        }
    }

    private void sendRecords() {
        if (isCallRunning) {
            return;
        }
        Map<String, HoldRecord> records = context.getProposed().getBackups().listUnconfirmedHoldRecords();
        List<Runnable> answers = List.copyOf(waitingAnswers);
        waitingAnswers.clear();
        if (records.isEmpty()) {
            answers.forEach(Runnable::run);
            return;
        }
        isCallRunning = true;
        context.getLog()
                .runAfterCommit(() -> mirror.askPeer(new BackupQuestion.MergeHolds(records), reply -> {
                    isCallRunning = false;
                    if (reply != null) {
                        confirmRecords(records);
                    }
                    answers.forEach(Runnable::run);
                    if (!waitingAnswers.isEmpty()) {
                        sendRecords();
                    }
                }));
    }

    private void confirmRecords(Map<String, HoldRecord> sentRecords) {
        Map<String, HoldRecord> records = context.getProposed().getBackups().listUnconfirmedHoldRecords();
        records.entrySet()
                .removeIf(entry -> !sentRecords
                        .getOrDefault(entry.getKey(), HoldRecord.NONE)
                        .includesRecord(entry.getValue()));
        context.propose(new GroupCommand.ConfirmHoldRecords(List.copyOf(records.keySet())));
    }

    /** Releases before 0.4.0 repeated such holds and unholds in every custody report, and kept no record of their arrival. */
    private void convertEarlierHolds() {
        for (StoredBackup backup : context.getProposed().listBackups()) {
            Backup label = backup.label();
            if (label.holdRecord().versions().isEmpty()
                    && (context.getProposed().getBackups().wasLastHoldRequestForAllCopies(label.id())
                            || (label.held() && isBeingCopied(label)))) {
                context.propose(new GroupCommand.ShareHold(
                        label.id(),
                        label.holdRecord()
                                .withChange(
                                        context.getRegions().localRegion(),
                                        label.held(),
                                        HoldRecord.CONVERTED_VERSION)));
            }
        }
    }

    private AttemptRun awaitPeer(AttemptRun run) {
        return !mirror.isPeerReachable()
                ? run
                : run.withAnswerAfter(answer -> {
                    waitingAnswers.add(answer);
                    sendRecords();
                });
    }

    private boolean isBeingCopied(Backup label) {
        return !context.getProposed().getCopies().listOutgoing(label.id()).isEmpty();
    }

    private HoldRecord createChange(Backup label, boolean held) {
        return label.holdRecord()
                .withChange(
                        context.getRegions().localRegion(),
                        held,
                        context.getLoop().getWallClockMillis());
    }
}
