package dev.custody.control.ensemble;

import dev.custody.model.Wire;

/**
 * A node that embeds a ZooKeeper server.
 *
 * @param recoveryPort where restarted members compare their state before any of them votes
 */
public record ZooKeeperMember(
        @Wire(1) String name,
        @Wire(2) String host,
        @Wire(3) int clientPort,
        @Wire(4) int quorumPort,
        @Wire(5) int electionPort,
        @Wire(6) int recoveryPort) {}
