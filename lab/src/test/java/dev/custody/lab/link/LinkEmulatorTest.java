package dev.custody.lab.link;

import static dev.custody.lab.acceptance.Payloads.createPayload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.custody.lab.local.PortBlock;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Durations are only bounded from below, which a slow machine cannot violate. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LinkEmulatorTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final int SILENCE_MILLIS = 200;
    private static final int MAX_CONNECTION_COUNT = 8;

    private record Connection(Socket north, Socket south) {}

    private final List<Closeable> resources = new ArrayList<>();
    private ServerSocket southListener;
    private int routePort;
    private URI controlUrl;
    private LinkControl control;

    @BeforeEach
    void startEmulator(@TempDir Path directory) throws IOException {
        PortBlock ports = registerResource(PortBlock.reserveBlock());
        southListener = registerResource(new ServerSocket(ports.allocatePort(), 50, LOOPBACK));
        routePort = ports.allocatePort();
        int controlPort = ports.allocatePort();
        registerResource(new LinkEmulator(
                new LinkConfiguration(
                        controlPort,
                        Files.writeString(directory.resolve("token"), "secret\n"),
                        new LinkSettings(2, 10_000_000_000L),
                        List.of(new LinkConfiguration.Route(routePort, southListener.getLocalPort(), false))),
                MAX_CONNECTION_COUNT));
        controlUrl = URI.create("http://127.0.0.1:" + controlPort);
        control = new LinkControl(controlUrl, "secret");
    }

    @AfterEach
    void closeResources() throws IOException {
        for (Closeable resource : resources.reversed()) {
            resource.close();
        }
    }

    @Test
    void relaysBothDirectionsWithHalfCloseAndCountsTheirBytes() throws Exception {
        Connection connection = openConnection();
        byte[] request = createPayload(1, 20_000_000);
        byte[] response = createPayload(2, 12_345);

        sendAndShutDown(connection.north(), request);
        assertThat(connection.south().getInputStream().readAllBytes()).isEqualTo(request);
        sendAndShutDown(connection.south(), response);
        assertThat(connection.north().getInputStream().readAllBytes()).isEqualTo(response);

        assertThat(control.getStatus().northToSouthBytes()).isEqualTo(request.length);
        assertThat(control.getStatus().southToNorthBytes()).isEqualTo(response.length);
    }

    @Test
    void delaysARoundTripByTheRtt() throws IOException {
        Connection connection = openConnection();
        control.updateSettings(new LinkSettings(300, 10_000_000_000L));

        long startNanos = System.nanoTime();
        exchangeByte(connection);

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(300));
    }

    @Test
    void sharesOneRateCapAmongConnections() throws Exception {
        List<Connection> connections = List.of(openConnection(), openConnection(), openConnection(), openConnection());
        control.updateSettings(new LinkSettings(0, 16_000_000));

        long startNanos = System.nanoTime();
        connections.forEach(connection -> sendAndShutDown(connection.north(), new byte[250_000]));
        for (Connection connection : connections) {
            assertThat(connection.south().getInputStream().readAllBytes()).hasSize(250_000);
        }

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(499));
    }

    @Test
    void appliesBackpressureFromAStalledReceiverWithoutBlockingOtherConnections() throws Exception {
        Connection stalled = openConnection();
        byte[] data = createPayload(1, 100_000_000);
        Future<?> sender = sendAndShutDown(stalled.north(), data);
        await().until(() -> control.getStatus().northToSouthBytes() > 0);

        Connection other = openConnection();
        for (int exchangeIndex = 0; exchangeIndex < 100; exchangeIndex++) {
            exchangeByte(other);
        }

        assertThat(sender).isNotDone();
        assertThat(stalled.south().getInputStream().readAllBytes()).isEqualTo(data);
    }

    @Test
    void hidesDataClosesAndNewConnectionsDuringACut() throws Exception {
        Connection connection = openConnection();
        control.cutLink();

        connection.north().getOutputStream().write(7);
        connection.north().close();
        Socket newClient = registerResource(new Socket(LOOPBACK, routePort));
        assertSilence(connection.south());
        assertSilence(newClient);
        southListener.setSoTimeout(SILENCE_MILLIS);
        assertThatExceptionOfType(SocketTimeoutException.class).isThrownBy(southListener::accept);
        assertThat(control.getStatus().northToSouthBytes()).isZero();

        control.healLink();
        southListener.setSoTimeout(0);
        assertThat(connection.south().getInputStream().readAllBytes()).containsExactly(7);
        exchangeByte(new Connection(newClient, registerResource(southListener.accept())));
    }

    @Test
    void leavesNoHoleInAStreamAcrossCuts() throws Exception {
        control.updateSettings(new LinkSettings(20, 400_000_000));
        Connection connection = openConnection();
        byte[] data = createPayload(1, 20_000_000);
        sendAndShutDown(connection.north(), data);
        FutureTask<byte[]> receiver =
                new FutureTask<>(() -> connection.south().getInputStream().readAllBytes());
        Thread.startVirtualThread(receiver);

        while (!receiver.isDone()) {
            long bytesAtCut = control.cutLink().northToSouthBytes();
            Thread.sleep(20);
            assertThat(control.getStatus().northToSouthBytes()).isEqualTo(bytesAtCut);
            control.healLink();
            Thread.sleep(20);
        }

        assertThat(receiver.get()).isEqualTo(data);
    }

    @Test
    void closesAConnectionToANodeThatIsDown() throws IOException {
        southListener.close();

        assertThat(registerResource(new Socket(LOOPBACK, routePort))
                        .getInputStream()
                        .read())
                .isEqualTo(-1);
    }

    @Test
    void defersAConnectionBeyondTheLimitUntilAnotherCloses() throws IOException {
        List<Connection> connections = new ArrayList<>();
        while (connections.size() < MAX_CONNECTION_COUNT) {
            connections.add(openConnection());
        }

        Socket deferredClient = registerResource(new Socket(LOOPBACK, routePort));
        southListener.setSoTimeout(SILENCE_MILLIS);
        assertThatExceptionOfType(SocketTimeoutException.class).isThrownBy(southListener::accept);

        connections.getFirst().north().close();
        connections.getFirst().south().close();
        southListener.setSoTimeout(0);
        exchangeByte(new Connection(deferredClient, registerResource(southListener.accept())));
    }

    @Test
    void refusesAWrongToken() throws IOException {
        assertThatIOException()
                .isThrownBy(new LinkControl(controlUrl, "wrong")::cutLink)
                .withMessageContaining("401");
        assertThat(control.getStatus().cut()).isFalse();
    }

    private Connection openConnection() throws IOException {
        return new Connection(
                registerResource(new Socket(LOOPBACK, routePort)), registerResource(southListener.accept()));
    }

    private <T extends Closeable> T registerResource(T resource) {
        resources.add(resource);
        return resource;
    }

    private static void exchangeByte(Connection connection) throws IOException {
        connection.north().getOutputStream().write(1);
        assertThat(connection.south().getInputStream().read()).isEqualTo(1);
        connection.south().getOutputStream().write(2);
        assertThat(connection.north().getInputStream().read()).isEqualTo(2);
    }

    private static void assertSilence(Socket socket) throws IOException {
        socket.setSoTimeout(SILENCE_MILLIS);
        assertThatExceptionOfType(SocketTimeoutException.class).isThrownBy(socket.getInputStream()::read);
        socket.setSoTimeout(0);
    }

    private static Future<?> sendAndShutDown(Socket socket, byte[] data) {
        FutureTask<Void> sender = new FutureTask<>(() -> {
            socket.getOutputStream().write(data);
            socket.shutdownOutput();
            return null;
        });
        Thread.startVirtualThread(sender);
        return sender;
    }
}
