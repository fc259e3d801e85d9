package dev.custody.lab.bench.storm;

import dev.custody.api.model.NodeList;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.lab.bench.storm.workload.StormGroup;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.nbd.NbdClient;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The NBD listeners of the nodes that were live when this object was created. Thread-safe. */
final class Gateways {
    /** For a server, a gateway that is silent for this long is lost. A change of primary takes a few seconds. */
    static final Duration SERVER_TIMEOUT = Duration.ofSeconds(20);

    private final Map<String, List<URI>> urlsByRegion = new HashMap<>();
    private final Duration replyTimeout;

    Gateways(ClusterClient client, Duration replyTimeout) {
        for (String region : LocalCluster.REGIONS) {
            ApiClient regionClient = client.getRegion(region);
            urlsByRegion.put(
                    region,
                    regionClient.listNodes().nodes().stream()
                            .filter(NodeList.NodeView::live)
                            .map(regionClient::resolveNbdUrl)
                            .toList());
        }
        this.replyTimeout = replyTimeout;
    }

    /** Like a server's host, the gateway is independent of where the group's primary is. */
    GroupDisks openDisks(StormGroup group, String region) {
        return new GroupDisks(this, region, group.index(), group.getName());
    }

    GroupDisks openBackupDisks(StormGroup group, String backupId) {
        return new GroupDisks(this, group.getLoserRegion(), group.index(), "backup:" + backupId);
    }

    /** {@code gatewayIndex} is taken modulo the number of the region's gateways. */
    NbdClient connectExport(String region, int gatewayIndex, String exportName) throws IOException {
        List<URI> urls = Objects.requireNonNull(urlsByRegion.get(region), region);
        return NbdClient.connect(urls.get(gatewayIndex % urls.size()), exportName, replyTimeout);
    }
}
