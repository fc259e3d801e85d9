package dev.custody.servers.process;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Lets concurrent callers share a {@link ProcessScan}, so that stopping N servers does not take N scans of N processes. */
final class ProcessScanner {
    /** Fair, so that the callers of one scan take it before the next scan starts. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private final AtomicLong startedScanCount = new AtomicLong();
    private @Nullable ProcessScan latestScan;
    private long latestScanNumber;

    /** Returns a scan that began after this call. */
    ProcessScan scanProcesses() throws IOException {
        long outdatedScanNumber = startedScanCount.get();
        lock.lock();
        try {
            if (latestScan == null || latestScanNumber <= outdatedScanNumber) {
                long scanNumber = startedScanCount.incrementAndGet();
                latestScan = latestScan == null ? ProcessScan.scanProcesses() : latestScan.scanAgain();
                latestScanNumber = scanNumber;
            }
            return latestScan;
        } finally {
            lock.unlock();
        }
    }

    long countScans() {
        return startedScanCount.get();
    }
}
