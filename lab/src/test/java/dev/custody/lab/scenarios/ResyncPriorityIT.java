package dev.custody.lab.scenarios;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.JobProgress;
import dev.custody.cli.ExitCode;
import dev.custody.lab.harness.TestCluster;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two resyncs compete for a slow link. Only their order and byte counts are asserted. */
class ResyncPriorityIT {
    private static final int MIB = 1 << 20;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final Scenario scenario = new Scenario(cluster);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void followsPriorityGivenAtSubmissionAndChangedLater(boolean splitMirroring) throws IOException {
        scenario.setSplitMirroring(splitMirroring);
        List<GroupModel> groups = scenario.createGroups(List.of("large", "small"));
        scenario.takeOver(SOUTH, groups);
        scenario.raiseEpochs(SOUTH, Scenario.listNames(groups));
        scenario.slowPeerBranches();
        groups.get(0).appendWrites(SOUTH, 30, MIB);
        groups.get(1).appendWrites(SOUTH, 24, MIB);
        scenario.limitLink(MIB);

        submitResync(groups.get(0), "--priority", "1");
        submitResync(groups.get(1));
        assertPrecedes("large", "small");

        cluster.runCustody("job", "priority", "large", "0").assertExitCode(ExitCode.ERROR);
        cluster.runCustody("job", "priority", "large", "9", "--dry-run").assertSuccess();
        assertThat(readProgress("large").priority()).isEqualTo(1);
        JsonNode changed = cluster.runCustodyJson("job", "priority", "small", "2");
        cluster.runCustody("job", "priority", "large", "3").assertSuccess();
        assertThat(changed.required("priority").asInt()).isEqualTo(2);
        assertPrecedes("small", "large");

        scenario.restoreLinkRate();
        scenario.waitUntilMirrored(SOUTH, Scenario.listNames(groups));
        JsonNode finished = cluster.runCustodyJson("job", "progress", "large");
        assertThat(finished.required("completed_group_count").asInt()).isEqualTo(1);
        assertThat(finished.required("transferred_bytes").asLong())
                .isEqualTo(finished.required("total_bytes").asLong())
                .isCloseTo(30L * MIB, withinPercentage(5));
        assertThat(finished.required("remaining_seconds").asDouble()).isZero();
        scenario.assertConverged(SOUTH, groups);
    }

    /** The request ID is the group's name. */
    private void submitResync(GroupModel group, String... options) {
        String name = group.getName();
        long epoch = scenario.readStatus(NORTH, name).epoch();
        String command = "resync %s --stand-down north --until stood-down --yes --request-id %s %s"
                .formatted(name, name, String.join(" ", options));
        cluster.runCustody(command.split(" ")).assertSuccess();
        group.recordStandDown(NORTH, epoch);
    }

    private void assertPrecedes(String firstId, String secondId) {
        // Up to 2.5 MiB is in flight in the previous order, on as few as one of four connections that share the link.
        JobProgress firstBefore = waitForBytes(firstId, readProgress(firstId).transferredBytes() + 8 * MIB);
        JobProgress secondBefore = readProgress(secondId);

        JobProgress first = waitForBytes(firstId, firstBefore.transferredBytes() + 4 * MIB);

        assertThat(readProgress(secondId).transferredBytes() - secondBefore.transferredBytes())
                .isLessThan((first.transferredBytes() - firstBefore.transferredBytes()) / 4);
        assertThat(first.bytesPerSecond()).isPositive();
        // The forecast uses a transfer's own rate of the last seconds, so only its magnitude follows from the reported
        // one.
        double linearSeconds = (double) (first.totalBytes() - first.transferredBytes()) / first.bytesPerSecond();
        assertThat(first.remainingSeconds()).isBetween(linearSeconds / 10, linearSeconds * 10);
        assertThat(first.linkUtilization()).isPositive();
        waitForBytes(secondId, secondBefore.transferredBytes() + 1);
        assertThat(readProgress(firstId).completedGroupCount())
                .as("the other is not starved")
                .isZero();
    }

    private JobProgress waitForBytes(String requestId, long byteCount) {
        Scenario.waitUntilAsserted(
                () -> assertThat(readProgress(requestId).transferredBytes()).isGreaterThanOrEqualTo(byteCount));
        return readProgress(requestId);
    }

    private JobProgress readProgress(String requestId) {
        return scenario.getApi(NORTH).getJobProgress(requestId);
    }
}
