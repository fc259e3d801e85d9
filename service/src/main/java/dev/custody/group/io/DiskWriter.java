package dev.custody.group.io;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static java.util.Objects.requireNonNull;

import dev.custody.group.peer.LagControl;
import dev.custody.group.primary.PointSpace;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupReply.WriterOpened;
import dev.custody.group.rpc.GroupReply.Written;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.Handover;
import dev.custody.group.state.WriterState;
import dev.custody.mirror.Layout;
import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.Extent;
import dev.custody.runtime.flow.WaitReason;
import dev.custody.storage.CorruptDataException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Logs each write of a disk's current session exactly once, in the session's order. */
public final class DiskWriter {
    private static final Written SUCCESS = new Written(null);

    /** A checkpoint or a rewrite takes space before it frees more, so a shortage is often over within this time. */
    private static final long SPACE_TIMEOUT_MILLIS = 5_000;

    private final PrimaryContext context;
    private final LagControl lag;
    private final GapGuard gaps;
    private final RateLimiter rateLimiter;
    private final WriteCredits credits;
    private final UncommittedWrites uncommittedWrites;
    private final WriteCombiner combiner;
    private final ClientFence clientFence;

    /** When a write first found no space; null once a later one has found enough. */
    private @Nullable Long shortageStartMillis;

    /** When a write last found no space. A waiting write repeats that check, so a long gap means a new shortage. */
    private long lastShortageMillis;

    public DiskWriter(
            PrimaryContext context,
            LagControl lag,
            GapGuard gaps,
            RateLimiter rateLimiter,
            WriteCredits credits,
            UncommittedWrites uncommittedWrites) {
        this.context = context;
        this.lag = lag;
        this.gaps = gaps;
        this.rateLimiter = rateLimiter;
        this.credits = credits;
        this.uncommittedWrites = uncommittedWrites;
        combiner = new WriteCombiner(context, lag, rateLimiter);
        clientFence = new ClientFence(context);
    }

    public void openWriter(GroupRequest.OpenWriter request, Consumer<GroupReply> respond) {
        int diskNumber = request.attachment().diskNumber();
        GroupState state = context.getProposed();
        DiskError error = completeHandover(request.attachment());
        if (error == null) {
            error = checkWritable(request.attachment(), 0, 0);
        }
        if (error == null && state.isStale(request.attachment(), request.gatewayId())) {
            error = DiskError.STALE_ATTACHMENT;
        }
        // A gateway must be able to fence its own session, so that a refused write cannot take effect after a clear.
        if (error == null && !request.replacesFailedSession() && clientFence.refusesWrites(request.attachment())) {
            error = DiskError.STALE_CLIENTS;
        }
        if (error == null && state.getWriter(diskNumber).sessionId() == request.expectedSessionId()) {
            context.propose(new GroupCommand.ReplaceWriter(diskNumber, request.sessionId(), request.gatewayId(), true));
        }
        WriterState writer = state.getWriter(diskNumber);
        var reply = new WriterOpened(error, writer.sessionId(), state.getLogIndex(), writer.fenceIndex());
        context.publish(() -> respond.accept(reply));
    }

    /** Calls {@code retryLater} instead of responding if an earlier write of the session is missing, or its grant has ended. */
    public void write(GroupRequest.Write request, Consumer<GroupReply> respond, Runnable retryLater) {
        WriteCredits.Grant grant = credits.takeGrant(request);
        if (answerIfInvalidOrDuplicate(request, respond)) {
            if (grant != null) {
                grant.endGrant();
            }
            return;
        }
        if (grant == null && request.countDataBytes() > GroupRequest.Write.STANDING_CREDIT_BYTES) {
            retryLater.run();
            return;
        }
        // Started on arrival, so that the reads of all queued writes run concurrently.
        PartialBlockPrefetch prefetch = PartialBlockPrefetch.startIfUnaligned(context, request);
        combiner.addWrite(new QueuedWrite(
                new QueuedWrite.Call(request.retainBlocks(), prefetch, respond, retryLater), grant, this::tryWrite));
    }

