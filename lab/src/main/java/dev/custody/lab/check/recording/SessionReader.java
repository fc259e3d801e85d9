package dev.custody.lab.check.recording;

import dev.custody.lab.check.history.CellRun;
import dev.custody.lab.check.history.Event;
import dev.custody.lab.check.history.Event.ConnectionFailure;
import dev.custody.lab.check.history.Event.Read;
import dev.custody.lab.check.history.Event.Session;
import dev.custody.lab.check.history.Interval;
import dev.custody.lab.local.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Reads a session's latest writes back through one gateway, while the session goes on writing. */
final class SessionReader {
    /** A reader does not wait for replies, so a paused node finds reads that were sent long after it stopped. */
    private static final Duration READ_INTERVAL = Duration.ofMillis(100);

    private static final int MAX_READ_CELL_COUNT = 2048;

    private final RecordingContext context;
    private final Session session;
    private final Gateway gateway;
    private final Supplier<CellRun> getLatestWrite;
    private boolean stopped;

    SessionReader(RecordingContext context, Session session, Gateway gateway, Supplier<CellRun> getLatestWrite) {
        this.context = context;
        this.session = session;
        this.gateway = gateway;
        this.getLatestWrite = getLatestWrite;
    }

    void readUntilStopped() {
        while (!isStopped() && !Thread.currentThread().isInterrupted()) {
            try {
                Polling.sleepFor(READ_INTERVAL);
                readUntilFailure();
            } catch (IOException _) {
                // The node is down or paused, or the region is no longer active.
            }
        }
    }

    /** Nothing is recorded after this returns, because a later reply could show the next session's writes. */
    synchronized void stopReading() {
        stopped = true;
    }

    private void readUntilFailure() throws IOException {
        long connectMicros = context.history.getNowMicros();
        var failed = new AtomicBoolean();
        try (var disks = DiskConnections.connectGroup(context.workload, gateway, session.group(), session.epoch())) {
            while (!isStopped() && !failed.get()) {
                long startMicros = context.history.getNowMicros();
                var _ = disks.readCells(chooseCells()).whenComplete((runs, failure) -> {
                    if (failure == null) {
                        Interval time = context.history.getIntervalSince(startMicros);
                        recordEvent(new Read(session.group(), session.sessionId(), gateway.name(), time, runs));
                    } else if (!failed.getAndSet(true)) {
                        Interval time = context.history.getIntervalSince(connectMicros);
                        recordEvent(new ConnectionFailure(
                                session.group(), session.region(), gateway.name(), time, "read: " + failure));
                    }
                });
                Polling.sleepFor(READ_INTERVAL);
            }
        }
    }

    /** Starts before the write, to include the neighbours with which it shares a block. */
    private CellRun chooseCells() {
        CellRun write = getLatestWrite.get();
        int diskStart = CellCodec.getDiskIndex(write) * CellCodec.CELLS_PER_DISK;
        int startCell = Math.max(diskStart, write.startCell() - MAX_READ_CELL_COUNT / 2);
        int endCell = Math.min(
                diskStart + context.workload.diskBytes() / CellCodec.CELL_BYTES, startCell + MAX_READ_CELL_COUNT);
        return new CellRun(startCell, endCell, CellRun.ZERO);
    }

    private synchronized boolean isStopped() {
        return stopped;
    }

    private synchronized void recordEvent(Event event) {
        if (!stopped) {
            context.history.appendEvent(event);
        }
    }
}
