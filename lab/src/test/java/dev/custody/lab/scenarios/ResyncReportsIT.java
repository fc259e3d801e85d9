package dev.custody.lab.scenarios;

import static dev.custody.lab.harness.JobAssertions.assertUnchangedByRetry;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.REGIONS;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static dev.custody.lab.scenarios.Scenario.KIB;
import static dev.custody.lab.scenarios.Scenario.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.GroupView;
import dev.custody.api.model.JobRequest;
import dev.custody.api.model.JobView;
import dev.custody.cli.client.ApiClient;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.local.Polling;
import dev.custody.lab.scenarios.WriteHistory.Write;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.runtime.Failpoint;
import dev.custody.storage.StorageOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reports 6, 7, 8, 11 and 14 of docs/internals/field-reports.md. */
class ResyncReportsIT {
    private static final String GROUP_NAME = "orders";
    private static final List<String> GROUP_NAMES = List.of(GROUP_NAME);
    private static final int DELTA_BYTES = 32 * MIB;
    private static final int SLOW_LINK_BYTES_PER_SECOND = 4 * MIB;

    /** A transfer that started again after half of the delta, or that included the mirrored data, would exceed it. */
    private static final int MAX_SENT_BYTES = DELTA_BYTES + 12 * MIB;

    @RegisterExtension
    final TestCluster cluster = new TestCluster(ClusterOptions.DEFAULT
            .withNodeJvmOptions(FileFailpointHandler.JVM_OPTIONS)
            .withExtraDrivers(ManagedGroup.DRIVERS));

