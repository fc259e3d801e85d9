package dev.custody.servers.process;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.function.Consumer;

/** The Unix socket {@code DATA/gateway/nbd.sock}. It has no authentication, so only the node's user may reach it. */
final class GatewaySocket {
    private static final String SOCKET_NAME = "nbd.sock";

    /** The size of {@code sun_path} in unix(7), without its terminator. */
    private static final int MAX_PATH_BYTES = 107;

    private final Path directory;

    GatewaySocket(Path dataDirectory) {
        directory = dataDirectory.toAbsolutePath().normalize().resolve("gateway");
    }

    boolean hasDirectory() {
        return Files.isDirectory(directory);
    }

    /** Prefers the absolute path, which stays valid if the data directory is replaced. */
    Path formatClientPath(Path workingDirectory) {
        Path socket = directory.resolve(SOCKET_NAME);
        return socket.toString().getBytes(StandardCharsets.UTF_8).length <= MAX_PATH_BYTES
                ? socket
                : workingDirectory.relativize(socket);
    }

    /** Removes an earlier run's socket, and calls {@code bind} with a short path that is valid during the call. */
    void bindSocket(Consumer<Path> bind) throws IOException {
        Files.setPosixFilePermissions(Files.createDirectories(directory), PosixFilePermissions.fromString("rwx------"));
        Files.deleteIfExists(directory.resolve(SOCKET_NAME));
        try (var _ = FileChannel.open(directory)) {
            bind.accept(findDescriptorLink(directory.toRealPath()).resolve(SOCKET_NAME));
        }
    }

    private static Path findDescriptorLink(Path openDirectory) throws IOException {
        try (DirectoryStream<Path> links = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
            for (Path link : links) {
                if (isLinkTo(link, openDirectory)) {
                    return link;
                }
            }
        }
        throw new IOException("/proc/self/fd has no descriptor of directory=" + openDirectory);
    }

    private static boolean isLinkTo(Path link, Path target) throws IOException {
        try {
            return Files.readSymbolicLink(link).equals(target);
        } catch (NoSuchFileException _) {
            // Another thread has closed its descriptor.
            return false;
        }
    }
}
