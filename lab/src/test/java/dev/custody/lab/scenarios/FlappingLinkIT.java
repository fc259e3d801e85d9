package dev.custody.lab.scenarios;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.REGIONS;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static dev.custody.lab.local.LocalCluster.getPeerRegion;
import static dev.custody.lab.scenarios.Scenario.KIB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.custody.api.model.GroupHistory;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.JobView;
import dev.custody.cli.client.Deadline;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.Polling;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.runtime.Failpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Five rounds on a flapping link. In each, both regions race to take over 600 groups under write load, a node of each
 * region is killed while it writes the custody records, and half of the groups are resynced. The property
 * {@code scenarios.flapping.seconds} stretches the rounds to that total; by default they follow each other at once.
 */
class FlappingLinkIT {
    private static final int GROUP_COUNT = 600;
    private static final int ROUND_COUNT = 5;
    private static final int BASE_BYTES_PER_DISK = 128 * KIB;
    private static final int WRITE_BYTES = 100;
    private static final Duration WRITE_INTERVAL = Duration.ofSeconds(1);

    /** Custody records, acknowledgements and frame headers. */
    private static final int LINK_OVERHEAD_BYTES_PER_GROUP = 16 * KIB;

    private static final Duration ROUND_DURATION =
            Duration.ofSeconds(Long.getLong("scenarios.flapping.seconds", 0)).dividedBy(ROUND_COUNT);

    /** Cuts fall on both sides of the 3 s after which a region considers its peer unreachable. */
    private static final long MAX_FLAP_MILLIS = Math.max(4_000, ROUND_DURATION.toMillis() / 6);

    /** Groups of different partitions are resynced in different rounds and directions. */
    private static final int PARTITION_COUNT = 4;

    private static final Map<Integer, String> FINAL_LOSER_BY_PARTITION = Map.of(0, NORTH, 1, NORTH, 2, SOUTH, 3, SOUTH);

    /** The takeover records that a node proposes or applies before it is killed. Every node applies all 600. */
    private static final int RECORD_COUNT_BEFORE_KILL = 100;

    private record LoadKey(String region, int partition) {}

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(ClusterOptions.DEFAULT.withNodeJvmOptions(FileFailpointHandler.JVM_OPTIONS));

    private final Scenario scenario = new Scenario(cluster);
    private final List<String> groupNames = Scenario.formatNames("group", GROUP_COUNT);
    private final Queue<String> reportedTakeovers = new ConcurrentLinkedQueue<>();

    /** A region has a partition's load while it is active for those groups. */
    private final Map<LoadKey, WriteLoad> loads = new ConcurrentHashMap<>();

    private final AtomicLong acknowledgedCount = new AtomicLong();
    private List<GroupModel> groups;

