package dev.custody.lab.acceptance;

import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.local.ScopedCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** One unprivileged libvirt daemon for each host, whose sockets and state are in a temporary directory. */
final class LibvirtDaemons implements AfterEachCallback {
    private final Map<String, Process> daemonsByHost = new HashMap<>();
    private Path rootDirectory;

    /** Returns {@code virsh} with the options that select the host's daemon. */
    List<String> startDaemon(String host) throws IOException {
        if (rootDirectory == null) {
            rootDirectory = Files.createTempDirectory("libvirt");
        }
        Path directory = rootDirectory.resolve(host);
        Path configuration = Files.createDirectories(directory.resolve("libvirt"));
        Files.writeString(configuration.resolve("qemu.conf"), "stdio_handler = \"file\"\nmax_core = 0\n");
        Files.writeString(
                configuration.resolve("libvirtd.conf"),
                "host_uuid = \"%s\"%n".formatted(UUID.nameUUIDFromBytes(host.getBytes(StandardCharsets.UTF_8))));
        // As user 0, the daemon would use the machine's own directories.
        var builder = new ProcessBuilder("unshare", "--map-user=65534", "--map-group=65534", "/usr/sbin/libvirtd")
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("daemon.log").toFile()));
        Map<String, String> environment = builder.environment();
        environment.put("HOME", directory.toString());
        environment.put("XDG_CONFIG_HOME", directory.toString());
        environment.put("XDG_CACHE_HOME", rootDirectory.resolve(host + "-cache").toString());
        environment.put(
                "XDG_RUNTIME_DIR",
                Files.createDirectories(directory.resolve("run")).toString());
        environment.put("DBUS_SYSTEM_BUS_ADDRESS", "unix:path=" + directory.resolve("absent"));
        environment.put("DBUS_SESSION_BUS_ADDRESS", "unix:path=" + directory.resolve("absent"));
        daemonsByHost.put(host, builder.start());
        Operator.awaitCondition("libvirt listens").until(() -> Files.exists(getSocket(host)));
        return getVirsh(host);
    }

    /** Its domains keep running. */
    void stopDaemon(String host) throws IOException, InterruptedException {
        daemonsByHost.remove(host).destroyForcibly().waitFor();
        Files.deleteIfExists(getSocket(host));
    }

    CommandOutput runVirsh(String host, String... arguments) throws IOException, InterruptedException {
        return CommandOutput.runProgram(
                rootDirectory,
                Stream.concat(getVirsh(host).stream(), Stream.of(arguments)).toArray(String[]::new));
    }

    @Override
    public void afterEach(ExtensionContext context) throws IOException, InterruptedException {
        for (String host : List.copyOf(daemonsByHost.keySet())) {
            for (String name :
                    runVirsh(host, "list", "--name").stdout().strip().lines().toList()) {
                runVirsh(host, "destroy", name);
            }
            stopDaemon(host);
        }
        if (rootDirectory != null) {
            ScopedCluster.deleteRecursively(rootDirectory);
        }
    }

    private List<String> getVirsh(String host) {
        return List.of(
                "env", "LIBVIRT_AUTOSTART=0", "virsh", "--connect", "qemu+unix:///session?socket=" + getSocket(host));
    }

    private Path getSocket(String host) {
        return rootDirectory.resolve(host).resolve("run/libvirt/libvirt-sock");
    }
}
