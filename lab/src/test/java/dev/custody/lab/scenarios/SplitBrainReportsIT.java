package dev.custody.lab.scenarios;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.REGIONS;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static dev.custody.lab.scenarios.Scenario.KIB;
import static dev.custody.lab.scenarios.Scenario.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.GroupView;
import dev.custody.api.model.JobView;
import dev.custody.cli.client.Deadline;
import dev.custody.lab.harness.TestCluster;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reports 1 to 5 of docs/internals/field-reports.md. */
class SplitBrainReportsIT {
    private static final String GROUP_NAME = "orders";
    private static final List<String> GROUP_NAMES = List.of(GROUP_NAME);

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final Scenario scenario = new Scenario(cluster);

    @Test
    void flagsSplitWhenBothRegionsTakeOverFromOneEpoch() throws IOException {
        GroupModel group = scenario.createMirroredGroup(GROUP_NAME);
        GroupModel unsplitGroup = scenario.createGroups(List.of("unsplit")).getFirst();
        scenario.getLink().cutLink();
        Scenario.runForEach(REGIONS, region -> {
            scenario.takeOver(region, List.of(group));
            group.appendWrites(region, 10, 3_000);
        });
        scenario.getLink().healLink();
        scenario.waitUntilSplit(GROUP_NAMES);

        // A delta of the split group would have had the time that this later write takes to be mirrored.
        unsplitGroup.appendWrites(NORTH, 1, 3_000);
        scenario.waitUntilMirrored(NORTH, List.of(unsplitGroup.getName()));

        scenario.waitUntilSplit(GROUP_NAMES);
        assertThat(scenario.readStatus(NORTH, GROUP_NAME).epoch())
                .isNotEqualTo(scenario.readStatus(SOUTH, GROUP_NAME).epoch());
        Scenario.runForEach(REGIONS, group::assertDisks);
    }

