package dev.custody.cli.commands;

import static dev.custody.cli.ApiSamples.createView;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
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
class UnknownStoredBytesTest {
    @Test
    void statusGivesNoStoredBytesForSilentRegion(@TempDir Path directory) throws IOException {
        try (var cluster = new FakeCluster(directory)) {
            cluster.setGroups(
                    List.of(createView("orders", CustodyState.ACTIVE, 1, Protection.PROTECTED, 0.0)), List.of());
            cluster.north.setHandler("/v1/status", _ -> Map.of("region", "north"));
            cluster.north.setHandler("/v1/drills", _ -> Map.of("region", "north", "groups", List.of()));
            cluster.south.close();

            JsonNode storedBytes =
                    cluster.runCommand("status --json").parseJson().required("stored_bytes");

            assertThat(storedBytes.required("north").isNumber()).isTrue();
            assertThat(storedBytes.required("south")).hasToString("null");
        }
    }
}
