package dev.custody.lab.local;

import dev.custody.security.CredentialDirectory;
import java.nio.file.Path;

/** The paths inside a local cluster's directory. */
public record ClusterLayout(Path directory) {
    /** The name of the link emulator's configuration and log files. */
    static final String LINK_NAME = "link";

    public ClusterLayout {
        directory = directory.toAbsolutePath().normalize();
    }

    public Path getClientConfigurationFile() {
        return directory.resolve("client.yaml");
    }

    public Path getStateFile() {
        return directory.resolve("cluster.json");
    }

    public Path getTokenFile() {
        return getConfigurationDirectory().resolve("token");
    }

    /** The nodes read their certificates and the token list from here, so {@code custody credentials} acts on them. */
    public CredentialDirectory getCredentials() {
        return new CredentialDirectory(getConfigurationDirectory().resolve("credentials"));
    }

    public Path getConfigurationFile(String processName) {
        return getConfigurationDirectory().resolve(processName + ".yaml");
    }

    public Path getLogDirectory() {
        return directory.resolve("logs");
    }

    public Path getLogFile(String processName) {
        return getLogDirectory().resolve(processName + ".log");
    }

    public Path getDataRootDirectory() {
        return directory.resolve("data");
    }

    Path getConfigurationDirectory() {
        return directory.resolve("config");
    }

    /** An argument file of the {@code java} launcher. */
    Path getNodeJvmOptionsFile() {
        return getConfigurationDirectory().resolve("node-jvm.options");
    }

    Path getLockFile() {
        return directory.resolve("cluster.lock");
    }
}
