package dev.custody.node;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's configuration file, whose keys are these components in snake_case.
 *
 * @param bindHost default 127.0.0.1
 * @param advertisedHost how the region's other nodes and clients reach this one; default {@code bindHost}
 * @param nodePort traffic within the region
 * @param linkPort traffic from the peer region
 * @param advertisedLinkAddress the HOST:PORT that the peer region dials; default {@code advertisedHost:linkPort}
 * @param storage false for a gateway that holds no replica; default true
 * @param zookeeperMembers the region's ensemble, identical on all its nodes; a node listed by name embeds a member
 */
public record NodeConfiguration(
        String name,
        String region,
        Path dataDirectory,
        Path apiTokenFile,
        String bindHost,
        String advertisedHost,
        int apiPort,
        int nbdPort,
        int nodePort,
        int linkPort,
        String advertisedLinkAddress,
        boolean storage,
        List<ZooKeeperMember> zookeeperMembers,
        Map<String, Driver> drivers) {
    /** {@code recoveryPort} is where restarted members compare their state before any of them votes. */
    public record ZooKeeperMember(
            String name, String host, int clientPort, int quorumPort, int electionPort, int recoveryPort) {}

    /** A server driver. {@code type} is {@code process}; {@code stopGrace} is a duration such as {@code 10s}. */
    public record Driver(
            String type, List<String> command, @Nullable String stopGrace) {}
}
