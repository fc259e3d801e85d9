package dev.custody.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.NodeList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Adapts an export's spec to the deployment that imports it, which may lack the groups and nodes that it names. */
record ImportedSpec(
        ClusterClient cluster, BackupImporter.Order order, OutageRetrier retrier, Consumer<String> warningListener) {
    ObjectNode buildSpec(JsonNode exportedSpec) {
        ObjectNode spec = exportedSpec.deepCopy();
        spec.remove(List.of("auto_takeover_millis", "on_isolation"));
        // A selector that is meant for the original must not select a copy too.
        if (!spec.path("name").asText().equals(order.groupName())) {
            spec.remove("labels");
        }
        if (spec.hasNonNull("start_after")) {
            spec.withArray("start_after").removeIf(name -> isMissingDependency(name.asText()));
        }
        for (JsonNode server : spec.path("servers")) {
            if (!order.startServers()) {
                ((ObjectNode) server).remove("driver");
            }
            server.path("hosts")
                    .properties()
                    .removeIf(host ->
                            isMissingHost(server, host.getKey(), host.getValue().asText()));
        }
        return spec.put("name", order.groupName());
    }

    private boolean isMissingDependency(String name) {
        if (!name.equals(order.groupName()) && canSeeGroup(name)) {
            return false;
        }
        warningListener.accept("start_after: %s is omitted, because region %s shows no other group of that name"
                .formatted(name, order.regionName()));
        return true;
    }

    private boolean canSeeGroup(String name) {
        try {
            return retrier.retryRequest(
                            () -> cluster.getRegion(order.regionName()).findGroup(name))
                    .filter(detail -> detail.spec() == null || !detail.spec().describesDeletedGroup())
                    .isPresent();
        } catch (ApiException exception) {
            if (exception.getCode() != ApiError.Code.FORBIDDEN) {
                throw exception;
            }
            return false;
        }
    }

    private boolean isMissingHost(JsonNode server, String regionName, String nodeName) {
        if (cluster.listRegionNames().contains(regionName) && mayHaveNode(regionName, nodeName)) {
            return false;
        }
        warningListener.accept("server %s: hosts: %s is omitted, because this deployment has no node %s there"
                .formatted(server.path("name").asText(), regionName, nodeName));
        return true;
    }

    /** An import does not wait for the peer region. */
    private boolean mayHaveNode(String regionName, String nodeName) {
        Supplier<NodeList> listNodes = cluster.getRegion(regionName)::listNodes;
        boolean isPeer = !regionName.equals(order.regionName());
        try {
            return (isPeer ? listNodes.get() : retrier.retryRequest(listNodes))
                    .nodes().stream().anyMatch(node -> node.name().equals(nodeName));
        } catch (ApiException exception) {
            if (!isPeer || exception.getCode() != ApiError.Code.UNAVAILABLE) {
                throw exception;
            }
            return true;
        }
    }
}
