package dev.custody.group.delta;

import static java.util.Objects.requireNonNull;

import dev.custody.group.primary.BackupLosses;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.state.BackupCopies;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.Delta;
import dev.custody.mirror.Layout;
import dev.custody.mirror.MirrorMessage.CopyAnswer;
import dev.custody.mirror.MirrorMessage.CopyOffer;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.model.LostRange;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Stages the copy of a backup from the peer region. It becomes a backup here when its last chunk commits. */
public final class BackupCopyReceiver implements ChunkReceiver.Target {
    /** The sender may have deleted the backup. One that continues after a longer cut starts again. */
    private static final Duration IDLE_TIMEOUT = Duration.ofDays(1);

    private final PrimaryContext context;
    private final TransferScheduler transfers;
    private final ChunkReceiver chunks;

    public BackupCopyReceiver(PrimaryContext context, TransferScheduler transfers) {
        this.context = context;
        this.transfers = transfers;
        this.chunks = new ChunkReceiver(context, this, transfers);
    }

    public void handleOffer(String peerNode, CopyOffer offer) {
        GroupState state = context.getProposed();
        Retained base = state.getChain().findSnapshot(offer.baseSnapshotId());
        CopyAnswer.State answer = CopyAnswer.State.STAGING;
        StoredBackup stored = state.findBackup(offer.label().id());
        if (stored != null) {
            answer = CopyAnswer.State.COMPLETE;
        } else if (context.getLog().getAvailableBytes() <= 0) {
            answer = CopyAnswer.State.NO_SPACE;
        } else if (findIncoming(offer.copyId()) == null) {
            if (base == null) {
                answer = CopyAnswer.State.UNKNOWN_BASE;
            } else if (new StateLimits(context).checkIncomingCopy(offer.layout().spec()) != null) {
                answer = CopyAnswer.State.LIMIT_EXCEEDED;
            } else {
                context.propose(new GroupCommand.BeginIncomingCopy(
                        offer.copyId(),
                        base.layerId(),
                        offer.label(),
                        offer.layout(),
                        context.getLoop().getWallClockMillis()));
            }
        }
        BackupCopies.Incoming incoming = findIncoming(offer.copyId());
        var message = new CopyAnswer(
                context.getGroupId(),
                offer.copyId(),
                answer,
                incoming == null ? 0 : incoming.endAddress(),
                stored == null ? List.of() : stored.label().lostRanges());
        context.publish(() -> transfers.getLink().send(peerNode, message));
    }

    public void handleChunk(String peerNode, DeltaChunk chunk) {
        chunks.handleChunk(peerNode, chunk);
    }

    public void stop() {
        chunks.stop();
    }

    public void advance(long nowMillis) {
        chunks.advance(nowMillis);
        BackupCopies.Incoming incoming = context.getProposed().getCopies().getIncoming();
        if (incoming != null
                && context.getLoop().getWallClockMillis() - incoming.timeMillis() > IDLE_TIMEOUT.toMillis()) {
            context.propose(new GroupCommand.DiscardIncomingCopy());
        }
    }

    @Override
    public boolean isAcceptable(Delta delta) {
        return findIncoming(delta.targetId()) != null && context.getLog().requestSpace(1);
    }

    @Override
    public long getStagedAddress(Delta delta) {
        return requireNonNull(findIncoming(delta.targetId())).endAddress();
    }

    @Override
    public GroupCommand createCommand(DeltaChunk chunk) {
        Layout layout =
                requireNonNull(findIncoming(chunk.delta().targetId())).backup().layout();
        List<LostRange> lostRanges =
                BackupLosses.listLostRanges(layout, chunk.payload().blocks());
        return new GroupCommand.StageCopyChunk(
                chunk.endAddress(), context.getLoop().getWallClockMillis(), lostRanges.isEmpty() ? null : lostRanges);
    }

    /** A chunk does not name its backup, so the sender is asked to repeat its offer, which does. */
    @Override
    public void sendState(String peerNode, Delta delta) {
        transfers
                .getLink()
                .send(
                        peerNode,
                        new CopyAnswer(
                                context.getGroupId(), delta.targetId(), CopyAnswer.State.NOT_STAGING, 0, List.of()));
    }

    private BackupCopies.@Nullable Incoming findIncoming(UUID copyId) {
        BackupCopies.Incoming incoming = context.getProposed().getCopies().getIncoming();
        return incoming != null && incoming.copyId().equals(copyId) ? incoming : null;
    }
}
