package dev.custody.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.runtime.DescriptorBudget;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class ApiConnectionLimitTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @AutoClose
    private final ApiFixture api = new ApiFixture();

    @AutoClose("shutdownNow")
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

    private final List<Socket> sockets = new CopyOnWriteArrayList<>();

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void servesATokenAlthoughBusyConnectionsWithoutOneFillTheLimit() throws IOException {
        Future<?> _ = executor.scheduleWithFixedDelay(this::extendHeaders, 0, 200, TimeUnit.MILLISECONDS);
        for (int index = 0; index < DescriptorBudget.MAX_API_CONNECTION_COUNT; index++) {
            Socket socket = openSocket();
            sendText(socket, "GET /v1/health HTTP/1.1\r\nX-Filler: ");
            sockets.add(socket);
        }

        try (Socket client = openSocket()) {
            sendText(
                    client,
                    "GET /v1/caller HTTP/1.1\r\nHost: a\r\nAuthorization: %s\r\n\r\n".formatted(api.authorization));

            await().atMost(TIMEOUT).until(() -> client.getInputStream().available() > 0);
            assertThat(new BufferedReader(new InputStreamReader(client.getInputStream(), US_ASCII)).readLine())
                    .contains("200");
        }
    }

    private void extendHeaders() {
        for (Socket socket : sockets) {
            try {
                sendText(socket, "a");
            } catch (IOException _) {
                // The server has closed it.
            }
        }
    }

    private Socket openSocket() throws IOException {
        return new Socket(InetAddress.getLoopbackAddress(), api.server.getPort());
    }

    private static void sendText(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(US_ASCII));
    }
}
