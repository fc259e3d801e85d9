package dev.custody.node.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.NodeStatus;
import dev.custody.model.Names;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.CopyReport;
import dev.custody.replication.ReplicationMessage.LogReport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RedundancyTest {
    private static final List<NodeId> MEMBERS = List.of(new NodeId("a", 1), new NodeId("b", 1), new NodeId("c", 1));
    private static final Placement PLACEMENT = new Placement(
            Names.deriveGroupId("g"), "g", 1, "a", List.of("a", "b", "c"), 1, 1, MEMBERS.getFirst(), MEMBERS);

    @ParameterizedTest
    @CsvSource({"1, false, 3", "2, false, 2", "1, true, 2", ", false, 3"})
    void countsMemberOnlyIfItsBootRunsAndWorks(Long bootId, boolean hasHungDisk, int expectedCount) {
        Redundancy redundancy = createRedundancy(bootId, hasHungDisk);

        assertThat(redundancy.describeMissingReplica(PLACEMENT).inSyncCount()).isEqualTo(expectedCount);
    }

    /** The third member still has its ZooKeeper session, and answers with the given boot or not at all. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, true", ", true"})
    void probeCountsOnlyTheBootsThatAnswer(Long answeringBootId, boolean expectsMissing) {
        var log = new LogReport(PLACEMENT.groupId(), 1, 1, 1, 5, true, false, false, 0);

        Redundancy redundancy = createRedundancy(null, false).probeMembers(List.of(PLACEMENT), (_, names) -> {
            String name = names.getFirst();
            Long bootId = name.equals("c") ? answeringBootId : Long.valueOf(1);
            return bootId == null
                    ? new CompletableFuture<>()
                    : CompletableFuture.completedFuture(Map.of(name, new CopyReport(new NodeId(name, bootId), log)));
        });

        assertThat(redundancy.isMissingReplica(PLACEMENT)).isEqualTo(expectsMissing);
    }

    private static Redundancy createRedundancy(Long thirdBootId, boolean hasHungDisk) {
        return Redundancy.fromNodes(
                MEMBERS.getFirst(),
                List.of(
                        createNode("a", 1L, false),
                        createNode("b", 1L, false),
                        createNode("c", thirdBootId, hasHungDisk)));
    }

    private static NodeStatus createNode(String name, Long bootId, boolean hasHungDisk) {
        return new NodeStatus(
                name, null, true, true, false, null, "", "", "", "", 0, 0, 0, 0, List.of(), false, bootId, hasHungDisk);
    }
}
