package dev.custody.servers.process;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import java.io.Closeable;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Breaks the connection of an outgoing migration. QEMU sends the last pages under its global lock, so a silent target blocks every
 * ordinary command, and even a new client's negotiation. This client therefore negotiates first, on a monitor of its own.
 */
record QemuTransferControl(QemuMonitor monitor, SocketChannel channel, MappingIterator<JsonNode> messages)
        implements Closeable {
    static Path getSocket(Path monitorSocket) {
        return monitorSocket.resolveSibling("oob");
    }

    static QemuTransferControl connect(QemuMonitor mainMonitor) throws IOException {
        var monitor = new QemuMonitor(getSocket(mainMonitor.socket()));
        SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(monitor.socket()));
        try {
            return monitor.runWithTimeout("qmp_capabilities", () -> {
                var control = new QemuTransferControl(monitor, channel, QemuMonitor.readGreeting(channel));
                control.sendCommand(
                        Map.of("execute", "qmp_capabilities", "arguments", Map.of("enable", List.of("oob"))));
                return control;
            });
        } catch (IOException exception) {
            channel.close();
            throw exception;
        }
    }

    /** QEMU answers with an error if the transfer has already ended. */
    void abortTransfer() throws IOException {
        var _ = monitor.runWithTimeout(
                "yank",
                () -> sendCommand(Map.of(
                        "exec-oob", "yank", "arguments", Map.of("instances", List.of(Map.of("type", "migration"))))));
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private JsonNode sendCommand(Map<String, ?> command) throws IOException {
        return QemuMonitor.exchangeMessage(channel, messages, command);
    }
}
