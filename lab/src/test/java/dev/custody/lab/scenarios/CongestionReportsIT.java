package dev.custody.lab.scenarios;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static dev.custody.lab.scenarios.Scenario.KIB;
import static dev.custody.lab.scenarios.Scenario.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupView;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.Polling;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.Protection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reports 9, 10 and 12 of docs/internals/field-reports.md: a resync on a link that is too slow. */
class CongestionReportsIT {
    private static final String GROUP_NAME = "orders";
    private static final List<String> GROUP_NAMES = List.of(GROUP_NAME);
    private static final int LINK_BYTES_PER_SECOND = 2 * MIB;

    /** The time that the link needs for the resync of 600 groups. */
    private static final int BACKLOG_SECONDS = Integer.getInteger("scenarios.backlog.seconds", 14);

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final Scenario scenario = new Scenario(cluster);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void finishesResyncUnderWritesAndReportsOrSlowsWritersThatOutrunLink(boolean splitMirroring) throws IOException {
        scenario.setSplitMirroring(splitMirroring);
        GroupModel group = scenario.createMirroredGroup(GROUP_NAME);
        scenario.takeOver(SOUTH, List.of(group));
        applyPolicy(GroupSpec.RpoPolicy.REPORT);
        scenario.slowPeerBranches();
        group.appendWrites(SOUTH, 8, MIB);
        scenario.limitLink(LINK_BYTES_PER_SECOND);

        try (var _ = startLoad(group, 70)) {
            scenario.standDown(NORTH, List.of(group));
            scenario.waitForStatuses(SOUTH, GROUP_NAMES, status -> status.protection() == Protection.PROTECTED);
        }
        try (var _ = startLoad(group, 120)) {
            // The age spans two growing transfers. Above twice the RPO, one alone exceeds it unless writes are slowed.
            scenario.waitForStatuses(
                    SOUTH,
                    GROUP_NAMES,
                    status -> status.ageSeconds() > 14 && status.protection() == Protection.CATCHING_UP);
            applyPolicy(GroupSpec.RpoPolicy.ENFORCE);
            scenario.waitForStatuses(SOUTH, GROUP_NAMES, status -> status.protection() == Protection.PROTECTED);
        }

        scenario.restoreLinkRate();
        scenario.assertConverged(SOUTH, List.of(group));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void resyncTrafficCausesNoFailoverAndLeavesHealthyGroupsProtected(boolean splitMirroring) throws IOException {
        scenario.setSplitMirroring(splitMirroring);
        List<GroupModel> splitGroups = scenario.createGroups(Scenario.formatNames("split", 600));
        List<GroupModel> healthyGroups = scenario.createGroups(Scenario.formatNames("healthy", 12));
        List<String> splitNames = Scenario.listNames(splitGroups);
        List<String> healthyNames = Scenario.listNames(healthyGroups);
        // The healthy groups send in the direction that the resync fills.
        scenario.takeOver(SOUTH, splitGroups);
        scenario.raiseEpochs(NORTH, splitNames);
        scenario.slowPeerBranches();
        Scenario.runForEach(splitGroups, group -> group.appendWrites(NORTH, 2, 48 * KIB * BACKLOG_SECONDS / 14));
        scenario.limitLink(2L * LINK_BYTES_PER_SECOND);
        List<Tuple> initialTerms = scenario.listTermsAfterHandovers();

        try (var _ = new WriteLoad(NORTH, healthyGroups, 1_000, Duration.ofMillis(100))) {
            scenario.standDown(SOUTH, splitGroups);
            assertThat(Polling.waitUntil(Scenario.TIMEOUT, Duration.ofMillis(500), () -> {
                        assertThat(scenario.readStatuses(NORTH, healthyNames).values())
                                .allMatch(status ->
                                        status.protection() == Protection.PROTECTED && status.ageSeconds() <= 60);
                        return scenario.readStatuses(NORTH, splitNames).values().stream()
                                .allMatch(status -> status.protection() == Protection.PROTECTED);
                    }))
                    .as("the resync finishes")
                    .isTrue();
        }

        assertThat(scenario.listTerms()).isEqualTo(initialTerms);
        scenario.assertConverged(
                NORTH,
                Stream.concat(splitGroups.stream(), healthyGroups.stream()).toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reportsNoProtectionAndNoShorterLagUntilPeerHoldsNewEpoch(boolean splitMirroring) throws IOException {
        scenario.setSplitMirroring(splitMirroring);
        GroupModel group = scenario.createMirroredGroup(GROUP_NAME);
        scenario.takeOver(SOUTH, List.of(group));
        assertThat(scenario.readStatus(SOUTH, GROUP_NAME).protection()).isNotEqualTo(Protection.PROTECTED);
        scenario.slowPeerBranches();
        group.appendWrites(SOUTH, 1, 1_000);
        long firstAcknowledgedNanos = System.nanoTime();
        group.appendWrites(SOUTH, 24, MIB);
        long lastSentNanos = System.nanoTime();
        group.appendWrites(SOUTH, 1, 1_000);
        scenario.limitLink(LINK_BYTES_PER_SECOND);

        var sampleCount = new AtomicInteger();
        var resync =
                CompletableFuture.runAsync(() -> scenario.standDown(NORTH, List.of(group)), Thread::startVirtualThread);
        Polling.waitUntil(Scenario.TIMEOUT, () -> {
            long queryNanos = System.nanoTime();
            GroupView.Status south = scenario.readStatus(SOUTH, GROUP_NAME);
            // North is read second, so what it lacks now it also lacked when south answered.
            GroupView.Status north = scenario.readStatus(NORTH, GROUP_NAME);
            if (north.state() == CustodyState.STANDBY && north.protection() == Protection.UNKNOWN) {
                return true;
            }
            if (north.protection() != Protection.PEER_UNREACHABLE) {
                assertThat(south.protection()).isNotEqualTo(Protection.PROTECTED);
                assertThat(south.lagSeconds()).isGreaterThanOrEqualTo((lastSentNanos - firstAcknowledgedNanos) / 1e9);
                assertThat(south.ageSeconds()).isGreaterThanOrEqualTo((queryNanos - firstAcknowledgedNanos) / 1e9);
            }
            // The next primary knows the write times only from the log.
            if (north.protection() == Protection.RESYNCING && sampleCount.incrementAndGet() == 10) {
                scenario.getLocalCluster().killNodes(List.of(scenario.getPrimary(SOUTH, GROUP_NAME)));
            }
            return false;
        });
        resync.join();
        assertThat(sampleCount).as("samples during the transfer").hasValueGreaterThan(10);

        scenario.getLocalCluster().startAllProcesses();
        scenario.assertConverged(SOUTH, List.of(group));
    }

    private void applyPolicy(GroupSpec.RpoPolicy policy) {
        scenario.applyGroups(
                SOUTH,
                List.of(new GroupFile.Group(
                        GROUP_NAME,
                        NORTH,
                        null,
                        "6s",
                        policy,
                        null,
                        List.of(GroupModel.defineServer("1GiB")),
                        null,
                        null,
                        null,
                        scenario.usesSplitMirroring(),
                        null,
                        null,
                        null,
                        null)));
    }

    private static WriteLoad startLoad(GroupModel group, int linkPercent) {
        int writesPerSecond = 5;
        return new WriteLoad(
                SOUTH,
                List.of(group),
                LINK_BYTES_PER_SECOND / writesPerSecond * linkPercent / 100,
                Duration.ofSeconds(1).dividedBy(writesPerSecond));
    }
}
