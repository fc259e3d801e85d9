package dev.custody.api.model;

import dev.custody.model.WitnessStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response of {@code GET /v1/nodes}: every node that has joined the region, sorted by name. */
public record NodeList(
        String region,
        EnsembleHealth ensemble,
        WitnessStatus witness,
        List<NodeView> nodes,
        List<MissingReplica> missingReplicas) {
    /** {@code live} is true only in the state {@code up}, and {@code space} is null in any other. */
    public record NodeView(
            String name,
            @Nullable String rack,
            NodeState state,
            boolean live,
            boolean storage,
            boolean draining,
            boolean failingDisk,
            @Nullable Long maintenanceEndMillis,
            @Nullable NodeSpace space,
            boolean controller,
            String apiUrl,
            String nbdUrl,
            int replicaCount,
            int primaryCount) {}
}
