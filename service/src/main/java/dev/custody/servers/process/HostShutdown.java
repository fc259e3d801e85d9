package dev.custody.servers.process;

import dev.custody.model.Names;
import dev.custody.servers.ServerInstance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The order to stop a node's managed servers and start no others. It ends when the machine reboots. */
public final class HostShutdown {
    private final Path dataDirectory;
    private final Path directory;
    private final Path file;

    public HostShutdown(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        directory = dataDirectory.resolve("servers");
        // No group's directory has this name.
        file = directory.resolve(".shutdown");
    }

    public void beginShutdown() throws IOException {
        if (!Files.exists(dataDirectory.resolve("identity.json"))) {
            // No node has run here, and its first start would refuse a directory with files.
            return;
        }
        if (!Files.isDirectory(directory)) {
            // The node must own the directory, whoever runs this.
            Files.setOwner(Files.createDirectories(directory), Files.getOwner(dataDirectory));
        }
        // A link needs no free block.
        Files.deleteIfExists(file);
        Files.createSymbolicLink(file, Path.of(ProcessStatus.readMachineBootId()));
    }

    public void cancelShutdown() throws IOException {
        Files.deleteIfExists(file);
    }

    public boolean isInProgress() throws IOException {
        return Files.isSymbolicLink(file)
                && Files.readSymbolicLink(file).toString().equals(ProcessStatus.readMachineBootId());
    }

    /** Returns whether a shutdown has killed the server's latest instance. */
    public boolean wasKilled(String groupName, String serverName) {
        return Files.isSymbolicLink(getKillMarker(groupName, serverName));
    }

    void recordKill(ServerInstance instance) throws IOException {
        if (!wasKilled(instance.groupName(), instance.serverName())) {
            Files.createSymbolicLink(
                    getKillMarker(instance.groupName(), instance.serverName()),
                    Path.of(instance.instanceId().toString()));
        }
    }

    void clearKill(ServerInstance instance) throws IOException {
        Files.deleteIfExists(getKillMarker(instance.groupName(), instance.serverName()));
    }

    private Path getKillMarker(String groupName, String serverName) {
        return directory
                .resolve(Names.checkName("group", groupName))
                .resolve(Names.checkName("server", serverName) + ".killed");
    }
}
