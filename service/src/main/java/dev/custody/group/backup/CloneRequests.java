package dev.custody.group.backup;

import static java.util.Objects.requireNonNull;

import dev.custody.group.io.DiskReader;
import dev.custody.group.io.GapGuard;
import dev.custody.group.primary.CrossGroupClient;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.CloneOrigin;
import dev.custody.model.Blocks;
import dev.custody.model.Extent;
import dev.custody.model.Names;
import dev.custody.runtime.flow.WaitReason;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands between disk requests and the disks of a clone that has gaps. A request inside a gap is answered by the origin.
 * Any other read is completed from the origin, so that it needs no space. The gaps that a write depends on are filled first.
 */
public final class CloneRequests implements GapGuard {
    /** The ordinary handling of a request, which calls one of the two callbacks. */
    public interface Handler {
        void handleRequest(GroupRequest<?> request, Consumer<GroupReply> respond, Runnable retryLater);
    }

    private final PrimaryContext context;
    private final CrossGroupClient crossGroupClient;
    private final CloneBlocks blocks;
    private final Handler handler;

    /** Whether the first queued write waits for a copy, or for the repair of the index that shows its gaps. */
    private boolean isPreparingWrite;

    /** Whether the last preparation of a write found no space for its copy. */
    private boolean lacksSpace;

    public CloneRequests(
            PrimaryContext context, CloneBlocks blocks, Handler handler, CrossGroupClient crossGroupClient) {
        this.context = context;
        this.crossGroupClient = crossGroupClient;
        this.blocks = blocks;
        this.handler = handler;
    }

    public void handleRequest(GroupRequest<?> request, Consumer<GroupReply> respond, Runnable retryLater) {
        if (context.getCommitted().getOrigin() == null) {
            handler.handleRequest(request, respond, retryLater);
            return;
        }
        switch (request) {
            case GroupRequest.Read read -> runUnderLease(() -> read(read, respond, retryLater));
            case GroupRequest.ListAllocation list
            when !list.isClaim() -> runUnderLease(() -> listAllocation(list, respond, retryLater));
            default -> handler.handleRequest(request, respond, retryLater);
        }
    }

    private void read(GroupRequest.Read request, Consumer<GroupReply> respond, Runnable retryLater) {
        int diskNumber = request.attachment().diskNumber();
        long endOffset = request.offset() + request.length();
        Extent gap = findGap(request.attachment(), request.offset(), request.length());
        if (gap == null) {
            handler.handleRequest(request, respond, retryLater);
            return;
        }
        CloneOrigin origin = getOrigin(request.attachment());
        Attachment originDisk = origin.attachDisk(diskNumber);
        if (request.offset() >= originDisk.sizeBytes()) {
            // The disk has grown, and the gap is the block in which the origin ends.
            handler.handleRequest(request, respond, retryLater);
        } else if (gap.equals(toRange(diskNumber, request.offset(), endOffset))
                && endOffset <= originDisk.sizeBytes()) {
            askOrigin(
                    origin, new GroupRequest.Read(originDisk, request.offset(), request.length()), respond, retryLater);
        } else {
            readAcrossGaps(request, respond, retryLater);
        }
    }

    /** The origin never changes, so it is read first, and the gaps are those at the moment of the local read. */
    private void readAcrossGaps(GroupRequest.Read request, Consumer<GroupReply> respond, Runnable retryLater) {
        CloneOrigin origin = getOrigin(request.attachment());
        Attachment originDisk = origin.attachDisk(request.attachment().diskNumber());
        int length = (int) Math.clamp(originDisk.sizeBytes() - request.offset(), 0, request.length());
        Consumer<byte[]> readLocally = original -> runUnderLease(() -> {
            List<Extent> gaps = listGaps(request);
            if (blocks.isCurrent(origin)) {
                handler.handleRequest(
                        request, reply -> respond.accept(copyGaps(request, gaps, original, reply)), retryLater);
            } else {
                retryLater.run();
            }
        });
        crossGroupClient.callUntilAnswered(
                origin.groupName(), new GroupRequest.Read(originDisk, request.offset(), length), reply -> {
                    if (reply.error() == null) {
                        readLocally.accept(reply.data());
                        return;
                    }
                    // The origin may have lost a block that is no gap.
                    byte[] original = new byte[length];
                    runUnderLease(() -> readEachGap(
                            origin,
                            request,
                            listGaps(request).iterator(),
                            original,
                            () -> readLocally.accept(original),
                            respond,
                            retryLater));
                });
    }

