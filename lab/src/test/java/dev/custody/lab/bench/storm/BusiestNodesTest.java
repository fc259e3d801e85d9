package dev.custody.lab.bench.storm;

import static dev.custody.lab.bench.storm.TransferPlacement.Role.REPLICA;
import static dev.custody.lab.bench.storm.TransferPlacement.Role.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.lab.bench.storm.BusiestNodes.NodeLoad;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BusiestNodesTest {
    @Test
    void sumsThePayloadOfEachNodeByRole() {
        List<TransferPlacement> placements = List.of(
                new TransferPlacement("large", "south-1", SOURCE),
                new TransferPlacement("medium", "south-2", SOURCE),
                new TransferPlacement("small", "south-2", SOURCE),
                new TransferPlacement("large", "north-1", REPLICA),
                new TransferPlacement("medium", "north-2", REPLICA),
                new TransferPlacement("small", "north-1", REPLICA));

        assertThat(BusiestNodes.findBusiestNodes(placements, Map.of("large", 10L, "medium", 7L, "small", 5L)::get))
                .isEqualTo(new BusiestNodes(new NodeLoad("south-2", 12), new NodeLoad("north-1", 15)));
    }
}
