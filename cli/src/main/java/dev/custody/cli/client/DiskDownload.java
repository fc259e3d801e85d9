package dev.custody.cli.client;

import dev.custody.api.model.SparseStreamReader;
import dev.custody.model.DiskSpec;
import dev.custody.model.LostRange;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The data of one disk of a backup, in order. A broken stream resumes after the last verified chunk, and a block that its region has lost is read from the other. */
final class DiskDownload implements Closeable {
    private static final int MAX_CONSECUTIVE_FAILURES = 5;
    private static final Duration RESUME_DELAY = Duration.ofMillis(200);

    private final ApiClient region;
    private List<ApiClient> otherRegions;
    private final String backupId;
    private final @Nullable String sinceId;
    private final DiskSpec disk;
    private final Consumer<String> warningListener;
    private final Deadline deadline = new Deadline(null);
    private final List<LostRange> lostRanges = new ArrayList<>();
    private @Nullable InputStream response;
    private @Nullable SparseStreamReader reader;
    private long nextOffset;

    /** {@code regions} store the backup, and the first is read. With {@code sinceId}, only the changes since that backup are. */
    DiskDownload(
            List<ApiClient> regions,
            String backupId,
            @Nullable String sinceId,
            DiskSpec disk,
            long startOffset,
            Consumer<String> warningListener) {
        this.region = regions.getFirst();
        this.otherRegions = regions.subList(1, regions.size());
        this.nextOffset = startOffset;
        this.backupId = backupId;
        this.sinceId = sinceId;
        this.disk = disk;
        this.warningListener = warningListener;
    }

    /** Lists the lost ranges among the chunks read so far. */
    List<LostRange> listLostRanges() {
        return List.copyOf(lostRanges);
    }

    /** Returns null after the last chunk. */
    SparseStreamReader.@Nullable Chunk readChunk() throws IOException {
        for (int failureCount = 1; nextOffset < disk.sizeBytes(); failureCount++) {
            try {
                SparseStreamReader.Chunk chunk = getReader().readChunk();
                nextOffset = chunk == null ? disk.sizeBytes() : chunk.offset() + chunk.length();
                if (chunk != null && chunk.isLost()) {
                    chunk = recoverBlock(chunk);
                }
                if (chunk != null && chunk.isLost()) {
                    new LostRange(disk.name(), chunk.offset(), chunk.data().length).appendTo(lostRanges);
                }
                return chunk;
            } catch (IOException exception) {
                String failure = "cannot read disk %s of backup %s at offset=%d: %s"
                        .formatted(disk.name(), backupId, nextOffset, exception.getMessage());
                if (failureCount == MAX_CONSECUTIVE_FAILURES) {
                    throw new IOException(failure, exception);
                }
                warningListener.accept(failure + "; resuming");
                close();
                region.deselectEndpoint();
                deadline.sleepFor(RESUME_DELAY);
            }
        }
        return null;
    }

    /** Returns {@code lostBlock} unless another region has its content. A region that fails is not asked again. */
    private SparseStreamReader.Chunk recoverBlock(SparseStreamReader.Chunk lostBlock) {
        if (otherRegions.isEmpty()) {
            return lostBlock;
        }
        try (var download = new DiskDownload(otherRegions, backupId, null, disk, lostBlock.offset(), warningListener)) {
            SparseStreamReader.Chunk chunk = download.readChunk();
            return chunk == null || chunk.isLost() || chunk.offset() != lostBlock.offset()
                    ? lostBlock
                    : new SparseStreamReader.Chunk(
                            chunk.offset(), Arrays.copyOf(chunk.data(), lostBlock.data().length), false);
        } catch (IOException | ApiException exception) {
            warningListener.accept("the copy in %s cannot supply a lost block: %s"
                    .formatted(otherRegions.getFirst().getRegionName(), exception.getMessage()));
            otherRegions = List.of();
            return lostBlock;
        }
    }

    private SparseStreamReader getReader() throws IOException {
        if (reader == null) {
            response = new OutageRetrier(deadline, warningListener)
                    .retryRequest(() -> region.openBackupDisk(backupId, sinceId, disk.name(), nextOffset));
            reader = new SparseStreamReader(response);
            if (reader.getSizeBytes() != disk.sizeBytes()) {
                throw new IOException(
                        "the stream has size_bytes=%d, expected %d".formatted(reader.getSizeBytes(), disk.sizeBytes()));
            }
        }
        return reader;
    }

    @Override
    public void close() throws IOException {
        reader = null;
        if (response != null) {
            response.close();
        }
    }
}