    @Test
    void findsTrueForkAfterAlternatingTakeovers() throws IOException {
        GroupModel group = scenario.createMirroredGroup(GROUP_NAME);
        scenario.getLink().cutLink();
        takeOverAndWrite(group, SOUTH);
        takeOverAndWrite(group, NORTH);
        scenario.getLink().healLink();
        scenario.standDown(SOUTH, List.of(group));
        scenario.waitUntilMirrored(NORTH, GROUP_NAMES);

        // The fork has moved. The peer sees the third takeover, and neither of the last two.
        group.appendWrites(NORTH, 6, 3_000);
        takeOverAndWrite(group, SOUTH);
        scenario.waitUntilSplit(GROUP_NAMES);
        scenario.getLink().cutLink();
        takeOverAndWrite(group, NORTH);
        takeOverAndWrite(group, SOUTH);
        scenario.getLink().healLink();
        scenario.standDown(NORTH, List.of(group));

        scenario.assertConverged(SOUTH, List.of(group));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesFailbackDuringResyncAndNeverLeavesBothRegionsStandby(boolean splitMirroring) throws IOException {
        scenario.setSplitMirroring(splitMirroring);
        GroupModel group = scenario.createMirroredGroup(GROUP_NAME);
        takeOverAndWrite(group, SOUTH);
        scenario.slowPeerBranches();
        group.appendWrites(SOUTH, 16, MIB);
        scenario.limitLink(100 * KIB);
        scenario.standDown(NORTH, List.of(group));

        scenario.assertRefused(NORTH, JobAction.TAKEOVER, GROUP_NAME, RefusalReason.RESYNC_INCOMPLETE);
        scenario.assertRefused(SOUTH, JobAction.RESYNC, GROUP_NAME, RefusalReason.NO_NEWER_CUSTODY);
        scenario.restoreLinkRate();
        scenario.waitUntilMirrored(SOUTH, GROUP_NAMES);

        takeOverAndWrite(group, NORTH);
        long southEpoch = scenario.readStatus(SOUTH, GROUP_NAME).epoch();
        Map<String, Outcome> outcomeByRegion = new ConcurrentHashMap<>();
        Scenario.runForEach(
                REGIONS,
                region -> outcomeByRegion.put(
                        region,
                        scenario.runUntilDecided(region, JobAction.RESYNC, GROUP_NAMES, false)
                                .getFirst()
                                .outcome()));
        assertThat(outcomeByRegion).isEqualTo(Map.of(NORTH, Outcome.REFUSED, SOUTH, Outcome.DONE));
        group.recordStandDown(SOUTH, southEpoch);
        scenario.waitUntilMirrored(NORTH, GROUP_NAMES);

        // A release is the only way to have no active region, and a plain takeover ends that.
        scenario.runUntilDone(NORTH, JobAction.RELEASE, GROUP_NAMES, false);
        scenario.runUntilDone(NORTH, JobAction.TAKEOVER, GROUP_NAMES, false);
        group.appendWrites(NORTH, 2, 3_000);
        scenario.assertConverged(NORTH, List.of(group));
    }

    @Test
    void keepsWritesOfRegionThatRestartedWithoutItsPeer() throws IOException {
        GroupModel group = scenario.createMirroredGroup(GROUP_NAME);
        scenario.killRegion(NORTH);
        scenario.getLink().cutLink();
        takeOverAndWrite(group, SOUTH);
        scenario.getLocalCluster().startAllProcesses();

        GroupView.Status status = scenario.readStatus(NORTH, GROUP_NAME);
        assertThat(status.protection()).isEqualTo(Protection.PEER_UNREACHABLE);
        assertThat(status.peer().reachable()).isFalse();
        assertThat(status.clientEntries().fenced()).contains("old media");
        scenario.runUntilDone(NORTH, JobAction.CLEAR_ATTACHMENTS, GROUP_NAMES, false);
        group.appendWrites(NORTH, 10, 3_000);
        scenario.getLink().healLink();
        scenario.waitUntilSplit(GROUP_NAMES);

        // A restart that meets the newer custody at once must not resolve the split either.
        scenario.restartRegions(List.of(NORTH));
        scenario.waitUntilSplit(GROUP_NAMES);
        Scenario.runForEach(REGIONS, group::assertDisks);
        scenario.standDown(NORTH, List.of(group));
        scenario.assertConverged(SOUTH, List.of(group));
    }

    @Test
    void takesOver600GroupsWhosePacketsAreDroppedMidTransfer() throws IOException {
        List<GroupModel> groups = scenario.createGroups(Scenario.formatNames("group", 600));
        List<String> groupNames = Scenario.listNames(groups);
        Scenario.runForEach(groups, group -> group.appendWrites(NORTH, 3, 3_000));
        scenario.waitUntilMirrored(NORTH, groupNames);
        scenario.limitLink(2 * MIB);
        long initialBytes = scenario.readSentBytes(NORTH);
        // The large groups' deltas have several chunks, so the standby has staged parts of some.
        Scenario.runForEach(groups.subList(0, 4), group -> group.appendWrites(NORTH, 16, MIB));
        try (var load = new WriteLoad(NORTH, groups, 100, Duration.ofSeconds(1))) {
            load.waitForWrites();
            scenario.waitForSentBytes(NORTH, initialBytes + 12 * MIB);
            scenario.getLink().cutLink();
        }
        assertThat(scenario.readStatuses(NORTH, groupNames).values()).anyMatch(status -> status.divergedBytes() > MIB);

        Deadline time = new Deadline(null);
        JobView job = scenario.runJob(SOUTH, scenario.createRequest(JobAction.TAKEOVER, groupNames, false));
        System.out.printf(
                "the takeover of 600 groups took %d ms%n", time.getElapsed().toMillis());

        assertThat(job.results().stream().filter(result -> result.outcome() != Outcome.DONE))
                .isEmpty();
        Scenario.runForEach(groups, group -> {
            group.recordTakeover(SOUTH);
            assertThat(group.getHistory(SOUTH).getAcknowledgedCount()).isGreaterThanOrEqualTo(3);
        });
    }

    private void takeOverAndWrite(GroupModel group, String region) throws IOException {
        scenario.takeOver(region, List.of(group));
        group.appendWrites(region, 5, 7_000);
    }
}
