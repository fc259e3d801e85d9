package dev.custody.group.command;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.Refusal;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.GroupAction;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.BackupReply;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stores a backup in the peer region too. {@code restoreRequestId} names the peer's restore in place that waits for it. */
record CopyBackupAction(
        GroupMirror mirror, String backupId, @Nullable String restoreRequestId) implements GroupAction {
    @Override
    public @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
        StoredBackup backup = rules.context().getProposed().findBackup(backupId);
        return Refusal.findFirst(
                () -> rules.checkBackupExists(backupId),
                () -> restoreRequestId == null ? null : rules.checkBackupHasDisks(requireNonNull(backup)));
    }

    @Override
    public void execute(AttemptRun run) {
        Consumer<BackupReply.@Nullable CopyStatus> copy = peerCopy -> {
            if (run.isAllowed()) {
                mirror.getCopyQueue().copyBackup(run, backupId, restoreRequestId, mirror.findPeerReport(), peerCopy);
            }
        };
        if (run.attempt().dryRun()) {
            // The result depends on the peer's present copy, space and limits.
            mirror.askPeer(new BackupQuestion.DescribeCopy(backupId), copy);
        } else {
            mirror.runAfterContactAttempt(() -> copy.accept(null));
        }
    }
}
