package dev.custody.cli.client;

import dev.custody.api.model.BackupChanges;
import dev.custody.api.model.SparseStreamReader;
import dev.custody.model.DiskSpec;
import dev.custody.model.LostRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Reads one region's copy of a backup without storing it. */
public record BackupInspector(ApiClient region, String backupId) {
    /** {@code dataBytes} counts the intact data. */
    public record Verification(long dataBytes, List<LostRange> lostRanges) {}

    /** Returns the ranges of {@code disk} that were written since the fork, in order and with adjacent ones joined. */
    public List<BackupChanges.Range> listChanges(DiskSpec disk) {
        List<BackupChanges.Range> ranges = new ArrayList<>();
        for (long offset = 0; offset < disk.sizeBytes(); ) {
            BackupChanges page = region.listBackupChanges(backupId, disk.name(), offset);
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
        try (DiskDownload download = new DiskDownload(List.of(region), backupId, disk, 0, warningListener)) {
            for (SparseStreamReader.Chunk chunk = download.readChunk(); chunk != null; chunk = download.readChunk()) {
                dataBytes += chunk.isLost() ? 0 : chunk.data().length;
                progressListener.accept(dataBytes);
            }
            return new Verification(dataBytes, download.listLostRanges());
        }
    }
}
