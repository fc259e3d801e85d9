package dev.custody.cli.commands;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.ServerList;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.Names;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The server that a command acts on. */
final class ServerReference {
    @Parameters(paramLabel = "GROUP/SERVER", description = "The server, and its group.")
    private String path;

    @Option(
            names = "--region",
            paramLabel = "REGION",
            description = "The server's region, if the group is active in both.")
    private @Nullable String regionName;

    String getGroupName() {
        return splitPath()[0];
    }

    String getServerName() {
        return splitPath()[1];
    }

    boolean isRegionChosen() {
        return regionName != null;
    }

    ApiClient locateRegion(ClusterClient cluster) {
        String groupName = getGroupName();
        if (regionName != null) {
            return cluster.getRegion(regionName);
        }
        RegionResponses<ServerList> lists = cluster.queryRegions(region -> region.listServers(groupName));
        List<String> regionNames = lists.responses().values().stream()
                .filter(list ->
                        list.servers().stream().anyMatch(server -> server.name().equals(getServerName())))
                .map(ServerList::region)
                .toList();
        if (regionNames.size() > 1) {
            throw new CommandException(
                    ExitCode.USAGE, "group %s is active in both regions; pass --region".formatted(groupName));
        }
        return regionNames.stream()
                .findFirst()
                .or(() -> lists.responses().values().stream()
                        .filter(list -> !list.unavailableGroups().isEmpty())
                        .map(ServerList::region)
                        .findFirst())
                .map(cluster::getRegion)
                .orElseThrow(() -> lists.createNotFoundError(
                        ApiError.Code.NOT_FOUND, "server %s of an active group".formatted(path)));
    }

    /** Throws if the server that {@link #locateRegion} has found may be the superseded one of two. */
    void checkOnlySide(ClusterClient cluster, ApiClient region) {
        if (regionName != null || cluster.listSilences().isEmpty()) {
            return;
        }
        String locatedName = region.getRegionName();
        GroupView.Status status = RestoreSide.readStatuses(cluster.restrictToRegion(locatedName), getGroupName())
                .get(locatedName);
        if (status != null && RestoreSide.mayBeSuperseded(status)) {
            throw new CommandException(
                    ExitCode.INCOMPLETE,
                    "nothing was changed: region %s did not answer, and may have taken %s over. Next: repeat this command once it answers, or with --region %s"
                            .formatted(cluster.getPeerOf(locatedName).getRegionName(), getGroupName(), locatedName));
        }
    }

    private String[] splitPath() {
        String[] names = path.split("/", -1);
        if (names.length != 2 || !Names.isValidName(names[0]) || !Names.isValidName(names[1])) {
            throw new CommandException(ExitCode.USAGE, "\"%s\" is invalid: expected GROUP/SERVER".formatted(path));
        }
        return names;
    }
}
