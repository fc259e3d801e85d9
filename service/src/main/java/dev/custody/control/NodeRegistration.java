package dev.custody.control;

/** What a node publishes about itself. Addresses are HOST:PORT. It remains while the node is down. */
public record NodeRegistration(
        String name,
        boolean storage,
        String apiAddress,
        String nbdAddress,
        String nodeAddress,
        String linkAddress,
        long capacityBytes) {}
