package dev.custody.servers.process;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.custody.servers.MonitorTimeoutException;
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
import java.util.concurrent.Callable;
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
        List<Command> commands = List.of(new Command("qmp_capabilities", Map.of()), new Command(command, arguments));
        return runWithTimeout(command, () -> sendCommands(socket, commands)).path("return");
    }

    <T> T runWithTimeout(String command, Callable<T> task) throws IOException {
        var exchange = new FutureTask<>(task);
        Thread.startVirtualThread(exchange);
        try {
            return exchange.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
            // The interrupt closes the channel.
            exchange.cancel(true);
            throw new MonitorTimeoutException("the monitor at socket=%s did not accept %s within %d s"
                    .formatted(socket, command, TIMEOUT.toSeconds()));
        } catch (ExecutionException | InterruptedException exception) {
            exchange.cancel(true);
            throw new IOException(
                    "the monitor at socket=%s did not accept %s: %s".formatted(socket, command, exception), exception);
        }
    }

    /** Returns the messages that follow the greeting. */
    static MappingIterator<JsonNode> readGreeting(SocketChannel channel) throws IOException {
        MappingIterator<JsonNode> messages =
                MAPPER.readerFor(JsonNode.class).readValues(Channels.newInputStream(channel));
        var _ = messages.nextValue();
        return messages;
    }

    /** Returns the reply to {@code command}. Events are skipped. */
    static JsonNode exchangeMessage(SocketChannel channel, MappingIterator<JsonNode> messages, Object command)
            throws IOException {
        Channels.newOutputStream(channel).write(MAPPER.writeValueAsBytes(command));
        JsonNode message;
        do {
            message = messages.nextValue();
        } while (message.has("event"));
        return message;
    }

    /** Returns the last reply. */
    private static JsonNode sendCommands(Path socket, List<Command> commands) throws IOException {
        try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(socket))) {
            MappingIterator<JsonNode> messages = readGreeting(channel);
            JsonNode message = MAPPER.missingNode();
            for (Command command : commands) {
                message = exchangeMessage(channel, messages, command);
                if (!message.has("return")) {
                    throw new IOException("command=%s failed: %s".formatted(command.execute(), message));
                }
            }
            return message;
        }
    }
}
