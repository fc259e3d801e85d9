package dev.custody.group.io;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.custody.RegionCustody;
import dev.custody.group.primary.BackupLosses;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply.AllocatedData;
import dev.custody.group.rpc.GroupReply.Allocation;
import dev.custody.group.rpc.GroupReply.Attached;
import dev.custody.group.rpc.GroupReply.ByteRange;
import dev.custody.group.rpc.GroupReply.Data;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.Layout;
import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.DiskSpec;
import dev.custody.model.Extent;
import dev.custody.model.Names;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.Layers.ExtentSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers attachments and reads of live disks and backups from the committed state. */
public final class DiskReader {
    private static final int MAX_LISTED_EXTENTS = 4096;
    public static final int EXPORT_BLOCK_COUNT = 256;

    private final PrimaryContext context;

    public DiskReader(PrimaryContext context) {
        this.context = context;
    }

    /** Returns why {@code attachment} cannot be used for the byte range in {@code state}, or null if it can. */
    public static @Nullable DiskError checkAccess(GroupState state, Attachment attachment, long offset, long length) {
        if (attachment.backupId() != null) {
            if (state.findBackupOrFork(attachment.backupId()) == null) {
                return DiskError.UNKNOWN_BACKUP;
            }
        } else if (!state.getCustody().isActiveSince(attachment.activeSinceEpoch())
                || state.getRemovedDisks().isFenced(attachment)) {
            return DiskError.NOT_ACTIVE;
        }
        return offset < 0 || length < 0 || length > attachment.sizeBytes() - offset ? DiskError.OUT_OF_RANGE : null;
    }

