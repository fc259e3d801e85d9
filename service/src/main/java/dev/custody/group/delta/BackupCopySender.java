package dev.custody.group.delta;

import static java.util.Objects.requireNonNull;

import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.BackupCopies;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.Delta;
import dev.custody.mirror.MirrorMessage.ChunkFeedback;
import dev.custody.mirror.MirrorMessage.CopyAnswer;
import dev.custody.mirror.MirrorMessage.CopyOffer;
import dev.custody.mirror.PeerChannel;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.mirror.link.Precedence;
import dev.custody.model.CommandResult;
import dev.custody.model.LostRange;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Copies backups to the peer region, one at a time, as background traffic. A new primary continues from the log. */
public final class BackupCopySender {
    private static final long OFFER_INTERVAL_MILLIS = 1_000;

    private final PrimaryContext context;
    private final TransferScheduler transfers;
    private final PeerChannel channel;
    private @Nullable DeltaTransfer transfer;
    private long nextOfferMillis = Long.MIN_VALUE;

    public BackupCopySender(PrimaryContext context, PeerChannel channel, TransferScheduler transfers) {
        this.context = context;
        this.transfers = transfers;
        this.channel = channel;
    }

    public void copyBackup(AttemptRun run, String backupId) {
        if (!run.refuseIfPresent(new ChangeRules(context).checkBackupCopy(channel.findReachablePeer() != null), null)) {
            long epoch = context.getProposed().getCustody().current().epoch();
            String message = "copying backup %s to %s"
                    .formatted(backupId, context.getRegions().peerRegion());
            run.finish(
                    run.attempt().dryRun()
                            ? CommandResults.createDone(message, epoch)
                            : CommandResults.createRunning(message, epoch),
                    entry -> new GroupCommand.BeginOutgoingCopy(entry, createCopy(entry.requestId(), backupId)));
        }
    }

    /** Ends the copies of a backup that is about to be deleted. */
    public void cancelCopies(String backupId) {
        for (BackupCopies.Outgoing copy : context.getProposed().getCopies().listOutgoing()) {
            if (copy.backupId().equals(backupId)) {
                finishCopy(
                        copy,
                        Outcome.FAILED,
                        null,
                        "backup %s was deleted before its copy was complete".formatted(backupId));
            }
        }
    }

    public void advance(long nowMillis) {
        BackupCopies.Outgoing copy = findCurrentCopy();
        String peerNode = channel.findReachablePeer();
        if (copy == null
                || peerNode == null
                || (transfer != null && !transfer.getPlan().peerNode().equals(peerNode))) {
            closeTransfer();
        } else if (transfer != null) {
            if (transfer.probeIfStalled(nowMillis)) {
                channel.verifyContact();
            }
        } else if (nowMillis >= nextOfferMillis) {
            sendOffer(peerNode, copy);
        }
    }

    public void handleAnswer(String peerNode, CopyAnswer answer) {
        BackupCopies.Outgoing copy = findCurrentCopy();
        if (copy == null || !copy.copyId().equals(answer.copyId())) {
            return;
        }
        String peerRegion = context.getRegions().peerRegion();
        switch (answer.state()) {
            case STAGING -> startTransfer(peerNode, copy, answer.stagedAddress());
            case COMPLETE -> completeCopy(copy, answer.lostRanges());
            case NO_SPACE ->
                finishCopy(
                        copy,
                        Outcome.FAILED,
                        null,
                        "%s has no space for backup %s. Next: free space there, and repeat the command with a new request ID"
                                .formatted(peerRegion, copy.backupId()));
            case LIMIT_EXCEEDED ->
                finishCopy(
                        copy,
                        Outcome.REFUSED,
                        RefusalReason.LIMIT_EXCEEDED,
                        "%s has reached a limit on backups or their specs, and cannot store backup %s. Next: delete backups there, and repeat this command"
                                .formatted(peerRegion, copy.backupId()));
            case UNKNOWN_BASE -> changeBase(copy);
            case NOT_STAGING -> {
                if (transfer != null) {
                    closeTransfer();
                    sendOffer(peerNode, copy);
                }
            }
        }
    }

    public void handleFeedback(ChunkFeedback feedback) {
        if (transfer != null) {
            transfer.handleFeedback(feedback);
        }
    }

