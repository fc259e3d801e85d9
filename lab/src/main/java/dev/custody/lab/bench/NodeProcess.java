package dev.custody.lab.bench.fleet;

import dev.custody.lab.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** What Linux reports about a running node. */
record NodeProcess(long pid) {
    static List<NodeProcess> listProcesses(LocalCluster cluster) {
        return cluster.readState().nodes().stream()
                .map(node -> new NodeProcess(Objects.requireNonNull(node.pid(), node::name)))
                .toList();
    }

    Duration readCpuTime() throws IOException {
        return ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .orElseThrow(() -> new IOException("the node with pid=" + pid + " has exited"));
    }

    long readPeakResidentBytes() throws IOException {
        for (String line : Files.readAllLines(getProcPath("status"))) {
            if (line.startsWith("VmHWM:")) {
                return Long.parseLong(line.replaceAll("\\D", "")) * 1024;
            }
        }
        throw new IOException("the node with pid=" + pid + " has exited");
    }

    long countDescriptors() throws IOException {
        try (Stream<Path> descriptors = Files.list(getProcPath("fd"))) {
            return descriptors.count();
        }
    }

    private Path getProcPath(String name) {
        return Path.of("/proc", Long.toString(pid), name);
    }
}