    public Attached attach(GroupRequest.Attach request) {
        GroupState state = context.getCommitted();
        RegionCustody custody = state.getCustody();
        String region = context.getRegions().localRegion();
        Layout layout = state.getChain().getLayout();
        if (request.backupId() != null) {
            StoredBackup backup = state.findBackupOrFork(request.backupId());
            // A lease cannot recall a removal that is already proposed.
            if (backup == null || context.getProposed().findBackupOrFork(request.backupId()) == null) {
                StoredBackup owner = context.getProposed().findBackup(Names.removeForkSuffix(request.backupId()));
                return refuseAttach(
                        DiskError.UNKNOWN_BACKUP,
                        owner != null
                                ? owner.label().describeMissingFork(region)
                                : "region %s holds no backup %s".formatted(region, request.backupId()));
            }
            context.getBackupReaders().renewLease(request.backupId());
            layout = backup.layout().withoutIncompleteDisks();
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
        Attachment attachment = new Attachment(
                diskNumber,
                disk.sizeBytes(),
                custody.activeSinceEpoch(),
                request.backupId(),
                request.epoch() == null
                        ? null
                        : new Attachment.ServerIdentity(request.instanceId(), request.instanceNumber()),
                state.getLogIndex(),
                context.getRecoveryTerm(),
                null,
                request.connection() == null ? null : request.connection().client());
        return new Attached(null, "", attachment, state.getWriter(diskNumber).sessionId());
    }

    public void read(GroupRequest.Read request, Consumer<? super Data> respond) {
        Consumer<DiskError> fail = error -> respond.accept(new Data(error, new byte[0]));
        Attachment attachment = request.attachment();
        DiskError error = request.length() > Blocks.MAX_REQUEST_BYTES
                ? DiskError.OUT_OF_RANGE
                : checkAccess(context.getCommitted(), attachment, request.offset(), request.length());
        if (error != null) {
            fail.accept(error);
            return;
        }
        int skippedBytes = (int) (request.offset() % BLOCK_BYTES);
        int endIndex = skippedBytes + request.length();
        context.getLayers()
                .readBlocks(
                        findLayerId(attachment),
                        Blocks.toAddress(attachment.diskNumber(), request.offset()),
                        Math.ceilDiv(endIndex, BLOCK_BYTES),
                        content -> respond.accept(new Data(
                                null,
                                content.length == request.length()
                                        ? content
                                        : Arrays.copyOfRange(content, skippedBytes, endIndex))),
                        damage -> reportDamage(damage, fail));
    }

    public void listAllocation(GroupRequest.ListAllocation request, Consumer<? super Allocation> respond) {
        context.getBackupReaders().renewLease(request.sinceBackupId());

        Long baseLayerId = findBaseLayerId(request.attachment(), request.sinceBackupId());
        if (baseLayerId == null) {
            respond.accept(new Allocation(DiskError.UNKNOWN_BACKUP, List.of(), 0));
        } else if (baseLayerId == Layers.EMPTY && request.sinceBackupId() != null) {
            var range = new ByteRange(request.offset(), request.length());
            respond.accept(new Allocation(null, List.of(range), range.offset() + range.length()));
        } else {
            listRanges(baseLayerId, request, respond);
        }
    }

    public void listBackupChanges(GroupRequest.ListBackupChanges request, Consumer<? super Allocation> respond) {
        Attachment attachment = request.attachment();
        StoredBackup backup =
                attachment.backupId() == null ? null : context.getCommitted().findBackupOrFork(attachment.backupId());
        if (backup == null) {
            respond.accept(new Allocation(DiskError.UNKNOWN_BACKUP, List.of(), 0));
        } else if (request.offset() < attachment.sizeBytes()
                && backup.layout()
                        .isRenumbered(
                                attachment.diskNumber(),
                                backup.withValidComparison().findForkDiskNames())) {
            var remainder = new ByteRange(request.offset(), attachment.sizeBytes() - request.offset());
            respond.accept(new Allocation(null, List.of(remainder), attachment.sizeBytes()));
        } else {
            listRanges(
                    backup.withValidComparison().forkLayerId(),
                    new GroupRequest.ListAllocation(
                            attachment, request.offset(), attachment.sizeBytes() - request.offset()),
                    respond);
        }
    }

    private void listRanges(
            long baseLayerId, GroupRequest.ListAllocation request, Consumer<? super Allocation> respond) {
        Consumer<DiskError> fail = error -> respond.accept(new Allocation(error, List.of(), 0));
        DiskError error = checkAccess(context.getCommitted(), request.attachment(), request.offset(), request.length());
        if (error != null) {
            fail.accept(error);
        } else if (request.length() == 0) {
            respond.accept(new Allocation(null, List.of(), request.offset()));
        } else {
            context.getLayers()
                    .listChangesInBackground(
                            createQuery(
                                    baseLayerId,
                                    request.attachment(),
                                    request.offset(),
                                    request.offset() + request.length()),
                            slice -> respond.accept(toAllocation(request, slice)),
                            damage -> reportDamage(damage, fail));
        }
    }

    public void readAllocated(GroupRequest.ReadAllocated request, Consumer<? super AllocatedData> respond) {
        Consumer<DiskError> fail = error -> respond.accept(new AllocatedData(error, BlockBatch.EMPTY, 0, false));
        Attachment attachment = request.attachment();
        DiskError error = checkAccess(context.getCommitted(), attachment, request.offset(), 1);
        Long baseLayerId = findBaseLayerId(attachment, request.sinceBackupId());
        if (error != null || baseLayerId == null) {
            fail.accept(error != null ? error : DiskError.UNKNOWN_BACKUP);
            return;
        }
        Layers.Query query = createQuery(baseLayerId, attachment, request.offset(), attachment.sizeBytes());
        Layers layers =
                request.isForStoredCopy() ? context.getLayersForStoredCopy() : context.getLayersWithLostBlocks();
        layers.readChangesInBackground(
                query,
                _ -> {},
                slice -> {
                    BackupLosses.recordRead(
                            context, attachment, query.startAddress(), slice, baseLayerId != Layers.EMPTY);
                    respond.accept(new AllocatedData(
                            null,
                            slice.blocks(),
                            Math.min(
                                    attachment.sizeBytes(),
                                    Blocks.toOffset(attachment.diskNumber(), slice.endAddress())),
                            baseLayerId != Layers.EMPTY));
                },
                damage -> reportDamage(damage, fail));
    }

    private static Allocation toAllocation(GroupRequest.ListAllocation request, ExtentSlice slice) {
        int diskNumber = request.attachment().diskNumber();
        long endOffset = request.offset() + request.length();
        List<ByteRange> ranges = new ArrayList<>();
        for (Extent extent : slice.extents()) {
            long start = Math.max(request.offset(), Blocks.toOffset(diskNumber, extent.startAddress()));
            long end = Math.min(endOffset, Blocks.toOffset(diskNumber, extent.endAddress()));
            ranges.add(new ByteRange(start, end - start));
        }
        return new Allocation(null, ranges, Math.min(endOffset, Blocks.toOffset(diskNumber, slice.endAddress())));
    }

    private Layers.Query createQuery(long baseLayerId, Attachment attachment, long offset, long endOffset) {
        return new Layers.Query(
                baseLayerId,
                findLayerId(attachment),
                Blocks.toAddress(attachment.diskNumber(), offset),
                Blocks.toEndAddress(attachment.diskNumber(), endOffset),
                EXPORT_BLOCK_COUNT,
                MAX_LISTED_EXTENTS);
    }

    /**
     * Returns the layer of the backup {@code sinceBackupId}, or null if either backup is unknown. Without such an ID, or if
     * that backup has another disk or none under the attachment's number, it is {@link Layers#EMPTY}.
     */
    private @Nullable Long findBaseLayerId(Attachment attachment, @Nullable String sinceBackupId) {
        if (sinceBackupId == null) {
            return Layers.EMPTY;
        }
        GroupState state = context.getCommitted();
        StoredBackup earlier = state.findBackupOrFork(sinceBackupId);
        StoredBackup later = attachment.backupId() == null ? null : state.findBackupOrFork(attachment.backupId());
        if (earlier == null || later == null) {
            return null;
        }
        String diskName = later.layout().diskNames().get(attachment.diskNumber());
        boolean hasDisk = earlier.layout().withoutIncompleteDisks().findDisk(diskName) != null
                && earlier.layout().diskNames().indexOf(diskName) == attachment.diskNumber();
        return hasDisk ? earlier.layerId() : Layers.EMPTY;
    }

    private long findLayerId(Attachment attachment) {
        GroupState state = context.getCommitted();
        StoredBackup backup = attachment.backupId() == null ? null : state.findBackupOrFork(attachment.backupId());
        return backup != null ? backup.layerId() : state.getChain().getHeadLayerId();
    }

    private void reportDamage(CorruptDataException damage, Consumer<DiskError> fail) {
        fail.accept(context.reportCorruption(damage));
    }

    private static Attached refuseAttach(DiskError error, String message) {
        return new Attached(error, message, null, 0);
    }
}
