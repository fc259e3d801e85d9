package dev.custody.group.command;

import dev.custody.custody.Refusal;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.GroupAction;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.PeerBranch;
import dev.custody.model.CommandResult;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a snapshot that the peer has mirrored during a split as a backup. The branch stays open, because its source may return. */
record KeepBranchAction(PrimaryContext context) implements GroupAction {
    @Override
    public @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
        return !context.getProposed().getBranch().listContents().isEmpty()
                ? new StateLimits(context).checkStandDown()
                : rules.refuse(
                        RefusalReason.NO_COMPLETE_SNAPSHOT,
                        "{local} holds no snapshot that {peer} mirrored during a split of {group}. Next: custody backup list {group}");
    }

    @Override
    public void execute(AttemptRun run) {
        PeerBranch branch = context.getProposed().getBranch();
        List<PeerBranch.Content> unkeptContents = branch.listContents().stream()
                .filter(candidate -> context.getProposed().findBackup(candidate.deriveBackupId()) == null)
                .toList();
        PeerBranch.Content content = (unkeptContents.isEmpty() ? branch.listContents() : unkeptContents).getFirst();
        String backupId = content.deriveBackupId();
        String peerRegion = context.getRegions().peerRegion();
        Instant snapshotTime = Instant.ofEpochMilli(content.newest().snapshot().timeMillis());
        String message = "backup %s holds the disks of %s as of %s; later writes are missing"
                        .formatted(backupId, peerRegion, snapshotTime)
                + (branch.listFormerBranches().contains(content)
                        ? ". It is from an earlier split, which was resolved, and has nothing of the present one"
                        : "")
                + (unkeptContents.size() > 1
                        ? ". Repeat the command with a new request ID to keep the branch of an earlier split too"
                        : "");
        String resultId = run.attempt().dryRun() ? null : backupId;
        run.finish(
                new CommandResult(Outcome.DONE, null, message, run.getEpoch(), null, resultId),
                entry -> new GroupCommand.KeepBranch(entry, backupId, peerRegion, entry.timeMillis(), true, true));
    }
}