    /** Reads {@code gaps} into {@code original}, which starts at the request's offset. {@code respond} receives only an error. */
    private void readEachGap(
            CloneOrigin origin,
            GroupRequest.Read request,
            Iterator<Extent> gaps,
            byte[] original,
            Runnable onRead,
            Consumer<GroupReply> respond,
            Runnable retryLater) {
        if (!gaps.hasNext()) {
            onRead.run();
            return;
        }
        Extent gap = gaps.next();
        int start = toIndex(request, gap.startAddress(), original.length);
        int length = toIndex(request, gap.endAddress(), original.length) - start;
        Attachment originDisk = origin.attachDisk(request.attachment().diskNumber());
        askOrigin(
                origin,
                new GroupRequest.Read(originDisk, request.offset() + start, length),
                reply -> {
                    if (reply instanceof GroupReply.Data data && data.error() == null) {
                        System.arraycopy(data.data(), 0, original, start, length);
                        readEachGap(origin, request, gaps, original, onRead, respond, retryLater);
                    } else {
                        respond.accept(reply);
                    }
                },
                retryLater);
    }

    private List<Extent> listGaps(GroupRequest.Read request) {
        int diskNumber = request.attachment().diskNumber();
        long endAddress = Blocks.toEndAddress(diskNumber, request.offset() + request.length());
        List<Extent> gaps = new ArrayList<>();
        for (Extent gap = findGap(request.attachment(), request.offset(), request.length());
                gap != null;
                gap = blocks.findGap(diskNumber, gap.endAddress(), endAddress)) {
            gaps.add(gap);
        }
        return gaps;
    }

    private static GroupReply copyGaps(
            GroupRequest.Read request, List<Extent> gaps, byte[] original, GroupReply reply) {
        if (reply instanceof GroupReply.Data local && local.error() == null) {
            for (Extent gap : gaps) {
                int start = toIndex(request, gap.startAddress(), original.length);
                int end = toIndex(request, gap.endAddress(), original.length);
                System.arraycopy(original, start, local.data(), start, end - start);
            }
        }
        return reply;
    }

    /** Returns the index of {@code address} in the request's data, limited to {@code length}. */
    private static int toIndex(GroupRequest.Read request, long address, int length) {
        return Math.clamp(Blocks.toOffset(request.attachment().diskNumber(), address) - request.offset(), 0, length);
    }

    /** Answers for the prefix that is all gap, or has none. */
    private void listAllocation(
            GroupRequest.ListAllocation request, Consumer<GroupReply> respond, Runnable retryLater) {
        int diskNumber = request.attachment().diskNumber();
        Extent gap = findGap(request.attachment(), request.offset(), request.length());
        if (gap == null) {
            handler.handleRequest(request, respond, retryLater);
            return;
        }
        Attachment originDisk = getOrigin(request.attachment()).attachDisk(diskNumber);
        long gapOffset = Blocks.toOffset(diskNumber, gap.startAddress());
        if (request.offset() < gapOffset) {
            handler.handleRequest(
                    new GroupRequest.ListAllocation(
                            request.attachment(), request.offset(), gapOffset - request.offset()),
                    respond,
                    retryLater);
        } else if (request.offset() >= originDisk.sizeBytes()) {
            handler.handleRequest(
                    new GroupRequest.ListAllocation(
                            request.attachment(),
                            request.offset(),
                            Math.min(
                                    request.length(),
                                    Blocks.toOffset(diskNumber, gap.endAddress()) - request.offset())),
                    respond,
                    retryLater);
        } else {
            long endOffset = Math.min(Blocks.toOffset(diskNumber, gap.endAddress()), originDisk.sizeBytes());
            askOrigin(
                    getOrigin(request.attachment()),
                    new GroupRequest.ListAllocation(
                            originDisk, request.offset(), Math.min(request.length(), endOffset - request.offset())),
                    respond,
                    retryLater);
        }
    }

