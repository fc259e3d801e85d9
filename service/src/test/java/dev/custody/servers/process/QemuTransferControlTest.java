package dev.custody.servers.process;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QemuTransferControlTest {
    /** The target accepts the connection and reads nothing, and the low rate keeps the socket's buffer from taking all the memory. */
    @Test
    void abortsATransferToASilentTarget(@TempDir Path directory) throws Exception {
        var monitor = new QemuMonitor(directory.resolve("qmp"));
        Process machine = new ProcessBuilder(
                        "qemu-system-x86_64",
                        "-nodefaults",
                        "-display",
                        "none",
                        "-S",
                        "-qmp",
                        "unix:%s,server=on,wait=off".formatted(monitor.socket()),
                        "-qmp",
                        "unix:%s,server=on,wait=off".formatted(QemuTransferControl.getSocket(monitor.socket())))
                .start();
        try (var target = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            await().ignoreExceptions().until(() -> !monitor.queryStatus().isEmpty());
            try (var control = QemuTransferControl.connect(monitor)) {
                monitor.runCommand("migrate-set-parameters", Map.of("max-bandwidth", 1_000, "downtime-limit", 1));
                monitor.runCommand("migrate", Map.of("uri", "tcp:127.0.0.1:" + target.getLocalPort()));
                await().until(() -> readMigrationStatus(monitor).equals("active"));

                control.abortTransfer();
            }

            await().ignoreExceptions().until(() -> readMigrationStatus(monitor).equals("failed"));
        } finally {
            machine.destroyForcibly().waitFor();
        }
    }

    private static String readMigrationStatus(QemuMonitor monitor) throws IOException {
        return monitor.runCommand("query-migrate").path("status").asText();
    }
}
