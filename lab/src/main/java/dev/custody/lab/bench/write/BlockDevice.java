package dev.custody.lab.bench.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads Linux's counters of the block device that holds a directory. */
final class BlockDevice {
    private static final int WRITTEN_SECTORS_FIELD_INDEX = 6;

    private BlockDevice() {}

    /** Returns the bytes that all processes have written to the device; 0 if the file system has none, as tmpfs. */
    static long countWrittenBytes(Path directory) throws IOException {
        long device = (Long) Files.getAttribute(directory, "unix:dev");
        long majorNumber = (device >>> 8) & 0xfff;
        long minorNumber = (device & 0xff) | ((device >>> 12) & 0xfff00);
        Path statistics = Path.of("/sys/dev/block", majorNumber + ":" + minorNumber, "stat");
        if (!Files.exists(statistics)) {
            return 0;
        }
        String[] fields = Files.readString(statistics).strip().split(" +", -1);
        return Long.parseLong(fields[WRITTEN_SECTORS_FIELD_INDEX]) * BlockRequest.SECTOR_BYTES;
    }
}
