package dev.custody.servers.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewaySocketTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 200})
    void rebindsPrivateSocketAtAnyPathLength(int nameLength, @TempDir Path parentDirectory) throws IOException {
        Path dataDirectory = parentDirectory.resolve("d".repeat(nameLength));
        Path workingDirectory = Files.createDirectories(dataDirectory.resolve("servers/orders"));
        var socket = new GatewaySocket(dataDirectory);

        socket.bindSocket(GatewaySocketTest::bindAndClose);
        socket.bindSocket(GatewaySocketTest::bindAndClose);

        Path clientPath = socket.formatClientPath(workingDirectory);
        assertThat(clientPath.toString()).hasSizeLessThan(108);
        Path socketFile = workingDirectory.resolve(clientPath).toRealPath();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(socketFile.getParent())))
                .isEqualTo("rwx------");
    }

    private static void bindAndClose(Path path) {
        try (var listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            listener.bind(UnixDomainSocketAddress.of(path));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
