package dev.custody.servers.process;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Sends commands to a virtual machine over QMP, QEMU's JSON protocol. */
final class QemuMonitor {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    /** A frozen machine must not delay its SIGKILL. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private QemuMonitor() {}

    /** Asks the guest to shut down. QEMU exits once it has. */
    static void pressPowerButton(long pid, String socketName) throws IOException {
        // A socket's path is limited to 107 bytes, which a data directory's may exceed.
        Path socket = Path.of("/proc/" + pid + "/cwd", socketName);
        var exchange = new FutureTask<>(() -> sendCommands(socket, List.of("qmp_capabilities", "system_powerdown")));
        Thread.startVirtualThread(exchange);
        try {
            exchange.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException | InterruptedException exception) {
            // The interrupt closes the channel.
            exchange.cancel(true);
            throw new IOException(
                    "the monitor at socket=%s did not accept system_powerdown: %s".formatted(socket, exception),
                    exception);
        }
    }

    /** Returns the last reply. The greeting and events are skipped. */
    private static JsonNode sendCommands(Path socket, List<String> commands) throws IOException {
        try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(socket))) {
            MappingIterator<JsonNode> messages =
                    MAPPER.readerFor(JsonNode.class).readValues(Channels.newInputStream(channel));
            JsonNode message = messages.nextValue();
            for (String command : commands) {
                Channels.newOutputStream(channel).write(MAPPER.writeValueAsBytes(Map.of("execute", command)));
                do {
                    message = messages.nextValue();
                } while (message.has("event"));
                if (!message.has("return")) {
                    throw new IOException("command=%s failed: %s".formatted(command, message));
                }
            }
            return message;
        }
    }
}
