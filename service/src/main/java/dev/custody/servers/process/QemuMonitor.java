package dev.custody.servers.process;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.custody.servers.ServerDriver.State;
import dev.custody.servers.ServerInstance;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Sends commands over QMP, QEMU's JSON protocol. A monitor serves one client at a time, so the driver has its own. */
record QemuMonitor(Path socket) {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    /** A frozen machine must not delay its SIGKILL. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** The socket is outside the data directory, because the machine outlives a wipe or a restore of that. */
    static QemuMonitor chooseSocket(ServerInstance instance) {
        return new QemuMonitor(Path.of(System.getProperty("java.io.tmpdir"), "custody-" + instance.instanceId(), "qmp")
                .toAbsolutePath());
    }

    /** The socket has no authentication, so only the node's user may reach it. Fails if the directory exists. */
    void createDirectory() throws IOException {
        Files.createDirectory(
                socket.getParent(), PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    void deleteDirectory() throws IOException {
        Files.deleteIfExists(socket);
        Files.deleteIfExists(socket.getParent());
    }

    /** Asks the guest to shut down. QEMU exits once it has. */
    void sendSystemPowerdown() throws IOException {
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
