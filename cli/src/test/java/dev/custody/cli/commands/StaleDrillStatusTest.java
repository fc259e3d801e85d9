package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.createView;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.Json;
import dev.custody.model.CustodyState;
import dev.custody.model.Protection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StaleDrillStatusTest {
    @Test
    void statusListsOnlyTheDrillWithStaleClients(@TempDir Path directory) throws IOException {
        try (var cluster = new FakeCluster(directory)) {
            ObjectNode staleDrill = createDrill("orders.drill");
            staleDrill.withObject("/status/client_entries").put("stale", "10.0.0.1");
            cluster.setGroups(List.of(), List.of());
            cluster.north.setHandler("/v1/status", _ -> Map.of("region", "north"));
            cluster.north.setHandler(
                    "/v1/drills",
                    _ -> Map.of("region", "north", "groups", List.of(staleDrill, createDrill("billing.drill"))));
            cluster.south.close();

            JsonNode status = cluster.runCommand("status --json").parseJson();

            assertThat(status.required("groups_with_stale_clients"))
                    .map(JsonNode::asText)
                    .containsExactly("orders.drill");
        }
    }

    private static ObjectNode createDrill(String name) {
        return Json.MAPPER.valueToTree(createView(name, CustodyState.ACTIVE, 1, Protection.UNKNOWN, null));
    }
}
