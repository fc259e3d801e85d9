package dev.custody.cli.client;

import dev.custody.api.model.SparseStreamReader;
import dev.custody.api.model.SparseStreamWriter;
import dev.custody.model.Digests;
import dev.custody.model.DiskSpec;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;

/** Writes a disk's changes since an earlier backup, as a sparse stream. */
final class IncrementWriter implements DiskFileWriter {
    private static final int BUFFER_BYTES = 1 << 20;

    private final Path path;
    private final DiskSpec disk;
    private final MessageDigest digest = Digests.createSha256();
    private final FileOutputStream file;
    private final SparseStreamWriter stream;
    private long dataBytes;

    IncrementWriter(Path path, DiskSpec disk) throws IOException {
        this.path = path;
        this.disk = disk;
        file = new FileOutputStream(path.toFile());
        stream = new SparseStreamWriter(
                new BufferedOutputStream(new DigestOutputStream(file, digest), BUFFER_BYTES), disk.sizeBytes());
    }

    @Override
    public void writeChunk(SparseStreamReader.Chunk chunk) throws IOException {
        if (chunk.isZeroRange()) {
            stream.writeZeroes(chunk.offset(), chunk.length());
        } else {
            stream.writeData(chunk.offset(), chunk.data(), 0, chunk.data().length);
            dataBytes += chunk.length();
        }
    }

    @Override
    public ExportManifest.Disk finishFile() throws IOException {
        stream.writeEnd();
        file.getFD().sync();
        return new ExportManifest.Disk(
                disk.name(),
                path.getFileName().toString(),
                disk.sizeBytes(),
                dataBytes,
                null,
                HexFormat.of().formatHex(digest.digest()));
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
