package dev.custody.control.ensemble;

import dev.custody.storage.file.Allocation;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.SyncFailedException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import org.apache.zookeeper.common.AtomicFileWritingIdiom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A number and its CRC32C, in a file beside ZooKeeper's. It is overwritten in place, within one sector, so an update needs no
 * space and is atomic. No channel is used, because a stopping server interrupts its threads.
 */
record ChecksummedValue(Path path) {
    /** A lower bound of the last transaction that the log has synced. */
    static final String SYNCED_ZXID_FILENAME = "syncedZxid";

    /** A copy of {@code currentEpoch}, which has no checksum. It is written first. */
    static final String VERIFIED_EPOCH_FILENAME = "verifiedEpoch";

    private static final Logger LOG = LoggerFactory.getLogger(ChecksummedValue.class);
    private static final int FILE_BYTES = Long.BYTES + Integer.BYTES;

    ChecksummedValue(File directory, String fileName) {
        this(directory.toPath().resolve(fileName));
    }

    /** Returns no value for a missing, damaged or unreadable file. */
    OptionalLong readValue() {
        byte[] content;
        try {
            content = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
        } catch (IOException exception) {
            LOG.warn("ignoring the unreadable file {}: {}", path, exception.toString());
            return OptionalLong.empty();
        }
        if (content.length != FILE_BYTES) {
            return OptionalLong.empty();
        }
        long value = ByteBuffer.wrap(content).getLong();
        return ByteBuffer.wrap(content).equals(encodeValue(value)) ? OptionalLong.of(value) : OptionalLong.empty();
    }

    void writeValue(long value, boolean syncs) throws IOException {
        Allocation.retryAllocation(() -> {
            try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                file.write(encodeValue(value).array());
                if (syncs) {
                    file.getFD().sync();
                }
            } catch (SyncFailedException exception) {
                throw exception;
            } catch (IOException exception) {
                // The kernel reads a page before it overwrites a part of it, so a bad sector fails every such write.
                LOG.warn("replacing {}, which cannot be overwritten: {}", path, exception.toString());
                var _ = new AtomicFileWritingIdiom(
                        path.toFile(),
                        (OutputStream output) -> output.write(encodeValue(value).array()));
            }
            return true;
        });
    }

    private static ByteBuffer encodeValue(long value) {
        ByteBuffer buffer = ByteBuffer.allocate(FILE_BYTES).putLong(value);
        var checksum = new CRC32C();
        checksum.update(buffer.array(), 0, Long.BYTES);
        return buffer.putInt((int) checksum.getValue()).flip();
    }
}
