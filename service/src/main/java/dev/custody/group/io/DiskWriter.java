package dev.custody.group.io;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.group.peer.LagControl;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupReply.WriterOpened;
import dev.custody.group.rpc.GroupReply.Written;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.WriterState;
import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.storage.CorruptDataException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Logs each write of a disk's current session exactly once, in the session's order. */
public final class DiskWriter {
    private static final Written SUCCESS = new Written(null);

    /** A checkpoint or a rewrite takes space before it frees more, so a shortage is often over within this time. */
    private static final long SPACE_TIMEOUT_MILLIS = 5_000;

    private final PrimaryContext context;
    private final LagControl lag;
    private final PartialBlockPrefetcher prefetcher;

    /** The writes proposed and not yet applied, oldest first. */
    private final Deque<BlockBatch> uncommittedWrites = new ArrayDeque<>();

    /** When a write first found no space; null once a later one has found enough. */
    private @Nullable Long shortageStartMillis;

    public DiskWriter(PrimaryContext context, LagControl lag) {
        this.context = context;
        this.lag = lag;
        this.prefetcher = new PartialBlockPrefetcher(context);
    }

    public void openWriter(GroupRequest.OpenWriter request, Consumer<GroupReply> respond) {
        int diskNumber = request.attachment().diskNumber();
        DiskError error = checkWritable(request.attachment(), 0, 0);
        GroupState state = context.getProposed();
        if (error == null && state.getWriter(diskNumber).isStale(request.attachment(), request.gatewayId())) {
            error = DiskError.STALE_ATTACHMENT;
        }
        if (error == null && state.getWriter(diskNumber).sessionId() == request.expectedSessionId()) {
            context.propose(new GroupCommand.ReplaceWriter(diskNumber, request.sessionId(), request.gatewayId()));
        }
        WriterState writer = state.getWriter(diskNumber);
        var reply = new WriterOpened(error, writer.sessionId(), state.getLogIndex(), writer.fenceIndex());
        context.publish(() -> respond.accept(reply));
    }

    /** Calls {@code retryLater} instead of responding if an earlier write of the session is missing, or space may be freed soon. */
    public void write(GroupRequest.Write request, Consumer<GroupReply> respond, Runnable retryLater) {
        // Zeroes cross the link as a range, and a smaller write as a whole block.
        long mirroredBytes = request.data() == null ? 0 : Math.max(BLOCK_BYTES, request.length());
        Runnable admitWrite = () -> context.runWhenAdmitted(() -> writeAdmitted(request, respond, retryLater));
        // The throttle comes first, because it can delay a write until its prefetched blocks have been evicted again.
        lag.runWhenAllowed(mirroredBytes, () -> prefetcher.runWhenCached(request, admitWrite));
    }

    private void writeAdmitted(GroupRequest.Write request, Consumer<GroupReply> respond, Runnable retryLater) {
        WriterState writer =
                context.getProposed().getWriter(request.attachment().diskNumber());
        boolean isCurrentSession = writer.sessionId() == request.sessionId();
        boolean isDuplicate = isCurrentSession && request.sequence() <= writer.sequence();
        DiskError error = isDuplicate ? null : checkWrite(request, writer);
        if (error == null && request.sequence() > writer.sequence() + 1) {
            retryLater.run();
            return;
        }
        if (error == null && !isDuplicate) {
            error = proposeWrite(request);
        }
        if (error == DiskError.NO_SPACE && isShortageRecent()) {
            retryLater.run();
        } else if (error == null) {
            context.getLog().runAfterCommit(() -> lag.acknowledgeWrite(() -> respond.accept(SUCCESS)));
        } else {
            Written failure = new Written(error);
            context.publish(() -> respond.accept(failure));
        }
    }

    public void handleWriteCommit() {
        context.getAdmission()
                .removeUncommittedBytes(uncommittedWrites.removeFirst().getBytes().length);
    }

    private boolean isShortageRecent() {
        long nowMillis = context.getLoop().getMonotonicMillis();
        if (shortageStartMillis == null) {
            shortageStartMillis = nowMillis;
        }
        return nowMillis - shortageStartMillis < SPACE_TIMEOUT_MILLIS;
    }

    private @Nullable DiskError checkWritable(Attachment attachment, long offset, long length) {
        if (attachment.backupId() != null) {
            return DiskError.READ_ONLY;
        }
        GroupState state = context.getProposed();
        DiskError error = DiskReader.checkAccess(state, attachment, offset, length);
        boolean isFenced = attachment.recoveryTerm() != context.getRecoveryTerm()
                || state.getOwners().isFenced(attachment);
        return error == null && isFenced ? DiskError.WRITER_FENCED : error;
    }

    private @Nullable DiskError checkWrite(GroupRequest.Write request, WriterState writer) {
        if (request.data() != null && request.data().length != request.length()) {
            return DiskError.OUT_OF_RANGE;
        }
        DiskError error = checkWritable(request.attachment(), request.offset(), request.length());
        if (error != null) {
            return error;
        }
        if (writer.sessionId() != request.sessionId()) {
            return DiskError.WRITER_FENCED;
        }
        return writer.isStale(request.attachment(), writer.gatewayId()) ? DiskError.STALE_ATTACHMENT : null;
    }

    private @Nullable DiskError proposeWrite(GroupRequest.Write request) {
        if (request.data() != null) {
            if (!context.getLog().requestSpace(request.length())) {
                return DiskError.NO_SPACE;
            }
            shortageStartMillis = null;
        }
        int diskNumber = request.attachment().diskNumber();
        BlockBatch blocks;
        try {
            blocks = WriteEncoder.encodeWrite(
                    diskNumber,
                    request.offset(),
                    request.length(),
                    request.data(),
                    offset -> readLatestBlock(diskNumber, offset));
        } catch (CorruptDataException exception) {
            context.reportCorruption(exception);
            return DiskError.CORRUPT_DATA;
        }
        uncommittedWrites.addLast(blocks);
        context.getAdmission().addUncommittedBytes(blocks.getBytes().length);
        context.propose(
                new GroupCommand.WriteBlocks(
                        diskNumber, request.sequence(), context.getLoop().getWallClockMillis()),
                blocks);
        return null;
    }

    /**
     * Reads a block as the next entry will find it. The attachment is valid in the proposed state and was granted from
     * the committed one, so no entry between them replaces the head's content other than by a write.
     */
    private byte[] readLatestBlock(int diskNumber, long offset) {
        long headLayerId = context.getCommitted().getChain().getHeadLayerId();
        byte[] block = DiskReader.readBytes(context.getLayers(), headLayerId, diskNumber, offset, BLOCK_BYTES);
        for (BlockBatch write : uncommittedWrites) {
            write.copyTo(Blocks.toAddress(diskNumber, offset), 0, block);
        }
        return block;
    }
}