    /** A write that would be refused needs no admission. */
    public void awaitAdmission(GroupRequest.AwaitAdmission request, Consumer<GroupReply> respond, Runnable retryLater) {
        if (!request.isWrite()) {
            respond.accept(new GroupReply.Acknowledged());
            return;
        }
        context.getWriteQueue().submitWrite(() -> {
            boolean isWritable = checkWritable(request.attachment(), 0, 0) == null;
            if (isWritable && !lag.requestWrite()) {
                return WaitReason.RPO_PACING;
            }
            if (isWritable && lag.isHoldImminent()) {
                retryLater.run();
            } else {
                context.publish(() -> respond.accept(new GroupReply.Acknowledged()));
            }
            return null;
        });
    }

    /** Validates the request again, because custody and the session can change while it waits. */
    private @Nullable WaitReason tryWrite(QueuedWrite queued) {
        GroupRequest.Write request = queued.getRequest();
        Consumer<GroupReply> respond = queued.getCall().respond();
        if (answerIfInvalidOrDuplicate(request, respond)) {
            return null;
        }
        if (request.sequence() > getWriter(request).sequence() + 1) {
            queued.getCall().retryLater().run();
            return null;
        }
        WaitReason reason = findWaitReason(request, queued.getCall().prefetch());
        if (reason != null && reason != WaitReason.SPACE) {
            return reason;
        }
        DiskError error = reason == null ? proposeWrites(queued) : DiskError.NO_SPACE;
        if (error == DiskError.NO_SPACE && isWithinSpaceTimeout()) {
            return WaitReason.SPACE;
        }
        if (error != null) {
            sendReply(error, respond);
        }
        return null;
    }

    private @Nullable WaitReason findWaitReason(GroupRequest.Write request, @Nullable PartialBlockPrefetch prefetch) {
        if (!lag.requestWrite()) {
            return WaitReason.RPO_PACING;
        }
        if (rateLimiter.isExhausted()) {
            return WaitReason.GROUP_LIMITS;
        }
        WaitReason gapReason = gaps.prepareWrite(request);
        if (gapReason != null) {
            return gapReason;
        }
        if (prefetch != null && uncommittedWrites.hasEvictedWrite()) {
            return WaitReason.UNCOMMITTED_BYTES;
        }
        if (prefetch != null && !prefetch.ensureRead(uncommittedWrites)) {
            return WaitReason.PARTIAL_BLOCK_READ;
        }
        return context.getLogLimits().findWaitReason();
    }

    private boolean answerIfInvalidOrDuplicate(GroupRequest.Write request, Consumer<GroupReply> respond) {
        WriterState writer = getWriter(request);
        boolean isDuplicate = writer.sessionId() == request.sessionId() && request.sequence() <= writer.sequence();
        DiskError error = isDuplicate ? null : checkWrite(request, writer);
        if (error == null && !isDuplicate) {
            return false;
        }
        sendReply(error, respond);
        return true;
    }

    private void sendReply(@Nullable DiskError error, Consumer<GroupReply> respond) {
        if (error == null) {
            context.getLog()
                    .runAfterCommit(() -> lag.acknowledgeWrite(
                            leaseError -> respond.accept(leaseError == null ? SUCCESS : new Written(leaseError))));
        } else {
            Written failure = new Written(error);
            context.publish(() -> respond.accept(failure));
        }
    }

    private WriterState getWriter(GroupRequest.Write request) {
        return context.getProposed().getWriter(request.attachment().diskNumber());
    }

