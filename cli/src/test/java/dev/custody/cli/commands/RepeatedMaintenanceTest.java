package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.REQUEST_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.ChangeCount;
import dev.custody.api.model.RebuildView;
import dev.custody.api.model.RegionStopView;
import dev.custody.cli.FakeNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node can recognize a repeated order only by its request ID, or by an outdated change count. */
@Timeout(120)
class RepeatedMaintenanceTest {
    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new FakeCluster(directory);
    }

    @Test
    void repeatedRebuildActsOnce() {
        String path = "/v1/groups/orders/rebuild";
        cluster.north.setHandler(
                "/v1/change-count", _ -> new ChangeCount(listOrders(path).size()));
        cluster.north.setHandler(
                path,
                request -> new RebuildView(
                        isDryRun(request), "orders", List.of("north-3"), List.of("north-1", "north-2")));

        for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
            cluster.runCommand("group rebuild orders --region north --node north-3 --yes --request-id", REQUEST_ID);
        }

        assertThat(listDistinctOrders(path)).hasSize(1);
    }

    @Test
    void regionStopWithLostResponseActsOnce() {
        String path = "/v1/region/stop";
        cluster.north.setHandler(
                "/v1/change-count", _ -> new ChangeCount(listOrders(path).size()));
        cluster.north.setHandler(path, request -> {
            // The nodes exit at the first order, and have restarted when the client next reads the change count.
            if (!isDryRun(request)
                    && cluster.north.listRequests("/v1/change-count").size() == 1) {
                throw new IOException("the connection closes before the response");
            }
            return new RegionStopView(isDryRun(request), List.of("north-1"), "1 node stops");
        });

        cluster.runCommand("region stop --region north --force --yes --no-wait --request-id", REQUEST_ID);

        assertThat(listDistinctOrders(path)).hasSize(1);
    }

    private List<String> listDistinctOrders(String path) {
        return listOrders(path).stream()
                .map(order ->
                        order.toString().contains(REQUEST_ID) ? REQUEST_ID : "change_count=" + order.changeCount())
                .distinct()
                .toList();
    }

    private List<FakeNode.Request> listOrders(String path) {
        return cluster.north.listRequests(path).stream()
                .filter(request -> !isDryRun(request))
                .toList();
    }

    private static boolean isDryRun(FakeNode.Request request) {
        return request.query().contains("dry_run=true");
    }
}
