package dev.custody.group;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.custody.RegionCustody;
import dev.custody.group.GroupReply.AllocatedData;
import dev.custody.group.GroupReply.Allocation;
import dev.custody.group.GroupReply.Attached;
import dev.custody.group.GroupReply.ByteRange;
import dev.custody.group.GroupReply.Data;
import dev.custody.mirror.Layout;
import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.DiskSpec;
import dev.custody.model.Extent;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.Layers.BlockSlice;
import dev.custody.storage.Layers.ExtentSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Answers attachments and reads of live disks and backups from the committed state. */
final class DiskReader {
    private static final int MAX_LISTED_EXTENTS = 4096;
    private static final int EXPORT_BLOCK_COUNT = 256;

    private final PrimaryContext context;

    DiskReader(PrimaryContext context) {
        this.context = context;
    }

    /** Returns why {@code attachment} cannot be used for the byte range in {@code state}, or null if it can. */
    static @Nullable DiskError checkAccess(GroupState state, Attachment attachment, long offset, long length) {
        if (attachment.backupId() != null) {
            if (state.findBackup(attachment.backupId()) == null) {
                return DiskError.UNKNOWN_BACKUP;
            }
        } else if (!state.getCustody().isActiveSince(attachment.activeSinceEpoch())) {
            return DiskError.NOT_ACTIVE;
        }
        return offset < 0 || length < 0 || length > attachment.sizeBytes() - offset ? DiskError.OUT_OF_RANGE : null;
    }

    /** Reads bytes at any alignment. */
    static byte[] readBytes(Layers layers, long layerId, int diskNumber, long offset, int length) {
        byte[] data = new byte[length];
        long startAddress = Blocks.toAddress(diskNumber, offset);
        long endAddress = Blocks.toEndAddress(diskNumber, offset + length);
        for (long address = startAddress; address < endAddress; ) {
            BlockSlice slice = layers.readChanges(Layers.EMPTY, layerId, address, endAddress, EXPORT_BLOCK_COUNT);
            slice.blocks().copyTo(startAddress, (int) (offset % BLOCK_BYTES), data);
            address = slice.endAddress();
        }
        return data;
    }

    Attached attach(GroupRequest.Attach request) {
        GroupState state = context.getCommitted();
        RegionCustody custody = state.getCustody();
        String region = context.getRegions().localRegion();
        Layout layout = state.getChain().getLayout();
        if (request.backupId() != null) {
            StoredBackup backup = state.findBackup(request.backupId());
            if (backup == null) {
                return refuseAttach(
                        DiskError.UNKNOWN_BACKUP, "region %s holds no backup %s".formatted(region, request.backupId()));
            }
            layout = backup.layout();
        } else if (!custody.current().isActive()) {
            return refuseAttach(
                    DiskError.NOT_ACTIVE,
                    "group %s is not active in region %s".formatted(context.getGroupName(), region));
        } else if (request.epoch() != null && !custody.isActiveSince(request.epoch())) {
            return refuseAttach(
                    DiskError.NOT_ACTIVE,
                    "group %s has been active in region %s since epoch %d, not since epoch %d"
                            .formatted(context.getGroupName(), region, custody.activeSinceEpoch(), request.epoch()));
        }
        DiskSpec disk = layout == null ? null : layout.findDisk(request.diskName());
        if (layout == null || disk == null) {
            return refuseAttach(
                    DiskError.UNKNOWN_DISK,
                    "group %s has no disk %s".formatted(context.getGroupName(), request.diskName()));
        }
        int diskNumber = layout.diskNames().indexOf(disk.name());
        Attachment attachment =
                new Attachment(diskNumber, disk.sizeBytes(), custody.activeSinceEpoch(), request.backupId());
        return new Attached(null, "", attachment, state.getWriter(diskNumber).sessionId());
    }

    Data read(GroupRequest.Read request) {
        Attachment attachment = request.attachment();
        Function<DiskError, Data> fail = error -> new Data(error, new byte[0]);
        if (request.length() > Blocks.MAX_REQUEST_BYTES) {
            return fail.apply(DiskError.OUT_OF_RANGE);
        }
        return readLayer(
                attachment,
                request.offset(),
                request.length(),
                fail,
                layerId -> new Data(
                        null,
                        readBytes(
                                context.getLayers(),
                                layerId,
                                attachment.diskNumber(),
                                request.offset(),
                                request.length())));
    }

    Allocation listAllocation(GroupRequest.ListAllocation request) {
        int diskNumber = request.attachment().diskNumber();
        long endOffset = request.offset() + request.length();
        return readLayer(
                request.attachment(),
                request.offset(),
                request.length(),
                error -> new Allocation(error, List.of(), 0),
                layerId -> {
                    if (request.length() == 0) {
                        return new Allocation(null, List.of(), endOffset);
                    }
                    ExtentSlice slice = context.getLayers()
                            .listChanges(
                                    Layers.EMPTY,
                                    layerId,
                                    Blocks.toAddress(diskNumber, request.offset()),
                                    Blocks.toEndAddress(diskNumber, endOffset),
                                    MAX_LISTED_EXTENTS);
                    List<ByteRange> ranges = new ArrayList<>();
                    for (Extent extent : slice.extents()) {
                        long start = Math.max(request.offset(), Blocks.toOffset(diskNumber, extent.startAddress()));
                        long end = Math.min(endOffset, Blocks.toOffset(diskNumber, extent.endAddress()));
                        ranges.add(new ByteRange(start, end - start));
                    }
                    return new Allocation(
                            null, ranges, Math.min(endOffset, Blocks.toOffset(diskNumber, slice.endAddress())));
                });
    }

    AllocatedData readAllocated(GroupRequest.ReadAllocated request) {
        Attachment attachment = request.attachment();
        int diskNumber = attachment.diskNumber();
        return readLayer(
                attachment, request.offset(), 1, error -> new AllocatedData(error, BlockBatch.EMPTY, 0), layerId -> {
                    BlockSlice slice = context.getLayers()
                            .readChanges(
                                    Layers.EMPTY,
                                    layerId,
                                    Blocks.toAddress(diskNumber, request.offset()),
                                    Blocks.toEndAddress(diskNumber, attachment.sizeBytes()),
                                    EXPORT_BLOCK_COUNT);
                    return new AllocatedData(
                            null,
                            slice.blocks(),
                            Math.min(attachment.sizeBytes(), Blocks.toOffset(diskNumber, slice.endAddress())));
                });
    }

    private <R> R readLayer(
            Attachment attachment, long offset, long length, Function<DiskError, R> fail, LongFunction<R> read) {
        GroupState state = context.getCommitted();
        DiskError error = checkAccess(state, attachment, offset, length);
        if (error != null) {
            return fail.apply(error);
        }
        StoredBackup backup = attachment.backupId() == null ? null : state.findBackup(attachment.backupId());
        try {
            return read.apply(
                    backup != null ? backup.layerId() : state.getChain().getHeadLayerId());
        } catch (CorruptDataException exception) {
            context.reportCorruption(exception);
            return fail.apply(DiskError.CORRUPT_DATA);
        }
    }

    private static Attached refuseAttach(DiskError error, String message) {
        return new Attached(error, message, null, 0);
    }
}
