package dev.custody.lab.orders;

import dev.custody.cli.nbd.NbdClient;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Appends orders to an NBD export, one at a time. After a failure, the next append reconnects. */
final class OrderLog implements Closeable {
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(30);

    private final URI diskUrl;
    private @Nullable NbdClient connection;
    private @Nullable Long recordCount;

    /**
     * A record whose write failed, and may still take effect. It is written again before any other, so that no index
     * ever holds two different orders and the records have no gap.
     */
    private byte @Nullable [] unconfirmedRecord;

    /** {@code diskUrl} has the form {@code nbd://HOST:PORT/EXPORT}. */
    OrderLog(URI diskUrl) {
        this.diskUrl = diskUrl;
    }

    /** Returns the order's index once it is durable. After an {@link IOException} it may or may not be stored. */
    synchronized long appendOrder(byte[] text) throws IOException {
        try {
            NbdClient disk = openConnection();
            long recordIndex =
                    recordCount != null ? recordCount : OrderRecords.countRecords(disk::read, disk.getSizeBytes());
            if (unconfirmedRecord != null) {
                writeRecord(disk, recordIndex++, unconfirmedRecord);
            }
            writeRecord(disk, recordIndex, OrderRecords.encodeRecord(recordIndex, text));
            return recordIndex;
        } catch (IOException exception) {
            close();
            throw exception;
        }
    }

    @Override
    public synchronized void close() throws IOException {
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    /** Custody answers a write only when it is durable, so no flush follows. */
    private void writeRecord(NbdClient disk, long recordIndex, byte[] record) throws IOException {
        if ((recordIndex + 1) * OrderRecords.RECORD_BYTES > disk.getSizeBytes()) {
            throw new IOException("the disk is full at recordCount=" + recordIndex);
        }
        recordCount = recordIndex;
        unconfirmedRecord = record;
        disk.write(recordIndex * OrderRecords.RECORD_BYTES, record);
        unconfirmedRecord = null;
        recordCount = recordIndex + 1;
    }

    private NbdClient openConnection() throws IOException {
        if (connection == null) {
            connection = NbdClient.connect(diskUrl, diskUrl.getPath().substring(1), REPLY_TIMEOUT);
        }
        return connection;
    }
}