    private boolean isWithinSpaceTimeout() {
        long nowMillis = context.getLoop().getMonotonicMillis();
        if (shortageStartMillis == null || nowMillis - lastShortageMillis > SPACE_TIMEOUT_MILLIS) {
            shortageStartMillis = nowMillis;
        }
        lastShortageMillis = nowMillis;
        return nowMillis - shortageStartMillis < SPACE_TIMEOUT_MILLIS;
    }

    /** The first write of a handover's target fences the source, unless that write is refused. */
    private @Nullable DiskError completeHandover(Attachment attachment) {
        GroupState state = context.getProposed();
        Handover handover = state.getHandovers().findPendingHandover(attachment.diskNumber());
        if (handover == null || !handover.hasTarget(attachment.diskNumber(), attachment.handoverConnectionId())) {
            return null;
        }
        if (attachment.recoveryTerm() != context.getRecoveryTerm()) {
            return DiskError.WRITER_FENCED;
        }
        if (clientFence.refusesWrites(attachment)) {
            return DiskError.STALE_CLIENTS;
        }
        context.propose(new GroupCommand.CompleteHandover(handover.serverName()));
        return null;
    }

    /**
     * The client of a handover's target may have left it for this connection, so that the target's write would be a late one.
     * A connection with another instance number belongs to another client, as does that of a managed server's source.
     */
    private void cancelOlderHandover(Attachment attachment) {
        Handover handover = context.getProposed().getHandovers().findPendingHandover(attachment.diskNumber());
        Handover.Target target = handover == null ? null : handover.targets().get(attachment.diskNumber());
        if (handover != null
                && handover.instances() == null
                && target != null
                && attachment.logIndex() >= target.logIndex()
                && (handover.guard() == null || !target.isOtherInstance(attachment))) {
            context.propose(new GroupCommand.CancelHandover(
                    handover.serverName(), "a connection that is newer than the target's has written"));
        }
    }

    private @Nullable DiskError checkWritable(Attachment attachment, long offset, long length) {
        if (attachment.backupId() != null) {
            return DiskError.READ_ONLY;
        }
        GroupState state = context.getProposed();
        // This error, unlike NOT_ACTIVE, spares the gateway's connections to a later disk of the same name.
        if (state.getRemovedDisks().isFenced(attachment)) {
            return DiskError.NOT_OWNER;
        }
        DiskError error = DiskReader.checkAccess(state, attachment, offset, length);
        if (error != null) {
            return error;
        }
        if (attachment.recoveryTerm() != context.getRecoveryTerm()) {
            return DiskError.WRITER_FENCED;
        }
        return state.getOwners().isFenced(attachment) ? DiskError.NOT_OWNER : null;
    }

    private @Nullable DiskError checkWrite(GroupRequest.Write request, WriterState writer) {
        if (!request.hasValidLength()) {
            return DiskError.OUT_OF_RANGE;
        }
        DiskError error = checkWritable(request.attachment(), request.offset(), request.length());
        if (error != null) {
            return error;
        }
        if (writer.sessionId() != request.sessionId()) {
            return DiskError.WRITER_FENCED;
        }
        if (clientFence.refusesWrites(request.attachment())) {
            return DiskError.STALE_CLIENTS;
        }
        if (context.getProposed().isStale(request.attachment(), writer.gatewayId())) {
            return DiskError.STALE_ATTACHMENT;
        }
        return HandoverTargets.fenceSourceIfRead(context, request) ? DiskError.NOT_OWNER : null;
    }

