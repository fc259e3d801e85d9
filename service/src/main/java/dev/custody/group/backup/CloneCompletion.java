package dev.custody.group.backup;

import dev.custody.group.io.DiskReader;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.CrossGroupClient;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.CloneOrigin;
import dev.custody.group.state.GroupCommand;
import dev.custody.model.Blocks;
import dev.custody.model.Names;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Makes a restored group independent: copies the rest of its origin in the background, then releases the backup. */
public final class CloneCompletion {
    /** The copies that run at once while the origin has no holes, so that the position of each is known in advance. */
    private static final int DENSE_COPY_COUNT = 16;

    private final PrimaryContext context;
    private final CrossGroupClient crossGroupClient;
    private final CloneBlocks blocks;
    private final DiskCopyPacer pacer;
    private boolean isCopying;
    private boolean isReleasing;
    private boolean isDense;

    public CloneCompletion(
            PrimaryContext context, CloneBlocks blocks, GroupMirror mirror, CrossGroupClient crossGroupClient) {
        this.context = context;
        this.crossGroupClient = crossGroupClient;
        this.blocks = blocks;
        this.pacer = new DiskCopyPacer(context, mirror);
    }

    public void advance() {
        CloneOrigin origin = context.getCommitted().getOrigin();
        if (origin != null && !isCopying && blocks.isCurrent(origin) && !Names.isDrillName(context.getGroupName())) {
            isCopying = true;
            copyNextBlocks(origin);
        } else if (origin == null) {
            pacer.resetWindow();
        }
        List<CloneOrigin> formerOrigins = context.getCommitted().listFormerOrigins();
        if (!formerOrigins.isEmpty() && !isReleasing) {
            isReleasing = true;
            releaseBackup(formerOrigins.getFirst());
        }
    }

    private void copyNextBlocks(CloneOrigin origin) {
        long address = origin.copiedAddress();
        for (int diskNumber : origin.listDiskNumbers()) {
            long diskEndAddress = Blocks.toEndAddress(
                    diskNumber, origin.attachDisk(diskNumber).sizeBytes());
            if (address < diskEndAddress) {
                copyRanges(origin, diskNumber, Math.max(address, Blocks.toAddress(diskNumber, 0)), diskEndAddress);
                return;
            }
        }
        finishStep(
                origin,
                origin.acceptsWrites()
                        ? new GroupCommand.DetachOrigin()
                        : new GroupCommand.CompleteDisk(
                                origin.listDiskNumbers().getFirst(),
                                context.getLoop().getWallClockMillis()));
    }

    private void copyRanges(CloneOrigin origin, int diskNumber, long startAddress, long diskEndAddress) {
        long allowedBytes = origin.acceptsWrites() ? Long.MAX_VALUE : pacer.requestBytes();
        if (allowedBytes == 0) {
            isCopying = false;
            return;
        }
        long allowedCount = Math.ceilDiv(allowedBytes, (long) DiskReader.EXPORT_BLOCK_COUNT * Blocks.BLOCK_BYTES);
        int copyCount = (int) Math.min(
                Math.min(isDense ? DENSE_COPY_COUNT : 1, allowedCount),
                Math.ceilDiv(diskEndAddress - startAddress, DiskReader.EXPORT_BLOCK_COUNT));
        SortedMap<Long, CloneBlocks.CopiedRange> rangesByStart = new TreeMap<>();
        for (int index = 0; index < copyCount; index++) {
            long copyStart = startAddress + (long) index * DiskReader.EXPORT_BLOCK_COUNT;
            blocks.copyBlocks(origin, diskNumber, copyStart, range -> {
                rangesByStart.put(copyStart, range);
                if (rangesByStart.size() == copyCount) {
                    GroupCommand.RecordCopiedAddress progress = joinContiguousRanges(rangesByStart);
                    isDense = progress.address() - startAddress == (long) copyCount * DiskReader.EXPORT_BLOCK_COUNT;
                    pacer.recordCopy(progress.dataBytes());
                    finishStep(origin, progress);
                }
            });
        }
    }

    private static GroupCommand.RecordCopiedAddress joinContiguousRanges(
            SortedMap<Long, CloneBlocks.CopiedRange> rangesByStart) {
        long endAddress = rangesByStart.firstKey();
        long dataBytes = 0;
        for (Map.Entry<Long, CloneBlocks.CopiedRange> range : rangesByStart.entrySet()) {
            if (range.getKey() <= endAddress) {
                dataBytes += range.getValue().countDataBytesFrom(endAddress);
                endAddress = Math.max(endAddress, range.getValue().endAddress());
            }
        }
        return new GroupCommand.RecordCopiedAddress(endAddress, dataBytes);
    }

    private void finishStep(CloneOrigin origin, GroupCommand command) {
        if (blocks.isCurrent(origin)) {
            context.propose(command);
        }
        context.getLog().runAfterCommit(() -> {
            isCopying = false;
            advance();
        });
    }

    private void releaseBackup(CloneOrigin origin) {
        crossGroupClient.callUntilAnswered(
                origin.groupName(), new GroupRequest.ReleaseOrigin(origin.requestId()), _ -> {
                    context.propose(new GroupCommand.ForgetOrigin(origin.requestId()));
                    context.getLog().runAfterCommit(() -> {
                        isReleasing = false;
                        advance();
                    });
                });
    }
}
