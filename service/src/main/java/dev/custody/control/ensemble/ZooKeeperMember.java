package dev.custody.control.ensemble;

/**
 * A node that embeds a ZooKeeper server.
 *
 * @param recoveryPort where restarted members compare their state before any of them votes
 */
public record ZooKeeperMember(
        String name, String host, int clientPort, int quorumPort, int electionPort, int recoveryPort) {}