    /** Logs and answers {@code first} and the writes that share its entry, or returns why {@code first} is refused. */
    private @Nullable DiskError proposeWrites(QueuedWrite first) {
        GroupRequest.Write request = first.getRequest();
        if (!request.isZeroing()) {
            if (!context.getLog().requestSpace(request.length()) || new PointSpace(context).refusesGrowth()) {
                return DiskError.NO_SPACE;
            }
            shortageStartMillis = null;
        }
        List<QueuedWrite> writes = combiner.collectWrites(first, next -> canCombine(request, next));
        BlockBatch blocks;
        try {
            blocks = encodeWrites(writes);
        } catch (CorruptDataException exception) {
            return context.reportCorruption(exception);
        }
        if (request.isZeroing() && !requestSpaceForPartialBlocks(blocks)) {
            return DiskError.NO_SPACE;
        }
        cancelOlderHandover(request.attachment());
        uncommittedWrites.addEntry(blocks, writes);
        for (QueuedWrite write : writes) {
            int dataBytes = write.getRequest().countDataBytes();
            rateLimiter.chargeRequest(dataBytes);
            // Zeroes cross the link as a range, and a smaller write as a whole block.
            lag.chargeWrite(request.isZeroing() ? 0 : Math.max(BLOCK_BYTES, dataBytes));
        }
        clientFence.recordWriter(request.attachment());
        context.propose(
                new GroupCommand.WriteBlocks(
                        request.attachment().diskNumber(),
                        writes.getLast().getRequest().sequence(),
                        context.getLoop().getWallClockMillis()),
                blocks);
        gaps.claimUntilCommit(request);
        for (QueuedWrite write : writes) {
            sendReply(null, write.getCall().respond());
            write.endWait();
        }
        return null;
    }

    /** The check of another client's write may depend on the entry that {@code first} is about to log, and a fence must follow that entry. */
    private boolean canCombine(GroupRequest.Write first, GroupRequest.Write next) {
        return Objects.equals(first.attachment().client(), next.attachment().client())
                && HandoverTargets.findHandoverWithRead(context, next) == null
                && checkWrite(next, getWriter(next)) == null;
    }

    private BlockBatch encodeWrites(List<QueuedWrite> writes) {
        GroupRequest.Write first = writes.getFirst().getRequest();
        int diskNumber = first.attachment().diskNumber();
        if (first.blocks() != null && !WriteEncoder.mayHaveZeroBlock(first.blocks())) {
            return first.blocks().retainAt(Blocks.toAddress(diskNumber, first.offset()));
        }
        List<QueuedWrite> sortedWrites = new ArrayList<>(writes);
        sortedWrites.sort(Comparator.comparingLong(write -> write.getRequest().offset()));
        var encoder = new WriteEncoder(diskNumber);
        for (QueuedWrite write : sortedWrites) {
            GroupRequest.Write request = write.getRequest();
            encoder.addWrite(
                    request.offset(),
                    request.length(),
                    request.readData(),
                    offset -> isBlockReplaced(request, offset)
                            ? new byte[BLOCK_BYTES]
                            : requireNonNull(write.getCall().prefetch())
                                    .getBlock(Blocks.toAddress(diskNumber, offset)));
        }
        return encoder.buildBatch(context.getLoop()::allocateBuffer);
    }

    /** Zeroing stores the blocks that it covers in part as data. If it covers more whole ones, those may use the reserve. */
    private boolean requestSpaceForPartialBlocks(BlockBatch blocks) {
        long dataBytes = (long) blocks.getDataBlockCount() * BLOCK_BYTES;
        if (dataBytes == 0) {
            return true;
        }
        long zeroBlockCount = blocks.listExtents().stream()
                .filter(Extent::zero)
                .mapToLong(Extent::countBlocks)
                .sum();
        return context.getLog().requestSpace(dataBytes)
                || (zeroBlockCount > blocks.getDataBlockCount()
                        && context.getLog().getMinExtendedBytes() >= dataBytes);
    }

    /** Returns whether the write covers all that the disk has of its partial last block, which may be lost. */
    private boolean isBlockReplaced(GroupRequest.Write request, long blockOffset) {
        // The attachment's size is outdated once the disk has grown.
        Layout layout = requireNonNull(context.getProposed().getChain().getLayout(), "a writable group has a spec");
        return request.offset() <= blockOffset
                && request.offset() + request.length()
                        == layout.getDiskBytes(request.attachment().diskNumber());
    }
}
