package dev.custody.lab.bench;

import dev.custody.lab.local.LocalNode;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Properties;

/**
 * What processes have consumed, from the counters in proc_pid_io(5).
 *
 * @param readCallBytes returned by read calls, from the page cache or not; it includes sockets that are read with read(2)
 * @param deviceReadBytes fetched from the block device
 */
public record NodeUsage(double cpuSeconds, long readCallBytes, long deviceReadBytes, long deviceWriteBytes) {
    public static NodeUsage sumUsage(List<LocalNode> nodes) throws IOException {
        var total = new NodeUsage(0, 0, 0, 0);
        for (LocalNode node : nodes) {
            total = total.addUsage(readUsage(Objects.requireNonNull(node.pid(), node.name())));
        }
        return total;
    }

    public static NodeUsage readUsage(long pid) throws IOException {
        var process = new NodeProcess(pid);
        Properties counters = process.readIoCounters();
        return new NodeUsage(
                process.readCpuTime().toMillis() / 1000.0,
                Long.parseLong(counters.getProperty("rchar")),
                Long.parseLong(counters.getProperty("read_bytes")),
                Long.parseLong(counters.getProperty("write_bytes")));
    }

    public NodeUsage addUsage(NodeUsage other) {
        return new NodeUsage(
                cpuSeconds + other.cpuSeconds,
                readCallBytes + other.readCallBytes,
                deviceReadBytes + other.deviceReadBytes,
                deviceWriteBytes + other.deviceWriteBytes);
    }

    public NodeUsage subtractUsage(NodeUsage other) {
        return new NodeUsage(
                cpuSeconds - other.cpuSeconds,
                readCallBytes - other.readCallBytes,
                deviceReadBytes - other.deviceReadBytes,
                deviceWriteBytes - other.deviceWriteBytes);
    }
}