    private final Scenario scenario = new Scenario(cluster);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void repeatedRequestsDoNotRestartResync(boolean splitMirroring) throws IOException {
        scenario.setSplitMirroring(splitMirroring);
        GroupModel group = scenario.createMirroredGroup(GROUP_NAME);
        scenario.slowPeerBranches();
        long initialBytes = scenario.readSentBytes(SOUTH);
        splitGroup(group);
        long loserEpoch = scenario.readStatus(NORTH, GROUP_NAME).epoch();
        scenario.limitLink(SLOW_LINK_BYTES_PER_SECOND);
        JobRequest request = scenario.createRequest(JobAction.RESYNC, GROUP_NAMES, false);
        JobView job = scenario.runJob(NORTH, request);
        assertThat(job.results()).extracting(JobView.Result::outcome).containsExactly(Outcome.DONE);
        group.recordStandDown(NORTH, loserEpoch);

        repeatRequestsUntil(request, job, () -> scenario.readSentBytes(SOUTH) - initialBytes >= DELTA_BYTES / 2);
        scenario.restartRegions(List.of(NORTH));
        repeatRequestsUntil(
                request, job, () -> scenario.readStatus(SOUTH, GROUP_NAME).protection() == Protection.PROTECTED);

        assertSentBytes(initialBytes);
        scenario.assertConverged(SOUTH, List.of(group));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void servesForkOrRefusesWhenSourceIsLostMidResync(boolean splitMirroring) throws IOException {
        scenario.setSplitMirroring(splitMirroring);
        GroupModel group = scenario.createMirroredGroup(GROUP_NAME);
        List<Write> forkWrites = group.getHistory(NORTH).listWrites();
        scenario.slowPeerBranches();
        splitGroup(group);
        resyncUntilStep(group, ResyncStep.AFTER_STAGING, () -> {
            scenario.getLink().cutLink();
            scenario.killRegion(SOUTH);
        });

        scenario.assertRefused(NORTH, JobAction.TAKEOVER, GROUP_NAME, RefusalReason.RESYNC_INCOMPLETE);
        scenario.takeOver(NORTH, List.of(group));
        assertThat(group.assertDisks(NORTH)).isEqualTo(forkWrites);
        group.assertBackups(NORTH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void convergesQuietlyWhenFinalAcknowledgementIsLost(boolean splitMirroring) throws IOException {
        scenario.setSplitMirroring(splitMirroring);
        GroupModel group = scenario.createMirroredGroup(GROUP_NAME);
        splitGroup(group);
        resyncUntilStep(
                group, ResyncStep.AFTER_DELTA_COMMIT, () -> scenario.getLink().cutLink());
        scenario.restartRegions(REGIONS);
        REGIONS.forEach(region -> scenario.waitUntilReplicated(region, GROUP_NAMES));
        GroupView.Status restarted = scenario.readStatus(SOUTH, GROUP_NAME);
        assertThat(restarted.divergedBytes()).as("south has no acknowledgement").isPositive();
        assertThat(restarted.lagSeconds())
                .as("lagSeconds after a restart of all replicas")
                .isNull();

        long initialLineCount = countLogLines();
        Polling.sleepFor(Duration.ofSeconds(6));
        assertThat(countLogLines() - initialLineCount)
                .as("lines logged by 6 nodes during 6 s of the cut")
                .isLessThan(36);

        long initialBytes = scenario.readSentBytes(SOUTH);
        // A stalled follower delays the commit of the acknowledgement that the heal brings.
        String primary = scenario.getPrimary(SOUTH, GROUP_NAME);
        String follower = scenario.listNodeNames(SOUTH).stream()
                .filter(name -> !name.equals(primary))
                .findFirst()
                .orElseThrow();
        try (var hold = new FailpointHold(
                scenario.getLocalCluster(),
                List.of(follower),
                Failpoint.BEFORE_LOG_APPEND,
                FileFailpointHandler.ANY_SUBJECT,
                0)) {
            scenario.getLink().healLink();
            hold.waitForHit();
            ApiClient primaryApi = scenario.createNodeApi(primary);
            Scenario.waitUntilAsserted(() -> assertThat(primaryApi
                            .findGroup(GROUP_NAME)
                            .orElseThrow()
                            .group()
                            .status())
                    .isNotNull()
                    .extracting(GroupView.Status::protection)
                    .isEqualTo(Protection.PROTECTED));
        }
        assertThat(scenario.readSentBytes(SOUTH) - initialBytes)
                .as("bytes sent again")
                .isLessThan(MIB);
        scenario.assertConverged(SOUTH, List.of(group));
    }

    @Test
    void stuckGroupBlocksNoOther() throws IOException {
        var stuckGroup = new ManagedGroup(scenario);
        List<String> otherNames = Scenario.listNames(scenario.createGroups(Scenario.formatNames("queued", 3_000)));
        List<String> groupNames =
                Stream.concat(Stream.of(ManagedGroup.NAME), otherNames.stream()).toList();
        scenario.runUntilDone(SOUTH, JobAction.TAKEOVER, groupNames, true);
        scenario.waitUntilSplit(groupNames);
        JobRequest request = scenario.createRequest(JobAction.RESYNC, groupNames, false);

        try (var hold = stuckGroup.holdStop()) {
            scenario.getApi(NORTH).submitJob(request);
            hold.waitUntilStopping();
            scenario.waitUntilMirrored(SOUTH, otherNames);
            assertThat(scenario.getApi(NORTH)
                            .findJob(request.requestId())
                            .orElseThrow()
                            .results()
                            .getFirst())
                    .extracting(JobView.Result::group, JobView.Result::outcome)
                    .containsExactly(ManagedGroup.NAME, Outcome.RUNNING);
        }

        scenario.waitUntilMirrored(SOUTH, groupNames);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsForkAndOlderBackupsThroughLongSplitAndSlowResync(boolean splitMirroring) throws IOException {
        scenario.setSplitMirroring(splitMirroring);
        GroupModel group = scenario.createMirroredGroup(GROUP_NAME);
        scenario.takeOver(SOUTH, List.of(group));
        group.appendWrites(SOUTH, 4, 100_000);
        scenario.standDown(SOUTH, List.of(group));
        scenario.waitUntilMirrored(NORTH, GROUP_NAMES);

        scenario.slowPeerBranches();
        long initialBytes = scenario.readSentBytes(SOUTH);
        splitGroup(group);
        // Nothing expires by age; what drops old data is a checkpoint, which this much log starts at once.
        group.appendWrites(NORTH, Math.toIntExact(StorageOptions.DEFAULT.checkpointBytes() / MIB), MIB);
        scenario.restartRegions(REGIONS);
        scenario.limitLink(SLOW_LINK_BYTES_PER_SECOND);
        scenario.standDown(NORTH, List.of(group));
        scenario.waitForSentBytes(SOUTH, initialBytes + DELTA_BYTES / 2);
        scenario.restartRegions(REGIONS);
        scenario.restoreLinkRate();
        scenario.waitUntilMirrored(SOUTH, GROUP_NAMES);

        assertSentBytes(initialBytes);
        scenario.assertConverged(SOUTH, List.of(group));
    }

    private void splitGroup(GroupModel group) throws IOException {
        scenario.takeOver(SOUTH, List.of(group));
        group.appendWrites(NORTH, 5, 7_000);
        group.appendWrites(SOUTH, DELTA_BYTES / MIB, MIB);
        scenario.waitUntilSplit(GROUP_NAMES);
    }

    private void repeatRequestsUntil(JobRequest request, JobView expectedJob, Polling.Condition condition)
            throws IOException {
        JobRequest retry = Scenario.createRetry(request, expectedJob.attempt() + 1);
        assertThat(Polling.waitUntil(Scenario.TIMEOUT, Duration.ofMillis(250), () -> {
                    assertUnchangedByRetry(scenario.runJob(NORTH, retry), expectedJob);
                    scenario.assertRefused(NORTH, JobAction.RESYNC, GROUP_NAME, RefusalReason.ALREADY_STANDBY);
                    return condition.isMet();
                }))
                .as("the resync advances")
                .isTrue();
    }

    /** Stands north down, and injects the fault while its primary is suspended at {@code step}. */
    private void resyncUntilStep(GroupModel group, ResyncStep step, Fault fault) throws IOException {
        long loserEpoch = scenario.readStatus(NORTH, GROUP_NAME).epoch();
        JobRequest request = scenario.createRequest(JobAction.RESYNC, GROUP_NAMES, false);
        String controller = scenario.getApi(NORTH).getStatus().controller();
        try (var stepHold =
                step.holdStep(scenario, controller, new ResyncStep.Target(GROUP_NAME, request.requestId()))) {
            scenario.getApi(NORTH).submitJob(request);
            stepHold.waitForHit();
            fault.injectFault();
        }
        group.recordStandDown(NORTH, loserEpoch);
    }

    private void assertSentBytes(long initialBytes) throws IOException {
        long sentBytes = scenario.readSentBytes(SOUTH) - initialBytes;
        System.out.printf("an interrupted delta of %d KiB took %d KiB%n", DELTA_BYTES / KIB, sentBytes / KIB);
        assertThat(sentBytes).isBetween((long) DELTA_BYTES, (long) MAX_SENT_BYTES);
    }

    private long countLogLines() throws IOException {
        long lineCount = 0;
        for (LocalNode node : scenario.getLocalCluster().readState().nodes()) {
            lineCount += Files.readAllLines(
                            scenario.getLocalCluster().getLayout().getLogFile(node.name()))
                    .size();
        }
        return lineCount;
    }

    @FunctionalInterface
    private interface Fault {
        void injectFault() throws IOException;
    }
}
