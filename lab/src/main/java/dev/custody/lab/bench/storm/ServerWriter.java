package dev.custody.lab.bench.storm;

import dev.custody.cli.client.Deadline;
import dev.custody.cli.nbd.NbdException;
import dev.custody.lab.bench.storm.workload.DiskWrite;
import dev.custody.lab.bench.storm.workload.Side;
import dev.custody.lab.bench.storm.workload.WriteSchedule;
import dev.custody.lab.local.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The servers of one side of a group. They have one write outstanding, so a crash-consistent snapshot holds a prefix of
 * their writes. One thread at a time may use it.
 */
final class ServerWriter implements Closeable {
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(20);
    private static final Duration MAX_OUTAGE = Duration.ofMinutes(2);

    private final GroupDisks disks;
    private final Side side;
    private final Iterator<WriteSchedule.Entry> entries;
    private final LongStream.Builder sendNanos = LongStream.builder();
    private final LongStream.Builder replyNanos = LongStream.builder();
    private WriteSchedule.@Nullable Entry nextEntry;
    private @Nullable Long fencedNanos;

    /** Only on the losing side is a refused write expected. */
    ServerWriter(GroupDisks disks, WriteSchedule schedule, Side side) {
        this.disks = disks;
        this.side = side;
        this.entries = schedule.streamEntries().iterator();
        advanceSchedule();
    }

    /** Sends the writes that precede the start. They attach the disks and open their writer sessions. */
    void attachDisks() throws IOException {
        while (nextEntry != null && nextEntry.dueNanos() == 0) {
            sendWrite(nextEntry.write());
        }
    }

    /** Returns at the end of the schedule, when it is fenced, or on {@code stopSignal}. */
    void runSchedule(long startNanos, CountDownLatch stopSignal) throws IOException {
        try {
            while (nextEntry != null
                    && !stopSignal.await(
                            startNanos + nextEntry.dueNanos() - StormClock.readNanos(), TimeUnit.NANOSECONDS)) {
                sendWrite(nextEntry.write());
            }
        } catch (InterruptedException _) {
            throw new InterruptedIOException("interrupted while writing to export=" + disks.formatExportName(0));
        }
    }

    /** Call it once, after the last write. */
    WriteLog finishLog() {
        return new WriteLog(sendNanos.build().toArray(), replyNanos.build().toArray(), fencedNanos);
    }

    @Override
    public void close() throws IOException {
        disks.close();
    }

    private void sendWrite(DiskWrite write) throws IOException {
        byte[] content = write.generateData();
        long startNanos = StormClock.readNanos();
        try {
            writeThroughAnyGateway(write, content);
        } catch (NbdException refusal) {
            // A negative code is a refused attachment, which follows when the gateway closed the connection first.
            if (side != Side.LOSER
                    || (refusal.getErrorCode() != NbdException.ESHUTDOWN && refusal.getErrorCode() >= 0)) {
                throw refusal;
            }
            fencedNanos = StormClock.readNanos();
            nextEntry = null;
            return;
        }
        replyNanos.add(StormClock.readNanos());
        sendNanos.add(startNanos);
        advanceSchedule();
    }

    /** Repeating the only outstanding write is harmless. */
    private void writeThroughAnyGateway(DiskWrite write, byte[] content) throws IOException {
        Deadline deadline = new Deadline(MAX_OUTAGE);
        while (true) {
            try {
                disks.connectDisk(write.diskIndex()).write(write.offset(), content);
                return;
            } catch (IOException failure) {
                if (failure instanceof NbdException || deadline.hasExpired()) {
                    throw failure;
                }
            }
            disks.switchGateway();
            Polling.sleepFor(RECONNECT_DELAY);
        }
    }

    private void advanceSchedule() {
        nextEntry = entries.hasNext() ? entries.next() : null;
    }
}
