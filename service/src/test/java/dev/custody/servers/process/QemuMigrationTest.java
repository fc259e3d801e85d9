package dev.custody.servers.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QemuMigrationTest {
    /** The target accepts the connection and reads nothing, so the transfer stays active. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sourceThatAnOperatorPausesFailsItsTransferAndStaysPaused(boolean isPaused, @TempDir Path directory)
            throws Exception {
        var monitor = new QemuMonitor(directory.resolve("qmp"));
        var migration = new QemuMigration(monitor);
        Process machine = new ProcessBuilder(
                        "qemu-system-x86_64",
                        "-nodefaults",
                        "-display",
                        "none",
                        "-qmp",
                        "unix:%s,server=on,wait=off".formatted(monitor.socket()))
                .start();
        try (var target = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            await().ignoreExceptions().until(() -> monitor.queryStatus().equals("running"));
            migration.writeIndex(5);
            monitor.runCommand("migrate-set-parameters", Map.of("max-bandwidth", 1_000, "downtime-limit", 1));
            monitor.runCommand("migrate", Map.of("uri", "tcp:127.0.0.1:" + target.getLocalPort()));
            await().until(() ->
                    monitor.runCommand("query-migrate").path("status").asText().equals("active"));
            assertThat(migration.isMemoryTransferred()).isFalse();

            if (isPaused) {
                monitor.runCommand("stop");
                assertThatThrownBy(migration::isMemoryTransferred)
                        .isInstanceOf(IOException.class)
                        .hasMessageContaining("paused");
            }
            await().until(migration::resumeMachine);

            assertThat(monitor.queryStatus()).isEqualTo(isPaused ? "paused" : "running");
            assertThat(migration.readIndex()).isNull();
        } finally {
            machine.destroyForcibly().waitFor();
        }
    }
}
