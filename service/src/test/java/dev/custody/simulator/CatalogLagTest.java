package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CatalogLagTest {
    @Test
    void attachesToAGroupThatTheGatewaysCatalogLacks() {
        var pair = new PairFixture();
        SimulatedRegion region = pair.north.region();
        List<String> nodeNames = region.listNodeNames();
        region.getCatalog().setConnected(nodeNames.getFirst(), false);
        region.getCatalog().createPlacement("added", nodeNames.subList(1, nodeNames.size()));
        pair.north.awaitReply(
                "added", new GroupRequest.ApplySpec(Deployment.createSpec("added", 60_000, false), false));
        pair.scheduler.schedule(
                Duration.ofSeconds(10), () -> region.getCatalog().setConnected(nodeNames.getFirst(), true));

        var disk = new ModelDisk(pair.north, "added", null, new byte[0]);

        assertThat(disk.tryWrite()).isNull();
    }
}
