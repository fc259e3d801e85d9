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
import java.nio.file.DirectoryStream;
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

    private record Command(String execute, Map<String, ?> arguments) {}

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
        if (!Files.exists(socket.getParent())) {
            return;
        }
        try (DirectoryStream<Path> files = Files.newDirectoryStream(socket.getParent())) {
            for (Path file : files) {
                Files.deleteIfExists(file);
            }
        }
        Files.delete(socket.getParent());
    }

    /** Asks the guest to shut down. QEMU exits once it has. */
    void sendSystemPowerdown() throws IOException {
        if (queryStatus().equals("paused")) {
            runCommand("cont");
        }
        runCommand("system_powerdown");
    }

    /** QEMU pauses a guest at ENOSPC. This resumes it, which repeats the write and pauses it again if that fails. */
    State inspectAndResume() throws IOException {
        return switch (queryStatus()) {
            case "running" -> State.RUNNING;
            case "io-error" -> {
                runCommand("cont");
                yield State.OUT_OF_SPACE;
            }
            default -> State.PAUSED;
        };
    }

    String queryStatus() throws IOException {
        return runCommand("query-status").path("status").asText();
    }

    JsonNode runCommand(String command) throws IOException {
        return runCommand(command, Map.of());
    }

    JsonNode runCommand(String command, Map<String, ?> arguments) throws IOException {
        var exchange = new FutureTask<>(() -> sendCommands(
                socket, List.of(new Command("qmp_capabilities", Map.of()), new Command(command, arguments))));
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
    private static JsonNode sendCommands(Path socket, List<Command> commands) throws IOException {
        try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(socket))) {
            MappingIterator<JsonNode> messages =
                    MAPPER.readerFor(JsonNode.class).readValues(Channels.newInputStream(channel));
            JsonNode message = messages.nextValue();
            for (Command command : commands) {
                Channels.newOutputStream(channel).write(MAPPER.writeValueAsBytes(command));
                do {
                    message = messages.nextValue();
                } while (message.has("event"));
                if (!message.has("return")) {
                    throw new IOException("command=%s failed: %s".formatted(command.execute(), message));
                }
            }
            return message;
        }
    }
}
