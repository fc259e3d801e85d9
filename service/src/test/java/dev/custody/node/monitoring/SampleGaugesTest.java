package dev.custody.node.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.EnsembleHealth;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.model.ClientEntries;
import dev.custody.model.CustodyState;
import dev.custody.model.NodeId;
import dev.custody.model.PeerBranchStatus;
import dev.custody.model.Protection;
import dev.custody.model.RequestRates;
import dev.custody.model.WriteRestriction;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SampleGaugesTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # protection, ageSeconds, branchAgeSeconds, expectedSeconds
            SPLIT,     90, 2, 2
            SPLIT,     90,  , 90
            SPLIT,       ,  , 0
            PROTECTED, 5,   , 0
            """)
    void boundsAnUnknownBranchAgeByTheAgeSinceTheFork(
            Protection protection, Double ageSeconds, Double branchAgeSeconds, double expectedSeconds) {
        var sample = new NodeSample(
                new NodeId("north-1", 1),
                new EnsembleHealth(null, List.of()),
                List.of(),
                List.of(),
                List.of(createStatus(protection, ageSeconds, branchAgeSeconds)));
        var registry = new SimpleMeterRegistry();

        new SampleGauges(registry, () -> sample).registerGroupGauges();

        assertThat(registry.get("custody.peer.branch.max.age.seconds").gauge().value())
                .isEqualTo(expectedSeconds);
    }

    private static Status createStatus(Protection protection, Double ageSeconds, Double branchAgeSeconds) {
        return new Status(
                "orders",
                List.of(),
                1,
                5,
                Map.of(),
                60_000L,
                CustodyState.ACTIVE,
                1,
                protection == Protection.SPLIT,
                protection,
                null,
                ageSeconds,
                ageSeconds,
                WriteRestriction.NONE,
                null,
                4096,
                4096,
                new UUID(0, 1),
                null,
                0,
                List.of(),
                List.of(),
                ClientEntries.NONE,
                0,
                0,
                false,
                null,
                null,
                1,
                new PeerBranchStatus(branchAgeSeconds, 0, 4096, 0, null),
                0,
                0,
                null,
                RequestRates.NONE,
                List.of());
    }
}