    public void closeTransfer() {
        if (transfer != null) {
            transfer.close();
            transfer = null;
        }
    }

    /** The label waits for its {@code differingBytes}, which the peer could not compute without the fork. */
    private void sendOffer(String peerNode, BackupCopies.Outgoing copy) {
        StoredBackup backup = getBackup(copy);
        if (backup.label().differingBytes() != null) {
            nextOfferMillis = context.getLoop().getMonotonicMillis() + OFFER_INTERVAL_MILLIS;
            transfers
                    .getLink()
                    .send(
                            peerNode,
                            new CopyOffer(
                                    context.getGroupId(),
                                    copy.copyId(),
                                    copy.baseSnapshotId(),
                                    backup.label(),
                                    backup.layout()));
        }
    }

    private void startTransfer(String peerNode, BackupCopies.Outgoing copy, long startAddress) {
        if (transfer == null) {
            var plan = new DeltaTransfer.Plan(
                    context.getGroupId(),
                    Delta.identifyBackupCopy(copy.baseSnapshotId(), copy.copyId()),
                    copy.baseLayerId(),
                    getBackup(copy).layerId(),
                    new Snapshot(copy.copyId(), copy.baseSnapshotId(), 0, 0, null),
                    peerNode);
            transfer = transfers.startTransfer(
                    plan, startAddress, Precedence.BACKGROUND, context.getLayersForStoredCopy(), damage -> {
                        context.reportCorruption(damage);
                        return context.isRepairExpected();
                    });
        }
    }

    /** Mirroring has moved the peer past the base. The next offer follows the commit, before it moves again. */
    private void changeBase(BackupCopies.Outgoing copy) {
        BackupCopies.Outgoing rebased = createCopy(copy.requestId(), copy.backupId());
        if (!rebased.baseSnapshotId().equals(copy.baseSnapshotId())) {
            closeTransfer();
            nextOfferMillis = Long.MIN_VALUE;
            context.propose(new GroupCommand.RebaseOutgoingCopy(rebased));
        }
    }

    private void completeCopy(BackupCopies.Outgoing copy, List<LostRange> lostRanges) {
        String message = "backup %s is stored in %s too"
                .formatted(copy.backupId(), context.getRegions().peerRegion());
        if (lostRanges.isEmpty()) {
            finishCopy(copy, Outcome.DONE, null, message);
        } else {
            finishCopy(
                    copy,
                    Outcome.FAILED,
                    RefusalReason.BLOCKS_LOST,
                    "%s, except for the lost %s. Next: custody backup verify %s"
                            .formatted(message, LostRange.abbreviateRanges(lostRanges), copy.backupId()));
        }
    }

    private void finishCopy(
            BackupCopies.Outgoing copy, Outcome outcome, @Nullable RefusalReason reason, String message) {
        closeTransfer();
        nextOfferMillis = Long.MIN_VALUE;
        GroupState state = context.getProposed();
        var result = new CommandResult(
                outcome, reason, message, state.getCustody().current().epoch(), null, null);
        context.propose(new GroupCommand.EndOutgoingCopy(
                requireNonNull(state.getRequests().findEntry(copy.requestId()))
                        .withResult(result, context.getLoop().getWallClockMillis())));
    }

    private BackupCopies.Outgoing createCopy(String requestId, String backupId) {
        GroupState state = context.getProposed();
        Retained base = Objects.requireNonNullElse(
                state.findLikelyFork(), state.getChain().getOldest());
        return new BackupCopies.Outgoing(
                requestId, backupId, context.generateId(), base.snapshot().id(), base.layerId());
    }

    /** Returns the first copy, unless an uncommitted entry changes it. Its layers are then retained. */
    private BackupCopies.@Nullable Outgoing findCurrentCopy() {
        List<BackupCopies.Outgoing> committed =
                context.getCommitted().getCopies().listOutgoing();
        return !committed.isEmpty()
                        && context.getProposed().getCopies().listOutgoing().contains(committed.getFirst())
                ? committed.getFirst()
                : null;
    }

    private StoredBackup getBackup(BackupCopies.Outgoing copy) {
        return requireNonNull(context.getCommitted().findBackup(copy.backupId()));
    }
}
