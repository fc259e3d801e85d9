package dev.custody.cli.commands;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.NodeList;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RegionResponses;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The node that a command changes. */
final class NodeReference {
    @Parameters(paramLabel = "NODE", description = "The node's name.")
    String name;

    @Option(
            names = "--region",
            paramLabel = "REGION",
            description = "The node's region, if both have such a node or one does not answer.")
    private @Nullable String regionName;

    ApiClient locateRegion(ClusterClient cluster) {
        RegionResponses<NodeList> lists = cluster.restrictToRegion(regionName).queryRegions(ApiClient::listNodes);
        List<String> regionNames = lists.responses().values().stream()
                .filter(list ->
                        list.nodes().stream().anyMatch(node -> node.name().equals(name)))
                .map(NodeList::region)
                .toList();
        if (regionNames.isEmpty()) {
            throw lists.createNotFoundError(ApiError.Code.NOT_FOUND, "node " + name);
        } else if (regionNames.size() > 1) {
            throw new CommandException(ExitCode.USAGE, "both regions have a node %s; pass --region".formatted(name));
        }
        if (!lists.failures().isEmpty()) {
            throw new CommandException("%s, and may have a node %s too; nothing was changed. Pass --region"
                    .formatted(String.join("; ", lists.failures().values()), name));
        }
        return cluster.getRegion(regionNames.getFirst());
    }
}
