package dev.custody.servers.process;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.custody.servers.ServerDriver.State;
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

/** Sends commands over QMP, QEMU's JSON protocol, to {@code socketName} in the working directory of {@code pid}. */
record QemuMonitor(long pid, String socketName) {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    /** A frozen machine must not delay its SIGKILL. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** Asks the guest to shut down. QEMU exits once it has. */
    void pressPowerButton() throws IOException {
        if (runCommand("query-status").path("status").asText().equals("paused")) {
            runCommand("cont");
        }
        runCommand("system_powerdown");
    }

    /** QEMU pauses a guest at ENOSPC. This resumes it, which repeats the write and pauses it again if that fails. */
    State inspectAndResume() throws IOException {
        return switch (runCommand("query-status").path("status").asText()) {
            case "running" -> State.RUNNING;
            case "io-error" -> {
                runCommand("cont");
                yield State.OUT_OF_SPACE;
            }
            default -> State.PAUSED;
        };
    }

    private JsonNode runCommand(String command) throws IOException {
        // A socket's path is limited to 107 bytes, which a data directory's may exceed.
        Path socket = Path.of("/proc/" + pid + "/cwd", socketName);
        var exchange = new FutureTask<>(() -> sendCommands(socket, List.of("qmp_capabilities", command)));
        Thread.startVirtualThread(exchange);
        try {
            return exchange.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).path("return");
        } catch (ExecutionException | TimeoutException | InterruptedException exception) {
            // The interrupt closes the channel.
            exchange.cancel(true);
            throw new IOException(
                    "the monitor at socket=%s did not accept %s: %s".formatted(socket, command, exception), exception);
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
