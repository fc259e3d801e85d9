package dev.custody.servers.process;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.servers.ServerMessage.MigrationEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One machine's side of a live migration. The memory travels over TLS, with a key that is drawn for each migration. */
record QemuMigration(QemuMonitor monitor) {
    /** Holds the migration's log index, from before the machine can pause until it has resumed. */
    private static final String INDEX_FILE = "migration";

    /** QEMU fixes this name. */
    private static final String KEY_FILE = "keys.psk";

    private static final int KEY_BYTES = 32;

    /** QEMU's default is 128 MiB/s, which a busy guest outruns. */
    private static final long MAX_BYTES_PER_SECOND = 1L << 30;

    private static final Set<String> ENDED_STATUSES = Set.of("", "none", "completed", "failed", "cancelled");
    private static final SecureRandom RANDOM = new SecureRandom();

    @Nullable
    Long readIndex() throws IOException {
        Path file = resolveFile(INDEX_FILE);
        return Files.exists(file) ? Long.valueOf(Files.readString(file)) : null;
    }

    void writeIndex(long migrationIndex) throws IOException {
        Path temporaryFile = Files.writeString(resolveFile(INDEX_FILE + ".tmp"), Long.toString(migrationIndex));
        Files.move(temporaryFile, resolveFile(INDEX_FILE), StandardCopyOption.ATOMIC_MOVE);
    }

    MigrationEndpoint listenForMemory(String host) throws IOException {
        byte[] keyBytes = new byte[KEY_BYTES];
        RANDOM.nextBytes(keyBytes);
        String key = HexFormat.of().formatHex(keyBytes);
        configureTransfer("server", key);
        monitor.runCommand("migrate-incoming", Map.of("uri", "tcp:%s:0".formatted(host)));
        JsonNode address = queryMigration().required("socket-address").required(0);
        String boundHost = address.required("host").asText();
        return new MigrationEndpoint(
                (boundHost.contains(":") ? "[%s]:%s" : "%s:%s")
                        .formatted(boundHost, address.required("port").asText()),
                key);
    }

    void sendMemory(long migrationIndex, MigrationEndpoint endpoint) throws IOException {
        String status = monitor.queryStatus();
        if (!status.equals("running")) {
            throw new IOException("the machine has status=%s, expected running".formatted(status));
        }
        writeIndex(migrationIndex);
        configureTransfer("client", endpoint.key());
        monitor.runCommand(
                "migrate-set-capabilities",
                Map.of("capabilities", List.of(Map.of("capability", "auto-converge", "state", true))));
        monitor.runCommand("migrate", Map.of("uri", "tcp:" + endpoint.address()));
    }

    boolean isMemoryTransferred() throws IOException {
        JsonNode migration = queryMigration();
        String status = migration.path("status").asText();
        if (status.equals("failed") || status.equals("cancelled")) {
            throw new IOException("the transfer has status=%s %s"
                    .formatted(status, migration.path("error-desc").asText())
                    .strip());
        }
        // The target would resume a guest that an operator has paused. A target is paused once its transfer has
        // completed.
        if (migration.has("ram")
                && !status.equals("completed")
                && monitor.queryStatus().equals("paused")) {
            throw new IOException("the guest was paused through its monitor");
        }
        return status.equals("completed");
    }

    /** A source that an operator has paused stays paused. */
    boolean resumeMachine() throws IOException {
        if (readIndex() == null) {
            return true;
        }
        String status = queryMigration().path("status").asText();
        if (!ENDED_STATUSES.contains(status)) {
            monitor.runCommand("migrate_cancel");
            return false;
        }
        // A source that the transfer has stopped has another status than "paused".
        if (status.equals("completed") || !monitor.queryStatus().equals("paused")) {
            monitor.runCommand("cont");
        }
        Files.delete(resolveFile(INDEX_FILE));
        return true;
    }

    private void configureTransfer(String role, String key) throws IOException {
        Path keyFile = Files.writeString(resolveFile(KEY_FILE), "qemu:" + key + "\n");
        String credentialsId = "custody-" + UUID.randomUUID();
        monitor.runCommand(
                "object-add",
                Map.of(
                        "qom-type",
                        "tls-creds-psk",
                        "id",
                        credentialsId,
                        "endpoint",
                        role,
                        "dir",
                        String.valueOf(keyFile.getParent())));
        monitor.runCommand(
                "migrate-set-parameters", Map.of("tls-creds", credentialsId, "max-bandwidth", MAX_BYTES_PER_SECOND));
    }

    private JsonNode queryMigration() throws IOException {
        return monitor.runCommand("query-migrate");
    }

    private Path resolveFile(String name) {
        return monitor.socket().resolveSibling(name);
    }
}
