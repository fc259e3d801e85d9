package dev.custody.witness.process;

import dev.custody.config.YamlFiles;
import dev.custody.model.Addresses;
import dev.custody.model.Names;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The witness's configuration file, whose keys are these components in snake_case.
 *
 * @param tlsDirectory null turns TLS off, which is allowed only on loopback
 */
public record WitnessConfiguration(
        List<String> regions,
        String bindHost,
        int port,
        Path dataDirectory,
        @Nullable Path tlsDirectory) {
    public static final int DEFAULT_PORT = 7110;

    public WitnessConfiguration {
        regions.forEach(region -> Names.checkName("region", region));
        if (regions.size() != 2 || Set.copyOf(regions).size() != 2) {
            throw new IllegalArgumentException("regions=%s, expected the names of both regions".formatted(regions));
        }
        if (port < 1 || port > Addresses.MAX_PORT) {
            throw new IllegalArgumentException("port=%d must be between 1 and %d".formatted(port, Addresses.MAX_PORT));
        }
    }

    /** Reads and validates a file. Relative paths in it start at the file's directory. */
    public static WitnessConfiguration load(Path file) {
        WitnessConfiguration parsed = YamlFiles.read(file, WitnessConfiguration.class);
        InetSocketAddress address = parsed.getBindAddress();
        if (address.isUnresolved()) {
            throw YamlFiles.createValueError(file, "/bind_host", "cannot resolve " + parsed.bindHost);
        }
        if (parsed.tlsDirectory == null && !address.getAddress().isLoopbackAddress()) {
            throw YamlFiles.createValueError(
                    file,
                    "/bind_host",
                    "without TLS the witness listens only on loopback; set tls_directory, whose files `custody deployment generate` writes");
        }
        Path absoluteFile = file.toAbsolutePath();
        return new WitnessConfiguration(
                parsed.regions,
                parsed.bindHost,
                parsed.port,
                absoluteFile.resolveSibling(parsed.dataDirectory),
                parsed.tlsDirectory == null ? null : absoluteFile.resolveSibling(parsed.tlsDirectory));
    }

    InetSocketAddress getBindAddress() {
        return new InetSocketAddress(bindHost, port);
    }
}
