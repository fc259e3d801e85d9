package dev.custody.lab.bench.storm;

import dev.custody.api.model.GroupView;
import dev.custody.api.model.NodeList;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.storm.workload.StormGroup;
import dev.custody.lab.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** The NBD listeners of the nodes that were live when this object was created. Thread-safe. */
final class Gateways {
    private final Map<String, List<URI>> urlsByRegion = new HashMap<>();
    private final Map<RegionalGroup, Integer> gatewayIndexes = new HashMap<>();
    private final Duration replyTimeout;

    private record RegionalGroup(String region, String groupName) {}

    /**
     * Like a server's host, a group's gateway is independent of where its primary is. The groups that
     * {@code listDirectGroups} returns for a region use their primary instead, which speeds up unmeasured work.
     */
    Gateways(ClusterClient client, Duration replyTimeout, Function<String, List<GroupView>> listDirectGroups) {
        for (String region : LocalCluster.REGIONS) {
            ApiClient regionClient = client.getRegion(region);
            List<NodeList.NodeView> nodes = regionClient.listNodes().nodes().stream()
                    .filter(NodeList.NodeView::live)
                    .toList();
            urlsByRegion.put(
                    region, nodes.stream().map(regionClient::resolveNbdUrl).toList());
            List<String> nodeNames = nodes.stream().map(NodeList.NodeView::name).toList();
            for (GroupView view : listDirectGroups.apply(region)) {
                int nodeIndex = nodeNames.indexOf(view.primary());
                if (nodeIndex >= 0) {
                    gatewayIndexes.put(new RegionalGroup(region, view.name()), nodeIndex);
                }
            }
        }
        this.replyTimeout = replyTimeout;
    }

    GroupDisks openDisks(StormGroup group, String region) {
        return new GroupDisks(this, region, selectGateway(group, region), group.name());
    }

    GroupDisks openBackupDisks(StormGroup group, String region, String backupId) {
        return new GroupDisks(this, region, selectGateway(group, region), "backup:" + backupId);
    }

    /** {@code gatewayIndex} is taken modulo the number of the region's gateways. */
    NbdClient connectExport(String region, int gatewayIndex, String exportName) throws IOException {
        List<URI> urls = Objects.requireNonNull(urlsByRegion.get(region), region);
        return NbdClient.connect(urls.get(gatewayIndex % urls.size()), exportName, replyTimeout);
    }

    private int selectGateway(StormGroup group, String region) {
        return gatewayIndexes.getOrDefault(new RegionalGroup(region, group.name()), group.index());
    }
}
