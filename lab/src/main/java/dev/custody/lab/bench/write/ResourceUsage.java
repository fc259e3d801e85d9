package dev.custody.lab.bench.write;

import dev.custody.lab.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** What a region's processes have used so far. {@code diskBytes} is the kernel's count of bytes written to storage. */
record ResourceUsage(Duration cpuTime, long diskBytes) {
    private static final String WRITTEN_BYTES_PREFIX = "write_bytes: ";

    static ResourceUsage measureNodes(List<LocalNode> nodes) throws IOException {
        Duration cpuTime = Duration.ZERO;
        long diskBytes = 0;
        for (LocalNode node : nodes) {
            long pid = Objects.requireNonNull(node.pid(), node.name());
            cpuTime = cpuTime.plus(ProcessHandle.of(pid)
                    .flatMap(process -> process.info().totalCpuDuration())
                    .orElseThrow(() -> new IOException("node=%s has exited".formatted(node.name()))));
            diskBytes += Files.readAllLines(Path.of("/proc", Long.toString(pid), "io")).stream()
                    .filter(line -> line.startsWith(WRITTEN_BYTES_PREFIX))
                    .mapToLong(line -> Long.parseLong(line.substring(WRITTEN_BYTES_PREFIX.length())))
                    .sum();
        }
        return new ResourceUsage(cpuTime, diskBytes);
    }

    ResourceUsage subtractUsage(ResourceUsage earlier) {
        return new ResourceUsage(cpuTime.minus(earlier.cpuTime), diskBytes - earlier.diskBytes);
    }
}
