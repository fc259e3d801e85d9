package dev.custody.cli.client;

import dev.custody.api.model.BackupChanges;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.SparseStreamReader;
import dev.custody.model.DiskSpec;
import dev.custody.model.LostRange;
import dev.custody.model.Names;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads one region's copy of a backup without storing it. */
public record BackupInspector(ApiClient region, String backupId) {
    /** {@code dataBytes} counts the intact data. */
    public record Verification(long dataBytes, List<LostRange> lostRanges) {}

    /** Lists a backup's copies. With {@code sinceId}, the first is in a region that also stores that backup of the same group. */
    public static List<BackupView> listCopies(ClusterClient cluster, String backupId, @Nullable String sinceId) {
        List<BackupView> copies = cluster.listBackupCopies(backupId);
        if (sinceId == null) {
            return copies;
        }
        List<BackupView> earlierCopies = cluster.listBackupCopies(sinceId);
        if (!earlierCopies.getFirst().group().equals(copies.getFirst().group())) {
            throw new IllegalArgumentException("--since: %s is no backup of group %s"
                    .formatted(sinceId, copies.getFirst().group()));
        }
        List<String> regionNames =
                earlierCopies.stream().map(BackupView::storedIn).toList();
        List<BackupView> sortedCopies = copies.stream()
                .sorted(Comparator.comparing(copy -> !regionNames.contains(copy.storedIn())))
                .toList();
        if (!regionNames.contains(sortedCopies.getFirst().storedIn())) {
            throw new IllegalArgumentException(
                    "no region stores both %1$s and %2$s. Next: custody backup copy %1$s --to %3$s"
                            .formatted(backupId, sinceId, regionNames.getFirst()));
        }
        return sortedCopies;
    }

    /**
     * Returns the fork with which {@code backup} is compared. What a restore in place has replaced with one side of a split is the
     * other side, and shares its fork. Throws the reason if there is none.
     */
    public static BackupView getFork(ClusterClient cluster, BackupView backup) {
        BackupView side = backup;
        for (String restoredId = side.replacedBy(); restoredId != null; restoredId = side.replacedBy()) {
            side = Collections.min(
                    cluster.listBackupCopies(Names.removeForkSuffix(restoredId)),
                    Comparator.comparing((BackupView copy) -> copy.forkId() == null)
                            .thenComparing(copy -> !copy.storedIn().equals(backup.storedIn())));
        }
        BackupView owner = side.cause().isSideOfSplit() ? side : backup;
        return cluster.getRegion(owner.storedIn()).getFork(owner.id());
    }

    /** Returns the disks of {@code backup}, and then those that only {@code base} has. */
    public static List<DiskSpec> listDisksOfBoth(BackupView backup, BackupView base) {
        Map<String, DiskSpec> disksByName = new LinkedHashMap<>();
        for (BackupView source : List.of(backup, base)) {
            source.spec().listDisks().forEach(disk -> disksByName.putIfAbsent(disk.name(), disk));
        }
        return List.copyOf(disksByName.values());
    }

    /** Returns the ranges of {@code disk} that were written since the fork or the backup {@code sinceId}, in order and with adjacent ones joined. */
    public List<BackupChanges.Range> listChanges(DiskSpec disk, @Nullable String sinceId) {
        List<BackupChanges.Range> ranges = new ArrayList<>();
        for (long offset = 0; offset < disk.sizeBytes(); ) {
            BackupChanges page = region.listBackupChanges(backupId, sinceId, disk.name(), offset);
            for (BackupChanges.Range range : page.ranges()) {
                boolean isAdjacent = !ranges.isEmpty()
                        && ranges.getLast().offsetBytes() + ranges.getLast().lengthBytes() == range.offsetBytes();
                long startOffset = isAdjacent ? ranges.removeLast().offsetBytes() : range.offsetBytes();
                ranges.add(
                        new BackupChanges.Range(startOffset, range.offsetBytes() + range.lengthBytes() - startOffset));
            }
            offset = page.nextOffsetBytes();
        }
        return ranges;
    }

    /**
     * Reads all the data of {@code disk}. The node checks each block against the checksum that was
     * computed when it was written, and repairs a damaged one from another replica.
     *
     * @throws IOException if the download fails
     */
    public Verification verifyDisk(DiskSpec disk, Consumer<String> warningListener, LongConsumer progressListener)
            throws IOException {
        long dataBytes = 0;
        try (DiskDownload download = new DiskDownload(List.of(region), backupId, null, disk, 0, warningListener)) {
            for (SparseStreamReader.Chunk chunk = download.readChunk(); chunk != null; chunk = download.readChunk()) {
                dataBytes += chunk.isLost() ? 0 : chunk.data().length;
                progressListener.accept(dataBytes);
            }
            return new Verification(dataBytes, download.listLostRanges());
        }
    }
}
