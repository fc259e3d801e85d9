package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.delta.TransferOptions;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage.ChunkAcknowledgement;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.simulation.NetworkFabric;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Split groups stand down one after another, while all traffic to one of the losing region's nodes shares a slow queue. */
final class SlowNodeResyncTest {
    private static final int GROUP_COUNT = 24;
    private static final int DISK_BYTES = 1 << 20;
    private static final int LARGE_DISK_BYTES = 8 << 20;
    private static final long SLOW_BYTES_PER_SECOND = 100_000;
    private static final Duration STAND_DOWN_TIMEOUT = Duration.ofSeconds(45);

    @Test
    void completesEveryStandDownWithoutBulkTraffic() {
        assertStandDownsComplete(4096, Duration.ofMillis(500), true);
    }

    @Test
    void completesEveryStandDownBesideBulkTraffic() {
        for (int jobIntervalMillis : List.of(100, 250, 500, 750, 1000)) {
            assertStandDownsComplete(DISK_BYTES, Duration.ofMillis(jobIntervalMillis), true);
        }
    }

    @Test
    void completesEveryStandDownWithoutBulkTrafficWhileTheSlowNodeStaysInSync() {
        assertStandDownsComplete(4096, Duration.ofMillis(500), false);
    }

    @Test
    void completesEveryStandDownWhileTheSlowNodeStaysInSync() {
        for (int jobIntervalMillis : List.of(2000, 1500, 1000, 500)) {
            assertStandDownsComplete(DISK_BYTES, Duration.ofMillis(jobIntervalMillis), false);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, false", "4, false"})
    void completesEveryStandDownBesideBranches(long seed, boolean delaysHeartbeats) {
        assertStandDownsComplete(
                new PairFixture(seed, DISK_BYTES), DISK_BYTES, Duration.ofMillis(500), delaysHeartbeats, true);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void completesEveryStandDownWhileTheSlowNodeCatchesUp(long seed) {
        var pair = new PairFixture(seed, DISK_BYTES);
        List<Status> statuses = splitGroups(pair, DISK_BYTES, false, true);
        SimulatedNode slowNode = pair.north.region().listNodes().getLast();
        slowNode.crash();
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(10));
        slowNode.start();
        pair.scheduler.runFor(Duration.ofSeconds(3));

        assertJobsComplete(pair, statuses, Duration.ofMillis(500));
        pair.scheduler.runUntil(
                "the slow node is in sync", pair.north.region()::isFullyReplicated, Duration.ofMinutes(10));
    }

    @Test
    void mirrorsABranchQuicklyWhileOnlyTheSyncsOfAFollowerAreSlow() {
        PairFixture pair = createPairWithLargeDisks();
        pair.cutLink();
        pair.south.forceTakeover(GROUP_NAME);
        new ModelDisk(pair.south, GROUP_NAME, null, new byte[LARGE_DISK_BYTES]).writeDenseRange(0, LARGE_DISK_BYTES);
        pair.listFollowers(pair.north).getFirst().getProcess().loop().setMaxBackgroundDelay(Duration.ofSeconds(1));
        long healMillis = pair.scheduler.getTimeMillis();

        pair.link.healPartitions();
        pair.awaitStatus(
                pair.south,
                status -> status.peerBranch() != null && status.peerBranch().remainingBytes() == 0);

        assertThat(pair.scheduler.getTimeMillis() - healMillis).isLessThan(60_000);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 2", "true, 2"})
    void catchesUpBesideAQueueThatItDoesNotCause(boolean hasSplitGroup, int initialDelaySeconds) {
        assertCatchUpCompletes(
                hasSplitGroup,
                Duration.ofSeconds(initialDelaySeconds),
                Duration.ofSeconds(2),
                hasSplitGroup ? 45_000 : 15_000);
    }

    @Test
    void catchesUpBesideALongQueueWithoutASplit() {
        assertCatchUpCompletes(false, Duration.ZERO, Duration.ofSeconds(6), 100_000);
    }

    @Test
    void catchesUpBesideALongQueueWhileAnotherGroupIsSplit() {
        assertCatchUpCompletes(true, Duration.ZERO, Duration.ofSeconds(6), 100_000);
    }

    /** Other traffic, such as protected groups' deltas, keeps a queue of {@code delay} in front of a follower, and of {@code initialDelay} until the first chunk is acknowledged. */
    private static void assertCatchUpCompletes(
            boolean hasSplitGroup, Duration initialDelay, Duration delay, long maxDurationMillis) {
        PairFixture pair = createPairWithLargeDisks();
        // The limit applies only on a node that leads a split group, so each node gets one.
        for (int index = 0;
                hasSplitGroup && index < pair.north.region().listNodes().size();
                index++) {
            createGroup(pair, "split-" + index, false);
            pair.south.forceTakeover("split-" + index);
        }
        pair.runJob(pair.north, JobAction.PAUSE_MIRROR);
        new ModelDisk(pair.north, GROUP_NAME, null, new byte[LARGE_DISK_BYTES]).writeDenseRange(0, LARGE_DISK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(70));
        var queue = new NetworkFabric.InboundQueue(25_000_000, false);
        queue.setOtherTrafficDelay(initialDelay);
        pair.south
                .region()
                .getNetwork()
                .setInboundQueue(pair.listFollowers(pair.south).getFirst().getName(), queue);
        var isAcknowledged = new AtomicBoolean();
        pair.link.setDropFilter(message -> {
            isAcknowledged.compareAndSet(false, message instanceof ChunkAcknowledgement);
            return false;
        });
        long resumeMillis = pair.scheduler.getTimeMillis();

        pair.runJob(pair.north, JobAction.RESUME_MIRROR);
        // Heartbeats pass the queue only once entries flow, and the follower must stay in sync.
        pair.scheduler.runUntil("a chunk is acknowledged", isAcknowledged::get, Site.RECOVERY_TIMEOUT);
        queue.setOtherTrafficDelay(delay);
        pair.awaitMirrored();

        assertThat(pair.scheduler.getTimeMillis() - resumeMillis).isLessThan(maxDurationMillis);
    }

    private static PairFixture createPairWithLargeDisks() {
        var pair = new PairFixture(1, LARGE_DISK_BYTES);
        pair.restartRegion(pair.north, node -> node.setTransferOptions(TransferOptions.DEFAULT));
        pair.restartRegion(pair.south, node -> node.setTransferOptions(TransferOptions.DEFAULT));
        return pair;
    }

    private static void assertStandDownsComplete(int survivorBytes, Duration jobInterval, boolean delaysHeartbeats) {
        assertStandDownsComplete(new PairFixture(), survivorBytes, jobInterval, delaysHeartbeats, false);
    }

    private static void assertStandDownsComplete(
            PairFixture pair,
            int survivorBytes,
            Duration jobInterval,
            boolean delaysHeartbeats,
            boolean splitMirroring) {
        List<Status> statuses = splitGroups(pair, survivorBytes, delaysHeartbeats, splitMirroring);
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(5));
        assertJobsComplete(pair, statuses, jobInterval);
    }

    /** Leaves the link cut, and north's last node slow. */
    private static List<Status> splitGroups(
            PairFixture pair, int survivorBytes, boolean delaysHeartbeats, boolean splitMirroring) {
        pair.restartRegion(pair.south, node -> node.setTransferOptions(TransferOptions.DEFAULT));
        List<String> groupNames = IntStream.range(0, GROUP_COUNT)
                .mapToObj(index -> "group-" + index)
                .toList();
        groupNames.forEach(groupName -> createGroup(pair, groupName, splitMirroring));
        pair.cutLink();
        for (String groupName : groupNames) {
            pair.south.forceTakeover(groupName);
            new ModelDisk(pair.south, groupName, null, new byte[DISK_BYTES]).writeDenseRange(0, survivorBytes);
        }
        List<Status> statuses = groupNames.stream().map(pair.north::awaitStatus).toList();
        var queue = new NetworkFabric.InboundQueue(SLOW_BYTES_PER_SECOND, delaysHeartbeats);
        String slowNode = pair.north.region().listNodeNames().getLast();
        pair.link.setInboundQueue(slowNode, queue);
        pair.north.region().getNetwork().setInboundQueue(slowNode, queue);
        return statuses;
    }

    private static void assertJobsComplete(PairFixture pair, List<Status> statuses, Duration jobInterval) {
        for (Status status : statuses) {
            pair.north.operator().submitJob(JobAction.RESYNC, false, status);
            pair.scheduler.runFor(jobInterval);
        }

        pair.scheduler.runUntil("the stand-downs end", pair.north.operator()::isIdle, STAND_DOWN_TIMEOUT);
        assertThat(IntStream.range(0, GROUP_COUNT)
                        .mapToObj(
                                index -> pair.north.operator().getResult(index).outcome()))
                .containsOnly(Outcome.DONE);
    }

    static void createGroup(PairFixture pair, String groupName, boolean splitMirroring) {
        var spec = new GroupSpec(
                groupName,
                5,
                60_000,
                GroupSpec.RpoPolicy.ENFORCE,
                Map.of(),
                pair.north.awaitDetail(GROUP_NAME).spec().servers(),
                null,
                splitMirroring);
        pair.north.region().placeGroup(groupName);
        pair.north.awaitReply(groupName, new GroupRequest.ApplySpec(spec, false));
        pair.awaitMirrored(pair.north, groupName);
    }
}
