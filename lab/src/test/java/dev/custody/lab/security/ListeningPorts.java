package dev.custody.lab.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Asks the kernel on which TCP ports a process listens. */
final class ListeningPorts {
    private static final String LISTEN_STATE = "0A";

    private ListeningPorts() {}

    static Set<Integer> listPorts(long pid) throws IOException {
        Path process = Path.of("/proc", Long.toString(pid));
        Set<String> descriptors = listDescriptorTargets(process);
        Set<Integer> ports = new TreeSet<>();
        for (Path table : List.of(process.resolve("net/tcp"), process.resolve("net/tcp6"))) {
            for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
                String[] columns = line.strip().split("\\s+", -1);
                if (columns[3].equals(LISTEN_STATE) && descriptors.contains("socket:[" + columns[9] + "]")) {
                    ports.add(Integer.parseInt(columns[1].substring(columns[1].indexOf(':') + 1), 16));
                }
            }
        }
        return ports;
    }

    private static Set<String> listDescriptorTargets(Path process) throws IOException {
        Set<String> targets = new HashSet<>();
        try (Stream<Path> descriptors = Files.list(process.resolve("fd"))) {
            for (Path descriptor : descriptors.toList()) {
                try {
                    targets.add(Files.readSymbolicLink(descriptor).toString());
                } catch (NoSuchFileException _) {
                    // It has been closed since the listing.
                }
            }
        }
        return targets;
    }
}
