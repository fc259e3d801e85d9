package dev.custody.cli.nbd;

import static dev.custody.lab.acceptance.Payloads.createPayload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.custody.lab.local.PortBlock;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.ConnectException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client verifies Custody's server elsewhere, so here it is checked against an independent one: qemu-nbd. */
class NbdClientIT {
    private static final long DISK_BYTES = 9L << 30;

    private PortBlock ports;
    private Process server;
    private URI serverUrl;
    private NbdClient client;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        Path image = directory.resolve("disk.raw");
        try (RandomAccessFile file = new RandomAccessFile(image.toFile(), "rw")) {
            file.setLength(DISK_BYTES);
        }
        ports = PortBlock.reserveBlock();
        int port = ports.allocatePort();
        serverUrl = URI.create("nbd://127.0.0.1:" + port);
        server = new ProcessBuilder(
                        "qemu-nbd",
                        "--format=raw",
                        "--bind=127.0.0.1",
                        "--port=" + port,
                        "--export-name=disk",
                        "--persistent",
                        "--shared=2",
                        image.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        client = await().ignoreException(ConnectException.class)
                .until(() -> NbdClient.connect(serverUrl, "disk"), Objects::nonNull);
    }

    @AfterEach
    void stopServer() throws Exception {
        server.destroyForcibly().waitFor();
        client.close();
        ports.close();
    }

    @Test
    void readsBackPipelinedWritesAndZeroes() throws IOException {
        byte[] expected = createPayload(1, 1 << 20);
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        for (int offset = 0; offset < expected.length; offset += 4096) {
            writes.add(client.writeAsync(offset, Arrays.copyOfRange(expected, offset, offset + 4096)));
        }
        for (CompletableFuture<Void> write : writes) {
            client.awaitReply(write);
        }
        client.writeZeroes(5000, 70_000);
        Arrays.fill(expected, 5000, 75_000, (byte) 0);
        client.flush();

        assertThat(client.getSizeBytes()).isEqualTo(DISK_BYTES);
        assertThat(client.isReadOnly()).isFalse();
        assertThat(client.read(0, 2 << 20)).isEqualTo(Arrays.copyOf(expected, 2 << 20));
    }

    @Test
    void listsDataExtentsBeyondOneRequestsLength() throws IOException {
        byte[] data = new byte[1 << 20];
        Arrays.fill(data, (byte) 7);
        client.write(8L << 30, data);
        client.flush();

        assertThat(client.listDataExtents()).containsExactly(new NbdClient.Extent(8L << 30, data.length, false));
    }

    @Test
    void reportsErrorCodesAndStaysUsable() throws IOException {
        assertThatExceptionOfType(NbdException.class)
                .isThrownBy(() -> client.write(DISK_BYTES, new byte[512]))
                .withMessageContaining("past EOF")
                .extracting(NbdException::getErrorCode)
                .isEqualTo(NbdException.EINVAL);
        assertThatExceptionOfType(NbdException.class)
                .isThrownBy(() -> client.read(DISK_BYTES, 512))
                .extracting(NbdException::getErrorCode)
                .isEqualTo(NbdException.EINVAL);
        assertThat(client.read(0, 512)).containsOnly(0);
    }

    @Test
    void reportsARefusedExport() {
        assertThatExceptionOfType(NbdException.class)
                .isThrownBy(() -> NbdClient.connect(serverUrl, "missing"))
                .withMessageContaining("export=missing was refused");
    }

    @Test
    void failsRequestsAfterTheServerExits() throws InterruptedException {
        server.destroyForcibly().waitFor();

        assertThatIOException().isThrownBy(() -> client.read(0, 512)).withMessageContaining("ended");
    }
}
