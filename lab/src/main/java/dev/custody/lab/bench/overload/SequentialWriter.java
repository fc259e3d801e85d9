package dev.custody.lab.bench.overload;

import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.overload.OverloadParameters.Workload;
import dev.custody.lab.bench.storm.workload.OverwrittenDisk;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;

/**
 * Writes one disk in address order with one write outstanding, so every snapshot holds a prefix of the writes. It
 * does not make up for lost time. Its results may be read once {@link #writeUntilStopped} has returned.
 */
final class SequentialWriter {
    private final Workload workload;
    private final OverwrittenDisk content;

    /** From the request to the reply, for each write in order. */
    private final List<TimeWindow> writeTimes = new ArrayList<>();

    /** The number of writes whose range holds the base. */
    private int baseWriteCount;

    SequentialWriter(Workload workload) {
        this.workload = workload;
        this.content = new OverwrittenDisk(workload.data(), createRandom(0).nextLong());
    }

    Workload getWorkload() {
        return workload;
    }

    List<TimeWindow> listWriteTimes() {
        return writeTimes;
    }

    /** Writes the data that the writes of {@code duration} will replace, if their kind has any. */
    void writeBase(NbdClient disk, Duration duration) throws IOException {
        double byteCount = content.hasBase() ? workload.offeredBytesPerSecond() * duration.toSeconds() : 0;
        for (; computeOffset(baseWriteCount) < byteCount; baseWriteCount++) {
            long offset = computeOffset(baseWriteCount);
            disk.write(offset, content.generateBase(offset, workload.writeBytes()));
        }
    }

    void writeUntilStopped(NbdClient disk, CountDownLatch stopSignal) throws IOException {
        long intervalNanos = Math.round(workload.writeBytes() * 1e9 / workload.offeredBytesPerSecond());
        long dueNanos = System.nanoTime() + createRandom(-1).nextLong(intervalNanos + 1);
        try {
            while (!stopSignal.await(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                int writeIndex = writeTimes.size();
                byte[] data = generateData(writeIndex);
                long sendNanos = System.nanoTime();
                disk.write(computeOffset(writeIndex), data);
                writeTimes.add(TimeWindow.endNow(sendNanos));
                dueNanos = Math.max(dueNanos + intervalNanos, sendNanos);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while writing to group=" + workload.groupName());
        }
    }

    /** Returns how many writes {@code disk} holds, or throws if it is not exactly a prefix of them. */
    int verifyPrefix(NbdClient disk) throws IOException {
        long dataBytes = disk.listDataExtents().stream()
                .mapToLong(NbdClient.Extent::length)
                .sum();
        long storedCount = Math.max(baseWriteCount, Math.ceilDiv(dataBytes, workload.writeBytes()));
        int writeCount = 0;
        for (int writeIndex = 0; writeIndex < storedCount; writeIndex++) {
            long offset = computeOffset(writeIndex);
            byte[] data = disk.read(offset, workload.writeBytes());
            if (writeIndex == writeCount && Arrays.equals(data, generateData(writeIndex))) {
                writeCount++;
            } else if (writeIndex >= baseWriteCount
                    || !Arrays.equals(data, content.generateBase(offset, data.length))) {
                throw new IOException("the standby of group=%s holds dataBytes=%d, but differs at offset=%d"
                        .formatted(workload.groupName(), dataBytes, offset));
            }
        }
        return writeCount;
    }

    DoubleStream streamLatencySeconds(TimeWindow window) {
        return writeTimes.stream().filter(window::overlaps).mapToDouble(TimeWindow::getSeconds);
    }

    /** Returns the bytes acknowledged in each whole second of {@code window}. */
    List<Long> countBytesBySecond(TimeWindow window) {
        long[] byteCounts = new long[window.countWholeSeconds()];
        for (TimeWindow write : writeTimes) {
            long second = Math.floorDiv(write.endNanos() - window.startNanos(), TimeUnit.SECONDS.toNanos(1));
            if (second >= 0 && second < byteCounts.length) {
                byteCounts[(int) second] += workload.writeBytes();
            }
        }
        return Arrays.stream(byteCounts).boxed().toList();
    }

    private byte[] generateData(int writeIndex) {
        return content.generateChanges(computeOffset(writeIndex), workload.writeBytes());
    }

    private long computeOffset(int writeIndex) {
        return (long) writeIndex * workload.writeBytes();
    }

    private SplittableRandom createRandom(int streamIndex) {
        return new SplittableRandom(((long) workload.groupName().hashCode() << Integer.SIZE) + streamIndex);
    }
}
