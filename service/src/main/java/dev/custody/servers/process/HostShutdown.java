package dev.custody.servers.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The order to stop a node's managed servers and start no others. It ends when the machine reboots. */
public final class HostShutdown {
    private final Path file;

    public HostShutdown(Path dataDirectory) {
        // No group's directory has this name.
        file = dataDirectory.resolve("servers").resolve(".shutdown");
    }

    public void beginShutdown() throws IOException {
        if (!Files.isDirectory(file.resolveSibling("."))) {
            // No server has ever run, and the node must own this directory.
            return;
        }
        // A link needs no free block.
        Files.deleteIfExists(file);
        Files.createSymbolicLink(file, Path.of(ProcessStatus.readMachineBootId()));
    }

    public void cancelShutdown() throws IOException {
        Files.deleteIfExists(file);
    }

    boolean isInProgress() throws IOException {
        return Files.isSymbolicLink(file)
                && Files.readSymbolicLink(file).toString().equals(ProcessStatus.readMachineBootId());
    }
}
