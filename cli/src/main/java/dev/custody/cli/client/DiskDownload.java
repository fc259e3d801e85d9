package dev.custody.cli.client;

import dev.custody.api.model.SparseStreamReader;
import dev.custody.model.DiskSpec;
import dev.custody.model.LostRange;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The data of one disk of a backup, in order. A broken stream resumes after the last verified chunk. */
final class DiskDownload implements Closeable {
    private static final int MAX_CONSECUTIVE_FAILURES = 5;
    private static final Duration RESUME_DELAY = Duration.ofMillis(200);

    private final ApiClient region;
    private final String backupId;
    private final DiskSpec disk;
    private final Consumer<String> warningListener;
    private final Deadline deadline = new Deadline(null);
    private final List<LostRange> lostRanges = new ArrayList<>();
    private @Nullable InputStream response;
    private @Nullable SparseStreamReader reader;
    private long nextOffset;

    DiskDownload(ApiClient region, String backupId, DiskSpec disk, Consumer<String> warningListener) {
        this.region = region;
        this.backupId = backupId;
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
                nextOffset = chunk == null ? disk.sizeBytes() : chunk.offset() + chunk.data().length;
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

    private SparseStreamReader getReader() throws IOException {
        if (reader == null) {
            response = new OutageRetrier(deadline, warningListener)
                    .retryRequest(() -> region.openBackupDisk(backupId, disk.name(), nextOffset));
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
