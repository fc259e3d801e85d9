package dev.custody.lab.bench.write;

import dev.custody.lab.bench.storm.PageCache;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.SplittableRandom;

/** The rates at which one thread writes and syncs a new file, and reads it with a cold page cache. */
record DiskLimit(double writeMbPerSecond, double readMbPerSecond) {
    private static final int BUFFER_BYTES = 1 << 20;

    static DiskLimit measureDisk(Path directory, long byteCount) throws IOException {
        byte[] content = new byte[BUFFER_BYTES];
        new SplittableRandom(1).nextBytes(content);
        ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES).put(content);
        Path file = Files.createTempFile(directory, "disk-limit-", "");
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            long startNanos = System.nanoTime();
            for (long position = 0; position < byteCount; ) {
                position += channel.write(buffer.clear(), position);
            }
            channel.force(false);
            double writeRate = computeRate(byteCount, startNanos);
            PageCache.evictFiles(file);
            startNanos = System.nanoTime();
            for (long position = 0; position < byteCount; ) {
                position += channel.read(buffer.clear(), position);
            }
            return new DiskLimit(writeRate, computeRate(byteCount, startNanos));
        } finally {
            Files.delete(file);
        }
    }

    double computeCopySeconds(long byteCount, int copyCount) {
        return byteCount / 1e6 * (1 / readMbPerSecond + copyCount / writeMbPerSecond);
    }

    private static double computeRate(long byteCount, long startNanos) {
        return Throughput.computeRatio(byteCount * 1e3, (double) (System.nanoTime() - startNanos));
    }
}
