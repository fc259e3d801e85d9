package dev.custody.lab.bench.storm;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;

/**
 * What processes have consumed, from the counters in proc_pid_io(5).
 *
 * @param readCallBytes returned by read calls, from the page cache or not; it includes sockets that are read with read(2)
 * @param deviceReadBytes fetched from the block device
 */
record NodeUsage(double cpuSeconds, long readCallBytes, long deviceReadBytes, long deviceWriteBytes) {
    static NodeUsage readUsage(long pid) throws IOException {
        Properties counters = new Properties();
        try (Reader reader = Files.newBufferedReader(Path.of("/proc", Long.toString(pid), "io"))) {
            counters.load(reader);
        }
        Duration cpuTime = ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .orElseThrow(() -> new IOException("the node with pid=%d has exited".formatted(pid)));
        return new NodeUsage(
                StormClock.toSeconds(cpuTime.toNanos()),
                Long.parseLong(counters.getProperty("rchar")),
                Long.parseLong(counters.getProperty("read_bytes")),
                Long.parseLong(counters.getProperty("write_bytes")));
    }

    NodeUsage addUsage(NodeUsage other) {
        return new NodeUsage(
                cpuSeconds + other.cpuSeconds,
                readCallBytes + other.readCallBytes,
                deviceReadBytes + other.deviceReadBytes,
                deviceWriteBytes + other.deviceWriteBytes);
    }

    NodeUsage subtractUsage(NodeUsage other) {
        return new NodeUsage(
                cpuSeconds - other.cpuSeconds,
                readCallBytes - other.readCallBytes,
                deviceReadBytes - other.deviceReadBytes,
                deviceWriteBytes - other.deviceWriteBytes);
    }
}
