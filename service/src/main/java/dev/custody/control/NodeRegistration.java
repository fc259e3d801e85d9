package dev.custody.control;

import org.jspecify.annotations.Nullable;

/** What a node publishes about itself. Addresses are HOST:PORT. It remains while the node is down. */
public record NodeRegistration(
        String name,
        @Nullable String rack,
        boolean storage,
        String apiAddress,
        String nbdAddress,
        String nodeAddress,
        String linkAddress,
        long capacityBytes) {}
