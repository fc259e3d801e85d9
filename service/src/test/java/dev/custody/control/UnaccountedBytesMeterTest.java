package dev.custody.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.StoredCopy;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Volumes have 1,000 bytes. Node "source" stores a group of 200 bytes, and node "target" is measured. */
class UnaccountedBytesMeterTest {
    private final UnaccountedBytesMeter meter = new UnaccountedBytesMeter();
    private List<String> replicas = List.of("source");

    @Test
    void appliesSmallestCorrectionOfFiveMinutes() {
        assertThat(measureTarget(0, 0)).isZero();
        assertThat(measureTarget(1, 400)).isZero();
        assertThat(meter.hasPendingCorrection()).isTrue();
        assertThat(measureTarget(5, 600)).isZero();
        assertThat(measureTarget(6, 600)).isEqualTo(350);
        assertThat(measureTarget(7, 400)).isEqualTo(350);
        assertThat(meter.hasPendingCorrection()).isFalse();
    }

    @Test
    void keepsEstimateWhileImageArrives() {
        assertThat(measureTarget(0, 400)).isEqualTo(350);
        replicas = List.of("source", "target");

        for (int minute = 1; minute <= 200; minute++) {
            assertThat(measureTarget(minute, 400 + minute)).isEqualTo(350);
        }
    }

    private long measureTarget(int minute, int usedBytes) {
        var source = new NodeId("source", 1);
        var groupId = new UUID(0, 1);
        var placements = List.of(new Placement(groupId, "g0", 0, "source", replicas, 1, 0, source, List.of(source)));
        var reports = List.of(
                new StorageReport(source, List.of(new StoredCopy(groupId, 200, true, 0))),
                new StorageReport(new NodeId("target", 1), List.of()));
        return meter.measureBytes(
                        List.of(createNode("source", 200), createNode("target", usedBytes)),
                        placements,
                        new CopyTable(placements, reports, List.of()),
                        Duration.ofMinutes(minute).toNanos())
                .get("target")
                .byteCount();
    }

    private static NodeStatus createNode(String name, long usedBytes) {
        return new NodeStatus(
                name,
                null,
                true,
                true,
                false,
                null,
                "",
                "",
                "",
                "",
                1000,
                1000 - usedBytes,
                0,
                0,
                List.of(),
                false,
                null,
                false);
    }
}
