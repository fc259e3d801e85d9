package dev.custody.storage;

/** The bytes that the running imports of all stores on one volume have yet to write. Thread-safe. */
public final class ImportSpace {
    private long reservedBytes;

    /** Returns whether {@code byteCount} fit in {@code availableBytes} beside the other imports, and reserves them if so. */
    public synchronized boolean tryReserveBytes(long byteCount, long availableBytes) {
        if (byteCount > Math.max(0, availableBytes - reservedBytes)) {
            return false;
        }
        reservedBytes += byteCount;
        return true;
    }

    public synchronized void releaseBytes(long byteCount) {
        reservedBytes -= byteCount;
    }
}
