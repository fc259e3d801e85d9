package dev.custody.group.primary;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static java.util.Objects.requireNonNull;

import dev.custody.group.rpc.Attachment;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.Layout;
import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.DiskSpec;
import dev.custody.model.Extent;
import dev.custody.model.FeatureLevels;
import dev.custody.model.LostRange;
import dev.custody.model.Names;
import dev.custody.storage.Layers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the lost ranges in a backup's label in step with what reads of the backup find. */
public final class BackupLosses {
    private static final Logger LOG = LoggerFactory.getLogger(BackupLosses.class);

    private BackupLosses() {}

    /**
     * {@code slice} is what a read of the attached backup or fork returned from {@code startAddress} on.
     *
     * @param isIncremental whether it has only the changes since another backup, and so says nothing about other blocks
     */
    public static void recordRead(
            PrimaryContext context,
            Attachment attachment,
            long startAddress,
            Layers.BlockSlice slice,
            boolean isIncremental) {
        String backupId = attachment.backupId();
        StoredBackup backup = backupId == null ? null : context.getProposed().findBackupOrFork(backupId);
        if (backup == null
                || context.isStopped()
                || (Names.isForkId(backup.label().id())
                        && context.getRegions().featureLevel() < FeatureLevels.SECOND)) {
            return;
        }
        int diskNumber = attachment.diskNumber();
        String diskName = backup.layout().diskNames().get(diskNumber);
        List<LostRange> unreadRanges = backup.label().lostRanges();
        for (Extent extent : isIncremental
                ? slice.blocks().listExtents()
                : List.of(new Extent(startAddress, slice.endAddress(), false))) {
            long startOffset = Blocks.toOffset(diskNumber, extent.startAddress());
            long endOffset = Blocks.toOffset(diskNumber, extent.endAddress());
            unreadRanges = unreadRanges.stream()
                    .flatMap(range -> range.disk().equals(diskName)
                            ? subtractRange(range, startOffset, endOffset)
                            : Stream.of(range))
                    .toList();
        }
        List<LostRange> ranges = LostRange.mergeRanges(unreadRanges, listLostRanges(backup.layout(), slice.blocks()));
        if (!ranges.equals(backup.label().lostRanges())) {
            LOG.warn(
                    "backup={}: the lost ranges are now [{}]", backup.label().id(), LostRange.abbreviateRanges(ranges));
            context.propose(new GroupCommand.RecordLostRanges(backup.label().id(), ranges));
        }
    }

    public static List<LostRange> listLostRanges(Layout layout, BlockBatch blocks) {
        List<LostRange> ranges = new ArrayList<>();
        for (long address : blocks.listLostAddresses()) {
            int diskNumber = Blocks.toDiskNumber(address);
            DiskSpec disk = requireNonNull(layout.findDisk(layout.diskNames().get(diskNumber)));
            long offset = Blocks.toOffset(diskNumber, address);
            new LostRange(disk.name(), offset, Math.min(BLOCK_BYTES, disk.sizeBytes() - offset)).appendTo(ranges);
        }
        return ranges;
    }

    /** Returns the end of a restore's message, which is empty if the backup has no known loss. */
    public static String describeLosses(StoredBackup backup) {
        List<LostRange> ranges = backup.label().lostRanges();
        return ranges.isEmpty()
                ? ""
                : "; lost, and unreadable until overwritten: " + LostRange.abbreviateRanges(ranges);
    }

    private static Stream<LostRange> subtractRange(LostRange range, long startOffset, long endOffset) {
        long rangeEnd = range.offsetBytes() + range.lengthBytes();
        long suffixOffset = Math.max(range.offsetBytes(), endOffset);
        return Stream.of(
                        new LostRange(
                                range.disk(),
                                range.offsetBytes(),
                                Math.min(rangeEnd, startOffset) - range.offsetBytes()),
                        new LostRange(range.disk(), suffixOffset, rangeEnd - suffixOffset))
                .filter(part -> part.lengthBytes() > 0);
    }
}
