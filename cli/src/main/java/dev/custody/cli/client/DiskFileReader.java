package dev.custody.cli.client;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.api.model.SparseStreamReader;
import dev.custody.api.model.SparseStreamReader.Chunk;
import dev.custody.model.Digests;
import dev.custody.storage.file.DataSeeker;
import dev.custody.storage.file.Volume;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.Consumer;

/** Reads the file of one exported disk. */
record DiskFileReader(Path path, ExportManifest.Disk disk, boolean isIncrement) {
    private static final int READ_BYTES = 1 << 20;

    /** Passes on the file's chunks in order, and then throws unless they match the manifest's digest. */
    void readChunks(Consumer<Chunk> consumer) throws IOException {
        String digest;
        try {
            digest = isIncrement ? readIncrement(consumer) : readRawFile(consumer);
        } catch (IOException exception) {
            throw new IOException("cannot read %s: %s".formatted(path, exception.getMessage()), exception);
        }
        String expectedDigest = isIncrement ? disk.sha256() : disk.sparseSha256();
        if (!digest.equals(expectedDigest)) {
            throw new IOException(
                    "%s is damaged: its digest is %s, and the manifest has %s".formatted(path, digest, expectedDigest));
        }
    }

    private String readIncrement(Consumer<Chunk> consumer) throws IOException {
        MessageDigest digest = Digests.createSha256();
        try (var input =
                new BufferedInputStream(new DigestInputStream(Files.newInputStream(path), digest), READ_BYTES)) {
            var stream = new SparseStreamReader(input);
            checkSize(stream.getSizeBytes());
            for (Chunk chunk = stream.readChunk(); chunk != null; chunk = stream.readChunk()) {
                if (chunk.offset() % BLOCK_BYTES != 0) {
                    throw new IOException("offset=%d is no multiple of %d".formatted(chunk.offset(), BLOCK_BYTES));
                }
                consumer.accept(chunk);
            }
            input.transferTo(OutputStream.nullOutputStream());
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    private String readRawFile(Consumer<Chunk> consumer) throws IOException {
        var digest = new SparseDigest();
        try (var file = new RandomAccessFile(path.toFile(), "r");
                var seeker = new DataSeeker(path)) {
            checkSize(file.length());
            for (long position = seeker.findData(0); position != Volume.NO_DATA; ) {
                long offset = position - position % BLOCK_BYTES;
                byte[] data = new byte[(int) Math.min(READ_BYTES, disk.sizeBytes() - offset)];
                file.seek(offset);
                file.readFully(data);
                for (SparseDigest.Range range : SparseDigest.listRanges(offset, data)) {
                    digest.addRange(range);
                    consumer.accept(new Chunk(
                            range.diskOffset(), Arrays.copyOfRange(data, range.startIndex(), range.endIndex()), false));
                }
                position = seeker.findData(offset + data.length);
            }
        }
        return digest.finishDigest();
    }

    private void checkSize(long sizeBytes) throws IOException {
        if (sizeBytes != disk.sizeBytes()) {
            throw new IOException("size_bytes=%d, expected %d".formatted(sizeBytes, disk.sizeBytes()));
        }
    }
}
