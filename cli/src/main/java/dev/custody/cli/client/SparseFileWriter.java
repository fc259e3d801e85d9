package dev.custody.cli.client;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.Digests;
import dev.custody.model.DiskSpec;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;

/** Writes a disk as a raw file with holes for its zero blocks, and computes {@link ExportManifest.Disk}. */
final class SparseFileWriter implements Closeable {
    private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];

    private final Path path;
    private final DiskSpec disk;
    private final MessageDigest digest = Digests.createSha256();
    private final RandomAccessFile file;
    private long dataBytes;

    SparseFileWriter(Path path, DiskSpec disk) throws IOException {
        this.path = path;
        this.disk = disk;
        this.file = new RandomAccessFile(path.toFile(), "rw");
    }

    /** Calls come in ascending order of {@code offset}, which is a multiple of the block size. */
    void writeData(long offset, byte[] data) throws IOException {
        int runStart = 0;
        for (int blockStart = 0; blockStart < data.length; blockStart += BLOCK_BYTES) {
            int length = Math.min(BLOCK_BYTES, data.length - blockStart);
            if (Arrays.equals(data, blockStart, blockStart + length, ZERO_BLOCK, 0, length)) {
                writeRun(offset, data, runStart, blockStart);
                runStart = blockStart + length;
            } else {
                digest.update(ByteBuffer.allocate(Long.BYTES).putLong(0, offset + blockStart));
                digest.update(data, blockStart, length);
            }
        }
        writeRun(offset, data, runStart, data.length);
    }

    /** Extends the file to the disk's size and makes it durable. */
    ExportManifest.Disk finishFile() throws IOException {
        file.setLength(disk.sizeBytes());
        file.getFD().sync();
        return new ExportManifest.Disk(
                disk.name(),
                path.getFileName().toString(),
                disk.sizeBytes(),
                dataBytes,
                HexFormat.of().formatHex(digest.digest()));
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void writeRun(long offset, byte[] data, int runStart, int runEnd) throws IOException {
        if (runStart < runEnd) {
            file.seek(offset + runStart);
            file.write(data, runStart, runEnd - runStart);
            dataBytes += runEnd - runStart;
        }
    }
}