    @Override
    public @Nullable WaitReason prepareWrite(GroupRequest.Write request) {
        if (!hasOrigin(request.attachment()) || request.length() == 0) {
            return null;
        }
        if (!isPreparingWrite) {
            isPreparingWrite = true;
            blocks.runUntilReadable(() -> fillPartlyWrittenGap(request));
        }
        if (isPreparingWrite || blocks.hasUncommittedCopy(toRange(request))) {
            return WaitReason.CLONE_GAP;
        }
        return lacksSpace ? WaitReason.SPACE : null;
    }

    @Override
    public void claimUntilCommit(GroupRequest.Write request) {
        if (hasOrigin(request.attachment()) && request.length() > 0) {
            blocks.claimUntilCommit(toRange(request));
        }
    }

    private void fillPartlyWrittenGap(GroupRequest.Write request) {
        Extent gap = findPartlyWrittenGap(request);
        lacksSpace = gap != null && !context.getLog().requestSpace(Blocks.BLOCK_BYTES);
        if (gap == null || lacksSpace) {
            isPreparingWrite = false;
            return;
        }
        blocks.copyBlocks(
                getOrigin(request.attachment()),
                request.attachment().diskNumber(),
                gap.startAddress(),
                gap.endAddress(),
                computeCopyLimit(gap),
                _ -> {
                    isPreparingWrite = false;
                    context.getWriteQueue().scheduleRetry(WaitReason.CLONE_GAP);
                });
    }

    /** A restored group needs all its blocks in the end, so it copies ahead. */
    private long computeCopyLimit(Extent gap) {
        return Names.isDrillName(context.getGroupName()) ? gap.endAddress() : Blocks.END_ADDRESS;
    }

    /** An unaligned write keeps the rest of its first and last block. */
    private @Nullable Extent findPartlyWrittenGap(GroupRequest.Write request) {
        long endOffset = request.offset() + request.length();
        Extent gap =
                request.offset() % Blocks.BLOCK_BYTES == 0 ? null : findGap(request.attachment(), request.offset(), 1);
        return gap != null || endOffset % Blocks.BLOCK_BYTES == 0
                ? gap
                : findGap(request.attachment(), endOffset - 1, 1);
    }

    /** An invalid request has no gap, so that the ordinary code rejects it. */
    private @Nullable Extent findGap(Attachment attachment, long offset, long length) {
        if (!isValidLiveRange(attachment, offset, length)) {
            return null;
        }
        Extent range = toRange(attachment.diskNumber(), offset, offset + length);
        return blocks.findGap(attachment.diskNumber(), range.startAddress(), range.endAddress());
    }

    private boolean isValidLiveRange(Attachment attachment, long offset, long length) {
        return attachment.backupId() == null
                && length > 0
                && DiskReader.checkAccess(context.getCommitted(), attachment, offset, length) == null;
    }

    /** The origin forgets its backup only after the clone has stopped depending on it, so a resent request succeeds. */
    private <R extends GroupReply> void askOrigin(
            CloneOrigin origin, GroupRequest<R> request, Consumer<GroupReply> respond, Runnable retryLater) {
        crossGroupClient.callUntilAnswered(origin.groupName(), request, reply -> {
            if (reply.error() == null) {
                respond.accept(reply);
            } else {
                // Without the lease, a successor may have finished the copy and released the backup.
                context.getLog().runUnderLease(() -> {
                    if (blocks.isCurrent(origin)) {
                        respond.accept(reply);
                    } else {
                        retryLater.run();
                    }
                });
            }
        });
    }

    private void runUnderLease(Runnable task) {
        context.getLog().runUnderLease(() -> blocks.runUntilReadable(task));
    }

    private boolean hasOrigin(Attachment attachment) {
        return context.getCommitted().findOrigin(attachment.diskNumber()) != null;
    }

    private CloneOrigin getOrigin(Attachment attachment) {
        return requireNonNull(
                context.getCommitted().findOrigin(attachment.diskNumber()), "a gap exists only in a clone");
    }

    private static Extent toRange(GroupRequest.Write request) {
        return toRange(request.attachment().diskNumber(), request.offset(), request.offset() + request.length());
    }

    private static Extent toRange(int diskNumber, long offset, long endOffset) {
        return new Extent(Blocks.toAddress(diskNumber, offset), Blocks.toEndAddress(diskNumber, endOffset), false);
    }
}
