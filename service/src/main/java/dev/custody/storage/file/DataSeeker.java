package dev.custody.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;

/** Skips the holes of a sparse file, which may be on read-only media. */
public final class DataSeeker implements Closeable {
    private final int descriptor;

    public DataSeeker(Path path) throws IOException {
        descriptor = LinuxFileCalls.openFileForReading(path);
    }

    /** Returns the first position from {@code position} on that is in no hole, or {@link Volume#NO_DATA}. */
    public long findData(long position) throws IOException {
        return LinuxFileCalls.findData(descriptor, position);
    }

    @Override
    public void close() throws IOException {
        LinuxFileCalls.closeFile(descriptor);
    }
}
