package dev.custody.control;

/**
 * A registered node. Addresses are HOST:PORT.
 *
 * @param live whether the node has a ZooKeeper session
 * @param draining whether an operator has ordered its replicas to be moved to other nodes
 * @param capacityBytes the size of the file system that holds its data directory
 * @param availableBytes the free space there, as last reported
 */
public record NodeStatus(
        String name,
        boolean live,
        boolean storage,
        boolean draining,
        String apiAddress,
        String nbdAddress,
        String nodeAddress,
        String linkAddress,
        long capacityBytes,
        long availableBytes,
        int replicaCount,
        int primaryCount) {}
