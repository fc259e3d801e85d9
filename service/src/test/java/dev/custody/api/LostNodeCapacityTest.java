package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.CapacityReport;
import dev.custody.control.NodeStatus;
import dev.custody.control.UsageHistory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LostNodeCapacityTest {
    private static final long CAPACITY_BYTES = 100_000;

    @Test
    @ExpectedToFail(
            value = "a node's last figures count until its removal, and the report does not name it",
            withExceptions = AssertionError.class)
    void omitsOrNamesSpaceOfNodeThatIsDown() {
        NodeStatus survivor = createNode("north-1", true, 40_000);
        UsageHistory history = UsageHistory.EMPTY
                .addSample(List.of(survivor, createNode("north-2", true, 50_000)), 0)
                .addSample(
                        List.of(survivor, createNode("north-2", false, 0)),
                        Duration.ofDays(1).toMillis());

        CapacityReport report = CapacityRoutes.describeHistory("north", history);

        assertThat(report.freeBytes() == survivor.availableBytes()
                        || report.toString().contains("north-2"))
                .as("only the free space of north-1, or the name north-2, in %s", report)
                .isTrue();
    }

    private static NodeStatus createNode(String name, boolean isLive, long availableBytes) {
        return new NodeStatus(
                name,
                null,
                isLive,
                true,
                false,
                null,
                "",
                "",
                "",
                "",
                CAPACITY_BYTES,
                availableBytes,
                0,
                0,
                null,
                false,
                null,
                false);
    }
}