    @AfterEach
    void stopLoads() {
        List.copyOf(loads.keySet()).forEach(this::stopLoad);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsEveryWriteThroughRacingTakeovers(boolean splitMirroring) throws IOException {
        scenario.setSplitMirroring(splitMirroring);
        groups = scenario.createGroups(groupNames);
        Scenario.runForEach(groups, group -> group.appendWrites(NORTH, WriteHistory.DISK_COUNT, BASE_BYTES_PER_DISK));
        scenario.waitUntilMirrored(NORTH, groupNames);
        startLoads(NORTH);

        Deadline totalTime = new Deadline(null);
        try (var flapper = new LinkFlapper(scenario.getLink(), MAX_FLAP_MILLIS)) {
            for (int roundIndex = 0; roundIndex < ROUND_COUNT; roundIndex++) {
                Deadline roundTime = new Deadline(null);
                raceTakeovers(roundIndex);
                Polling.sleepFor(ROUND_DURATION.dividedBy(2).minus(roundTime.getElapsed()));
                if (roundIndex < ROUND_COUNT - 1) {
                    resyncPartitions(Map.of(roundIndex, NORTH, (roundIndex + 1) % PARTITION_COUNT, SOUTH));
                }
                Polling.sleepFor(ROUND_DURATION.minus(roundTime.getElapsed()));
                System.out.printf(
                        "round %d ended after %d s and %d cuts%n",
                        roundIndex + 1, totalTime.getElapsed().toSeconds(), flapper.getCutCount());
            }
        }

        if (splitMirroring) {
            resyncPartitions(FINAL_LOSER_BY_PARTITION);
            stopLoads();
        } else {
            resyncAllIncrementally(FINAL_LOSER_BY_PARTITION);
        }
        assertHistories();
        scenario.assertConverged(SOUTH, listGroups(0, 1));
        scenario.getLink().healLink();
        scenario.assertConverged(NORTH, listGroups(2, 3));
        System.out.printf(
                "verified %d acknowledged writes and %d takeovers%n",
                acknowledgedCount.get(), reportedTakeovers.size());
    }

    private void raceTakeovers(int roundIndex) throws IOException {
        Scenario.runForEach(REGIONS, region -> {
            scenario.waitUntilReplicated(region, groupNames);
            String victim = scenario.listNodeNames(region).get(roundIndex % ClusterOptions.MIN_NODE_COUNT);
            takeOverWhileKilling(region, victim);
            scenario.getLocalCluster().startNode(victim);
        });
        Scenario.runForEach(REGIONS, region -> Scenario.runForEach(groups, group -> group.recordTakeover(region)));
        // A loser's writers have stopped, but those whose gateway was killed could not send DISC.
        Scenario.runForEach(REGIONS, this::clearAttachments);
        REGIONS.forEach(this::startLoads);
        loads.values().forEach(WriteLoad::waitForWrites);
    }

    /** The peer's writers keep running and never change regions, which only force can tell the clear. No other refusal may occur. */
    private void clearAttachments(String region) {
        List<JobView.Result> refusals =
                scenario.runUntilDecided(region, JobAction.CLEAR_ATTACHMENTS, groupNames, false).stream()
                        .filter(result -> result.outcome() != Outcome.DONE)
                        .toList();
        assertThat(refusals).allSatisfy(result -> {
            assertThat(result.message()).contains("are still connected in %s, from".formatted(getPeerRegion(region)));
            int partition = groupNames.indexOf(result.group()) / (GROUP_COUNT / PARTITION_COUNT);
            assertThat(loads).containsKey(new LoadKey(getPeerRegion(region), partition));
        });
        scenario.runUntilDone(
                region,
                JobAction.CLEAR_ATTACHMENTS,
                refusals.stream().map(JobView.Result::group).toList(),
                true);
    }

    private void takeOverWhileKilling(String region, String victim) throws IOException {
        CompletableFuture<List<JobView.Result>> job;
        try (var hold = new FailpointHold(
                scenario.getLocalCluster(),
                List.of(victim),
                Failpoint.DURING_TAKEOVER,
                FileFailpointHandler.ANY_SUBJECT,
                RECORD_COUNT_BEFORE_KILL)) {
            job = CompletableFuture.supplyAsync(
                    () -> scenario.runUntilDone(region, JobAction.TAKEOVER, groupNames, true),
                    Thread::startVirtualThread);
            hold.waitForHit();
            scenario.getLocalCluster().killNodes(List.of(victim));
        }
        job.join().forEach(result -> reportedTakeovers.add(formatTakeover(result.group(), region, result.epoch())));
    }

    /** Sends the stand-downs to both regions at once, while the losers write. It does not wait for the transfers. */
    private void resyncPartitions(Map<Integer, String> loserByPartition) throws IOException {
        Map<String, String> loserByGroup = new HashMap<>();
        loserByPartition.forEach((partition, loser) -> {
            List<String> names = Scenario.listNames(listGroups(partition));
            scenario.raiseEpochs(getPeerRegion(loser), names);
            names.forEach(name -> loserByGroup.put(name, loser));
        });
        List<String> names = List.copyOf(loserByGroup.keySet());
        Map<String, Map<String, GroupView.Status>> statusesByRegion = new HashMap<>();
        REGIONS.forEach(region -> statusesByRegion.put(region, scenario.readStatuses(region, names)));

        Scenario.runForEach(REGIONS, region -> {
            for (JobView.Result result : scenario.runUntilDecided(region, JobAction.RESYNC, names, false)) {
                boolean isLoser = loserByGroup.get(result.group()).equals(region);
                assertThat(tuple(result.outcome(), result.reason()))
                        .as("%s in %s", result, region)
                        .isEqualTo(
                                isLoser
                                        ? tuple(Outcome.DONE, null)
                                        : tuple(Outcome.REFUSED, RefusalReason.NO_NEWER_CUSTODY));
            }
        });

        loserByPartition.forEach((partition, loser) -> {
            stopLoad(new LoadKey(loser, partition));
            listGroups(partition)
                    .forEach(group -> group.recordStandDown(
                            loser,
                            statusesByRegion.get(loser).get(group.getName()).epoch()));
        });
        for (String region : REGIONS) {
            scenario.readStatuses(region, names)
                    .forEach((name, status) -> assertThat(status.state())
                            .as("%s in %s", name, region)
                            .isEqualTo(
                                    loserByGroup.get(name).equals(region)
                                            ? CustodyState.STANDBY
                                            : CustodyState.ACTIVE));
        }
    }

    /** The survivors stop writing first, so that the model gives the exact size of the deltas. */
    private void resyncAllIncrementally(Map<Integer, String> loserByPartition) throws IOException {
        loserByPartition.forEach((partition, loser) -> stopLoad(new LoadKey(getPeerRegion(loser), partition)));
        scenario.waitUntilSplit(groupNames);
        long deltaBytes = loserByPartition.entrySet().stream()
                .mapToLong(entry -> listGroups(entry.getKey()).stream()
                        .mapToLong(group -> group.countIncompressibleBytes(getPeerRegion(entry.getValue())))
                        .sum())
                .sum();
        long initialBytes = scenario.readSentBytes(NORTH) + scenario.readSentBytes(SOUTH);

        resyncPartitions(loserByPartition);
        loserByPartition.forEach((partition, loser) ->
                scenario.waitUntilMirrored(getPeerRegion(loser), Scenario.listNames(listGroups(partition))));

        long linkBytes = scenario.readSentBytes(NORTH) + scenario.readSentBytes(SOUTH) - initialBytes;
        System.out.printf("the last resync sent %d KiB for deltas of %d KiB%n", linkBytes / KIB, deltaBytes / KIB);
        assertThat(linkBytes).isBetween(deltaBytes, deltaBytes + (long) GROUP_COUNT * LINK_OVERHEAD_BYTES_PER_GROUP);
    }

    /** A region becomes active only at creation or in a takeover, so these events are all the epochs ever held. */
    private void assertHistories() throws IOException {
        Set<String> loggedTakeovers = ConcurrentHashMap.newKeySet();
        Scenario.runForEach(groupNames, name -> {
            List<Long> groupEpochs = new ArrayList<>();
            for (String region : REGIONS) {
                List<GroupHistory.Event> events =
                        scenario.getApi(region).findHistory(name).orElseThrow().events();
                assertThat(events).extracting(GroupHistory.Event::requestId).doesNotHaveDuplicates();
                List<Long> epochs = events.stream()
                        .filter(event ->
                                !List.of("stand_down", "clear_attachments").contains(event.action()))
                        .map(GroupHistory.Event::epoch)
                        .toList();
                assertThat(epochs).as("epochs of %s in %s", name, region).isSorted();
                epochs.forEach(epoch -> loggedTakeovers.add(formatTakeover(name, region, epoch)));
                groupEpochs.addAll(epochs);
            }
            assertThat(groupEpochs)
                    .as("epochs at which a region was active for %s", name)
                    .doesNotHaveDuplicates();
        });
        assertThat(Set.copyOf(reportedTakeovers)).hasSize(ROUND_COUNT * REGIONS.size() * GROUP_COUNT);
        assertThat(reportedTakeovers.stream().filter(takeover -> !loggedTakeovers.contains(takeover)))
                .as("takeovers that were reported done but are in no history")
                .isEmpty();
    }

    private void startLoads(String region) {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            loads.computeIfAbsent(
                    new LoadKey(region, partition),
                    key -> new WriteLoad(region, listGroups(key.partition()), WRITE_BYTES, WRITE_INTERVAL));
        }
    }

    private void stopLoad(LoadKey key) {
        WriteLoad load = loads.remove(key);
        load.close();
        acknowledgedCount.addAndGet(load.getAcknowledgedCount());
    }

    private List<GroupModel> listGroups(int... partitions) {
        int partitionSize = GROUP_COUNT / PARTITION_COUNT;
        return IntStream.of(partitions)
                .mapToObj(partition -> groups.subList(partition * partitionSize, (partition + 1) * partitionSize))
                .flatMap(List::stream)
                .toList();
    }

    private static String formatTakeover(String groupName, String region, long epoch) {
        return "%s in %s at epoch %d".formatted(groupName, region, epoch);
    }
}
