package dev.custody.simulator;

import dev.custody.gateway.AttachResult;
import dev.custody.gateway.DiskHandle;
import dev.custody.gateway.ExportName;
import dev.custody.simulation.Scheduler;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * A server's use of one disk. It finds the end of the records once, then appends from memory and reconnects after every
 * error, so two appenders on one disk overwrite each other's records.
 */
final class RecordAppender {
    static final int DISK_BYTES = 32 << 10;
    private static final Duration MAX_REQUEST_INTERVAL = Duration.ofMillis(600);

    private final Scheduler scheduler;
    private final SimulatedNode node;
    private final ExportName export;
    private final long recordValue;
    private final Map<Integer, Long> acknowledgedRecords = new TreeMap<>();
    private SimulatedNode.NodeProcess process;
    private DiskHandle handle;
    private Integer nextIndex;
    private boolean isWaiting;
    private boolean isStopped;
    private boolean isPaused;

    RecordAppender(Scheduler scheduler, SimulatedNode node, ExportName export) {
        this.scheduler = scheduler;
        this.node = node;
        this.export = export;
        recordValue = scheduler.getRandom().nextLong(1, Long.MAX_VALUE);
        scheduleRequest();
    }

    String getDiskName() {
        return export.diskName();
    }

    /** Returns the value of each acknowledged record, by index. */
    Map<Integer, Long> getAcknowledgedRecords() {
        return acknowledgedRecords;
    }

    /** A paused appender attaches, and sends no other request. */
    void setPaused(boolean pauses) {
        isPaused = pauses;
    }

    boolean isPaused() {
        return isPaused;
    }

    /** The next request attaches again. */
    void dropConnection() {
        handle = null;
    }

    boolean hasPendingRequest() {
        return isWaiting;
    }

    void copyMemoryTo(RecordAppender target) {
        target.nextIndex = nextIndex;
    }

    void stopAppending() {
        isStopped = true;
    }

    private void scheduleRequest() {
        if (isStopped) {
            return;
        }
        if (!node.getProcess().equals(process)) {
            process = node.getProcess();
            handle = null;
            isWaiting = false;
        }
        if (!isWaiting) {
            isWaiting = true;
            process.loop().execute(this::sendRequest);
        }
        scheduler.schedule(scheduler.drawDuration(Duration.ZERO, MAX_REQUEST_INTERVAL), this::scheduleRequest);
    }

    private void sendRequest() {
        if (handle == null || handle.isRevoked()) {
            process.gateway().attachDisk(export, "local", result -> {
                handle = result instanceof AttachResult.Attached attached ? attached.handle() : null;
                isWaiting = false;
            });
        } else if (isPaused) {
            isWaiting = false;
        } else if (nextIndex == null) {
            handle.readData(0, DISK_BYTES, reply -> {
                nextIndex = reply.error() == null ? countRecords(reply.data()) : null;
                isWaiting = false;
            });
        } else {
            byte[] record = ByteBuffer.allocate(Long.BYTES).putLong(recordValue).array();
            handle.writeData((long) nextIndex * Long.BYTES, record, error -> {
                if (error == null) {
                    acknowledgedRecords.put(nextIndex++, recordValue);
                }
                isWaiting = false;
            });
        }
    }

    private static int countRecords(byte[] image) {
        LongBuffer records = ByteBuffer.wrap(image).asLongBuffer();
        int recordCount = 0;
        while (records.get(recordCount) != 0) {
            recordCount++;
        }
        return recordCount;
    }
}
