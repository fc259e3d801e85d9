package dev.custody.node.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.EnsembleHealth;
import dev.custody.group.rpc.GroupReply.PeerStatus;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.model.ClientEntries;
import dev.custody.model.CustodyState;
import dev.custody.model.NodeId;
import dev.custody.model.PeerBranchStatus;
import dev.custody.model.Protection;
import dev.custody.model.RecoveryPointStatus;
import dev.custody.model.RequestRates;
import dev.custody.model.WriteRestriction;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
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
        Status status =
                createStatus(protection, ageSeconds, branchAgeSeconds, CustodyState.ACTIVE, new UUID(0, 1), null);

        assertThat(readGauge("custody.peer.branch.max.age.seconds", status)).isEqualTo(expectedSeconds);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # state, protection, isResyncing, isPeerReachable, expectedGroupCount, expectedBytes
            ACTIVE,  RESYNCING,        true,  true,  1, 0
            ACTIVE,  PEER_UNREACHABLE, true,  false, 1, 4096
            ACTIVE,  STANDBY_FULL,     true,  true,  1, 4096
            ACTIVE,  PAUSED,           true,  true,  1, 4096
            ACTIVE,  SOURCE_DAMAGED,   true,  true,  1, 4096
            ACTIVE,  PEER_UNREACHABLE, false, false, 0, 0
            STANDBY, RESYNCING,        true,  true,  0, 0
            STANDBY, PEER_UNREACHABLE, true,  false, 1, 0
            """)
    void countsAResyncWhateverBlocksIt(
            CustodyState state,
            Protection protection,
            boolean isResyncing,
            boolean isPeerReachable,
            double expectedGroupCount,
            double expectedBytes) {
        var peer = new PeerStatus(
                isPeerReachable, CustodyState.STANDBY, 1, new UUID(0, 0), protection, false, false, null, isResyncing);
        Status status = createStatus(protection, null, null, state, new UUID(0, 1), peer);

        assertThat(readGauge("custody.resyncing.groups", status)).isEqualTo(expectedGroupCount);
        assertThat(readGauge("custody.resync.remaining.bytes", status)).isEqualTo(expectedBytes);
    }

    /** The alert takes any decrease for progress, and the estimate falls when overwritten blocks are merged. */
    @Test
    void remainingBytesDoNotFallWhileAResyncIsBlocked() {
        var status = new AtomicReference<Status>();
        Gauge gauge = registerGauge("custody.resync.remaining.bytes", status::get);
        var peer = new PeerStatus(
                false, CustodyState.STANDBY, 1, new UUID(0, 0), Protection.RESYNCING, false, false, null, true);
        BiFunction<Protection, Long, Double> readBytes = (protection, divergedBytes) -> {
            status.set(createStatus(protection, null, null, CustodyState.ACTIVE, new UUID(0, 1), peer, divergedBytes));
            return gauge.value();
        };

        assertThat(readBytes.apply(Protection.PEER_UNREACHABLE, 8192L)).isEqualTo(8192);
        assertThat(readBytes.apply(Protection.PEER_UNREACHABLE, 4096L)).isEqualTo(8192);
        assertThat(readBytes.apply(Protection.RESYNCING, 4096L)).isZero();
        assertThat(readBytes.apply(Protection.PEER_UNREACHABLE, 4096L)).isEqualTo(4096);
    }

    @Test
    void countsAGroupWithoutCommonSnapshotAsBreached() {
        Status status = createStatus(Protection.NO_COMMON_SNAPSHOT, null, null, CustodyState.ACTIVE, null, null);

        assertThat(readGauge("custody.rpo.breached.groups", status)).isOne();
    }

    @ParameterizedTest
    @CsvSource({"THINNED, thinned, 1", "OK, ok, 0"})
    void countsADeletedGroupOnlyWhileItsPointsAreThinned(
            RecoveryPointStatus.Condition condition, String label, double expectedCount) {
        var points = new RecoveryPointStatus(5, null, null, 0, condition);
        Status status =
                createStatus(Protection.PROTECTED, null, null, CustodyState.RELEASED, null, null, 0, true, points);

        assertThat(registerGauge("custody.recovery.point.groups", () -> status, "condition", label)
                        .value())
                .isEqualTo(expectedCount);
    }

    private static double readGauge(String name, Status status) {
        return registerGauge(name, () -> status).value();
    }

    private static Gauge registerGauge(String name, Supplier<Status> status, String... tags) {
        var registry = new SimpleMeterRegistry();
        new SampleGauges(
                        registry,
                        () -> new NodeSample(
                                new NodeId("north-1", 1),
                                new EnsembleHealth(null, List.of()),
                                List.of(),
                                List.of(),
                                List.of(status.get())))
                .registerGroupGauges();
        return registry.get(name).tags(tags).gauge();
    }

    private static Status createStatus(
            Protection protection,
            Double ageSeconds,
            Double branchAgeSeconds,
            CustodyState state,
            UUID forkSnapshot,
            PeerStatus peer) {
        return createStatus(protection, ageSeconds, branchAgeSeconds, state, forkSnapshot, peer, 4096);
    }

    private static Status createStatus(
            Protection protection,
            Double ageSeconds,
            Double branchAgeSeconds,
            CustodyState state,
            UUID forkSnapshot,
            PeerStatus peer,
            long divergedBytes) {
        return createStatus(
                protection, ageSeconds, branchAgeSeconds, state, forkSnapshot, peer, divergedBytes, false, null);
    }

    private static Status createStatus(
            Protection protection,
            Double ageSeconds,
            Double branchAgeSeconds,
            CustodyState state,
            UUID forkSnapshot,
            PeerStatus peer,
            long divergedBytes,
            boolean isDeleted,
            RecoveryPointStatus points) {
        return new Status(
                "orders",
                List.of(),
                1,
                5,
                Map.of(),
                60_000L,
                state,
                1,
                protection == Protection.SPLIT,
                protection,
                null,
                ageSeconds,
                ageSeconds,
                WriteRestriction.NONE,
                null,
                divergedBytes,
                divergedBytes,
                forkSnapshot,
                peer,
                0,
                List.of(),
                List.of(),
                ClientEntries.NONE,
                0,
                0,
                isDeleted,
                null,
                null,
                1,
                new PeerBranchStatus(branchAgeSeconds, 0, 4096, 0, null),
                0,
                0,
                points,
                RequestRates.NONE,
                List.of());
    }
}
