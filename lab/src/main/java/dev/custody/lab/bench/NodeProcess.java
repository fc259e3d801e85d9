package dev.custody.lab.bench;

import dev.custody.lab.local.LocalCluster;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.Stream;

/** What Linux reports about a running node. */
public record NodeProcess(long pid) {
    public static List<NodeProcess> listProcesses(LocalCluster cluster) {
        return cluster.readState().nodes().stream()
                .map(node -> new NodeProcess(Objects.requireNonNull(node.pid(), node::name)))
                .toList();
    }

    public Duration readCpuTime() throws IOException {
        return ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .orElseThrow(() -> new IOException("the node with pid=" + pid + " has exited"));
    }

    public long readPeakResidentBytes() throws IOException {
        for (String line : Files.readAllLines(getProcPath("status"))) {
            if (line.startsWith("VmHWM:")) {
                return Long.parseLong(line.replaceAll("\\D", "")) * 1024;
            }
        }
        throw new IOException("the node with pid=" + pid + " has exited");
    }

    public long countDescriptors() throws IOException {
        try (Stream<Path> descriptors = Files.list(getProcPath("fd"))) {
            return descriptors.count();
        }
    }

    /** Returns the counters of proc_pid_io(5). */
    Properties readIoCounters() throws IOException {
        Properties counters = new Properties();
        try (Reader reader = Files.newBufferedReader(getProcPath("io"))) {
            counters.load(reader);
        }
        return counters;
    }

    private Path getProcPath(String name) {
        return Path.of("/proc", Long.toString(pid), name);
    }
}
