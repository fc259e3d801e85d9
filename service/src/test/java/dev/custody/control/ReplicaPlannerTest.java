package dev.custody.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.StoredCopy;
import dev.custody.replication.WaitingCopy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaPlannerTest {
    private static final long CAPACITY_BYTES = 1000L << 20;
    private static final long MIB = 1 << 20;
    private static final int MAX_ROUND_COUNT = 1000;

    private final Map<String, NodeStatus> nodes = new TreeMap<>();
    private final Map<String, Placement> placements = new TreeMap<>();
    private final Map<String, String> racksByNode = new TreeMap<>();
    private final Map<UUID, Long> copyBytesByGroup = new HashMap<>();
    private final List<WaitingCopy> waitingCopies = new ArrayList<>();
    private final Map<String, Map<UUID, Long>> storedBytesByNode = new HashMap<>();
    private final Set<String> overdueNodes = new HashSet<>();
    private final Set<String> unreportedNodes = new HashSet<>();
    private final Map<UUID, Long> writeRateByGroup = new HashMap<>();
    private long reportedBootId = 1;

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 7, 64})
    void placesNewGroupsEvenlyAndLeavesThemAlone(int nodeCount) {
        createRegion(nodeCount, nodeCount * 60);

        for (String name : nodes.keySet()) {
            assertThat(countReplicas(name)).isBetween(179L, 181L);
            assertThat(countPrimaries(name)).isBetween(57L, 63L);
        }
        assertThat(planChanges()).isEmpty();
    }

    @Test
    void rebuildsNodeOnlyAfterDelayAndThenAcrossAllOthersAtOnce() {
        createRegion(10, 1000);
        putNode("n0", false, false, CAPACITY_BYTES, 0);
        assertThat(planChanges()).isEmpty();

        overdueNodes.add("n0");
        planChanges().forEach(this::completeChange);

        assertThat(countReplicas("n0")).isZero();
        IntStream.range(1, 10)
                .forEach(index -> assertThat(countReplicas("n" + index)).isBetween(325L, 342L));
    }

    @Test
    void keepsLostReplicaWhileNoOtherNodeIsLive() {
        createRegion(3, 10);
        putNode("n0", false, false, CAPACITY_BYTES, 0);
        overdueNodes.add("n0");

        assertThat(planChanges()).isEmpty();
    }

    @Test
    void givesGroupsOfRemovedNodeAnotherHome() {
        createRegion(4, 40);
        nodes.remove("n0");

        runUntilStable();

        assertThat(placements.values()).allMatch(placement -> nodes.containsKey(placement.homeNode()));
        assertThat(countReplicas("n0")).isZero();
    }

    @Test
    void fillsAddedNodeInProportionToCapacityThroughBoundedWindow() {
        createRegion(6, 800);
        putNode("large", true, false, 2 * CAPACITY_BYTES, 2 * CAPACITY_BYTES);
        planChanges().forEach(change -> placements.put(change.groupName(), change));
        planChanges().forEach(change -> placements.put(change.groupName(), change));
        assertThat(countReplicas("large")).isEqualTo(LoadTable.MAX_INCOMING_COPY_COUNT);

        List.copyOf(placements.values()).forEach(this::completeChange);
        runUntilStable();

        assertThat(countReplicas("large")).isBetween(540L, 600L);
        assertThat(countPrimaries("large")).isBetween(100L, 128L);
    }

    @Test
    void relievesNodeThatOtherFilesHaveFilledAndDoesNotRefillIt() {
        createRegion(5, 100);
        placements.values().forEach(placement -> copyBytesByGroup.put(placement.groupId(), MIB));
        putNode("n0", true, false, CAPACITY_BYTES, 90 * MIB);
        for (int roundIndex = 0; roundIndex < 20; roundIndex++) {
            planChanges().forEach(this::completeChange);
        }
        long replicaCount = countReplicas("n0");
        assertThat(replicaCount).isLessThanOrEqualTo(40);

        putNode("n0", true, false, CAPACITY_BYTES, 150 * MIB);
        runUntilStable();

        assertThat(countReplicas("n0")).isLessThanOrEqualTo(replicaCount);
    }

    @Test
    void movesReplicasOffNodeWithLargeGroupsAndDoesNotRefillIt() {
        createRegion(8, 100);
        placements
                .values()
                .forEach(placement -> copyBytesByGroup.put(
                        placement.groupId(),
                        CAPACITY_BYTES / (placement.replicas().contains("n0") ? 40 : 200)));
        assertThat(countReplicas("n0")).isGreaterThan(35);

        runUntilStable();

        assertThat(countReplicas("n0")).isBetween(18L, 21L);
    }

    @Test
    void movesNothingOnSharedVolumeUntilNodeIsAdded() {
        createRegion(5, 100);
        // The nodes measure the volume at different times.
        IntStream.range(0, 5)
                .forEach(index -> putNode("n" + index, true, false, CAPACITY_BYTES, (250 + 10L * index) * MIB));
        assertThat(planChanges()).isEmpty();

        putNode("n5", true, false, CAPACITY_BYTES, 250 * MIB);
        runUntilStable();

        assertThat(countReplicas("n5")).isBetween(47L, 50L);
    }

    @Test
    void movesNothingIfEveryCopyUsesMoreSpaceThanItReports() {
        createRegion(4, 7);
        List.copyOf(nodes.keySet())
                .forEach(name ->
                        putNode(name, true, false, 94_000 * MIB, (94_000 - 14_300 * countReplicas(name)) * MIB));

        assertThat(planChanges()).isEmpty();
    }

    @Test
    void spreadsPrimariesOfBusyGroupsWithoutCopying() {
        createRegion(3, 30);
        List<UUID> busyGroups = placements.values().stream()
                .filter(placement -> placement.replicas().getFirst().equals("n0"))
                .map(Placement::groupId)
                .limit(3)
                .toList();
        busyGroups.forEach(groupId -> writeRateByGroup.put(groupId, 100 * MIB));

        runUntilStable();

        assertThat(placements.values())
                .filteredOn(placement -> busyGroups.contains(placement.groupId()))
                .extracting(placement -> placement.replicas().getFirst())
                .containsExactlyInAnyOrder("n0", "n1", "n2");
    }

    @Test
    void returnsEveryUnfinishedRepairToReturnedNodeAndMovesNothingElse() {
        createRegion(6, 60);
        Map<String, Placement> originals = Map.copyOf(placements);
        stopNodes("n0");
        overdueNodes.add("n0");
        planChanges().forEach(change -> placements.put(change.groupName(), change));
        assertThat(countReplicas("n0")).isZero();

        overdueNodes.clear();
        putNode("n0", true, false, CAPACITY_BYTES, CAPACITY_BYTES);
        unreportedNodes.add("n0");
        assertThat(planChanges()).isEmpty();
        unreportedNodes.clear();
        runUntilStable();

        assertThat(placements)
                .allSatisfy((name, placement) -> assertThat(placement.replicas())
                        .containsExactlyInAnyOrderElementsOf(originals.get(name).replicas()));
    }

    @ParameterizedTest
    @CsvSource({"true, false, n0", "false, false, n3", "true, true, n3"})
    void reusesReturnedNodeOnlyIfItAloneHasCompleteCopy(
            boolean isFormerComplete, boolean isSuccessorComplete, String expectedNode) {
        startRepair(600, 600);
        putNode("n0", true, false, 800 * MIB, 400 * MIB);
        if (isFormerComplete) {
            reportStoredCopy("g0", "n0", 200);
        }
        if (isSuccessorComplete) {
            reportStoredCopy("g0", "n3", 200);
        }

        planChanges().forEach(change -> placements.put(change.groupName(), change));

        assertThat(placements.get("g0").replicas()).containsExactly("n1", "n2", expectedNode);
        assertThat(planChanges()).isEmpty();
    }

    @Test
    void doesNotReuseKeptCopy() {
        startRepair(600, 600);
        putNode("n0", true, false, 800 * MIB, 400 * MIB);
        reportStoredCopy("g0", "n0", 200);
        placements.compute(
                "g0",
                (_, placement) -> placement.withRecovery(placement.recovery().keepCopy("n0", 1)));

        assertThat(planChanges()).isEmpty();
    }

    @Test
    void reusesCopyOnNodeWithLittleSpaceIfTheRepairFitsNowhere() {
        startRepair(150, 150);
        reportWaitingCopy("g0", "n3", 200);
        putNode("n0", true, false, 800 * MIB, 135 * MIB);
        reportStoredCopy("g0", "n0", 200);

        planChanges().forEach(change -> placements.put(change.groupName(), change));

        assertThat(placements.get("g0").replicas()).containsExactly("n1", "n2", "n0");
        assertThat(planChanges()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 0"})
    void replacesOneReplicaWithoutDelayIfTheOnlyCopyHasNotRestarted(long survivorBootId, long expectedCopyCount) {
        createLargeGroups(1, 600, 600);
        stopNodes("n0", "n1");
        reportedBootId = survivorBootId;

        planChanges().forEach(change -> placements.put(change.groupName(), change));

        assertThat(planChanges()).isEmpty();
        assertThat(placements.get("g0").replicas()).contains("n1", "n2");
        assertThat(countReplicas("n3") + countReplicas("n4")).isEqualTo(expectedCopyCount);
    }

    @Test
    void cancelsUnfinishedMovesOfCancelledDrain() {
        createRegion(4, 12);
        putNode("n0", true, true, CAPACITY_BYTES, CAPACITY_BYTES);
        planChanges().forEach(change -> placements.put(change.groupName(), change));
        assertThat(countReplicas("n0")).isZero();

        putNode("n0", true, false, CAPACITY_BYTES, CAPACITY_BYTES);
        planChanges().forEach(change -> placements.put(change.groupName(), change));

        assertThat(placements.values())
                .allMatch(placement -> placement.replicas().stream().allMatch(placement::hasMember));
    }

    @ParameterizedTest
    @CsvSource({"5, 120, 0", "5, 300, 60", "3, 120, 100"})
    void rebuildsOutOfSyncReplicasElsewhereOnlyIfTheirNodeIsFull(
            int nodeCount, long availableMib, long expectedReplicaCount) {
        createRegion(nodeCount, 100);
        putNode("n0", true, false, CAPACITY_BYTES, availableMib * MIB);
        for (Placement placement : List.copyOf(placements.values())) {
            storePlacement(
                    placement,
                    placement.replicas().stream()
                            .filter(name -> !name.equals("n0"))
                            .toList());
        }

        runUntilStable();

        assertThat(countReplicas("n0")).isEqualTo(expectedReplicaCount);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void convergesAfterRandomDrainsLossesAndAdditions(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        createRegion(9, 300);
        for (int index = 0; index < 6; index++) {
            String name = "n" + index;
            long capacityBytes = random.nextLong(200, 5000);
            switch (random.nextInt(3)) {
                case 0 -> putNode(name, true, true, CAPACITY_BYTES, CAPACITY_BYTES);
                case 1 -> nodes.remove(name);
                default -> putNode("added" + index, true, false, capacityBytes, capacityBytes);
            }
            planChanges().forEach(this::completeChange);
        }

        runUntilStable();

        assertThat(placements.values())
                .allSatisfy(placement -> assertThat(placement.replicas())
                        .hasSize(3)
                        .doesNotHaveDuplicates()
                        .allMatch(name ->
                                nodes.containsKey(name) && !nodes.get(name).draining()));
    }

    @ParameterizedTest
    @CsvSource({"6, 2, 2", "9, 3, 3", "10, 3, 3", "64, 8, 3"})
    void placesNewGroupsInAsManyRacksAsPossible(int nodeCount, int rackCount, int expectedRackCount) {
        assignRacks(nodeCount, rackCount);
        createRegion(nodeCount, 600);
        assertRackCount(expectedRackCount);

        runUntilStable();
        assertRackCount(expectedRackCount);
    }

    @Test
    void rebuildsAndDrainsStraightIntoAnUnusedRack() {
        assignRacks(12, 4);
        createRegion(12, 600);
        putNode("n0", false, false, CAPACITY_BYTES, 0);
        overdueNodes.add("n0");
        putNode("n1", true, true, CAPACITY_BYTES, CAPACITY_BYTES);

        for (int round = 0; countReplicas("n0") + countReplicas("n1") > 0; round++) {
            assertThat(round).isLessThan(MAX_ROUND_COUNT);
            planChanges().forEach(this::completeChange);
            assertThat(placements.values())
                    .allSatisfy(placement -> assertThat(placement.replicas().stream()
                                    .filter(name -> !Set.of("n0", "n1").contains(name))
                                    .map(racksByNode::get))
                            .doesNotHaveDuplicates());
        }
    }

    @Test
    void rebuildsLostRackInTheOthersAndMovesBackWhenItReturns() {
        assignRacks(6, 3);
        createRegion(6, 200);
        List<String> lostNodes = List.of("n0", "n3");
        lostNodes.forEach(name -> putNode(name, false, false, CAPACITY_BYTES, 0));
        overdueNodes.addAll(lostNodes);
        runUntilStable();
        assertThat(countReplicas("n0") + countReplicas("n3")).isZero();
        assertRackCount(2);

        lostNodes.forEach(name -> putNode(name, true, false, CAPACITY_BYTES, CAPACITY_BYTES));
        overdueNodes.clear();
        runUntilStable();
        assertRackCount(3);
    }

    @Test
    void separatesReplicasOnceNodesAreGivenRacksOfUnequalSize() {
        createRegion(7, 200);
        assignRacks(7, 2);
        racksByNode.put("n6", "small");
        List.copyOf(nodes.keySet()).forEach(name -> putNode(name, true, false, CAPACITY_BYTES, CAPACITY_BYTES));

        runUntilStable();

        assertRackCount(3);
        assertThat(countReplicas("n6")).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"150, 600, n4", "600, 150, n3", "220, 240, n4"})
    void repairsOnNodeThatFitsTheCopy(long firstUsableMib, long secondUsableMib, String expectedNode) {
        createLargeGroups(1, firstUsableMib, secondUsableMib);
        nodes.remove("n0");

        runUntilStable();

        assertThat(placements.get("g0").replicas()).containsExactlyInAnyOrder("n1", "n2", expectedNode);
    }

    @Test
    void repairsOnSomeNodeIfTheCopyFitsOnNone() {
        createLargeGroups(1, 150, 150);
        nodes.remove("n0");

        runUntilStable();

        assertThat(countReplicas("n3") + countReplicas("n4")).isOne();
    }

    @Test
    void movesOnlyTheCopiesThatFitTogether() {
        createLargeGroups(3, 150, 500);
        putNode("n0", true, true, 800 * MIB, 400 * MIB);

        assertThat(planChanges())
                .filteredOn(change -> !change.replicas().contains("n0"))
                .hasSize(2)
                .allSatisfy(change -> assertThat(change.replicas()).contains("n4"));
    }

    @ParameterizedTest
    @CsvSource({"150, 0", "600, 1"})
    void separatesRacksOnlyIfTheCopyFits(long usableMib, long expectedReplicaCount) {
        racksByNode.putAll(Map.of("n0", "a", "n1", "a", "n2", "b", "n3", "c", "n4", "b"));
        createLargeGroups(1, usableMib, 600);

        runUntilStable();

        assertThat(countReplicas("n3")).isEqualTo(expectedReplicaCount);
    }

    @Test
    void balancesNoCopyToNodeThatItDoesNotFit() {
        createLargeGroups(3, 150, 150);

        runUntilStable();

        assertThat(countReplicas("n3") + countReplicas("n4")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replacesTargetThatTheGroupHasOutgrown(boolean isSizePublished) {
        startRepair(150, 600);
        reportWaitingCopy("g0", "n3", 200);
        if (!isSizePublished) {
            copyBytesByGroup.clear();
        }

        runUntilStable();

        assertThat(placements.get("g0").replicas()).containsExactly("n1", "n2", "n4");
    }

    @Test
    void keepsTargetOfPartlyStoredCopy() {
        startRepair(150, 600);

        assertThat(planChanges()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"150, 220", "250, 240"})
    void keepsWaitingCopyUnlessItFitsOnNodeWithMoreSpace(long firstUsableMib, long secondUsableMib) {
        startRepair(firstUsableMib, secondUsableMib);
        reportWaitingCopy("g0", "n3", 200);

        assertThat(planChanges()).isEmpty();
    }

    /** Boot ID 0 is that of an unverified member, and 2 that of an ended boot. */
    @ParameterizedTest
    @ValueSource(longs = {0, 2})
    void movesWaitingSecondCopyToSpareNode(long bootId) {
        createLargeGroups(1, 600, 0);
        List.of("n1", "n2").forEach(name -> putNode(name, true, false, 800 * MIB, 50 * MIB));
        Placement placement = placements.get("g0").withReplicas("n0", List.of("n0", "n1", "n2"));
        storeMembers(placement, List.of(new NodeId("n0", 1), new NodeId("n1", bootId), new NodeId("n2", bootId)));
        reportWaitingCopy("g0", "n1", 200);
        reportWaitingCopy("g0", "n2", 200);

        assertThat(planChanges())
                .singleElement()
                .satisfies(change -> assertThat(change.replicas()).contains("n0", "n3"));
    }

    @Test
    void ignoresReportAboutInSyncMember() {
        startRepair(150, 600);
        reportWaitingCopy("g0", "n2", 200);

        assertThat(planChanges()).isEmpty();
    }

    @Test
    void usesSpaceOfNodeOnWhichLargerCopyWaits() {
        createLargeGroups(2, 150, 300);
        nodes.remove("n0");
        storePlacement(placements.get("g0").withReplicas("n1", List.of("n1", "n2", "n3")), List.of("n1", "n2"));
        storePlacement(placements.get("g1").withReplicas("n1", List.of("n1", "n2", "n4")), List.of("n1", "n2"));
        reportWaitingCopy("g0", "n3", 200);
        reportWaitingCopy("g1", "n4", 400);

        assertThat(planChanges()).singleElement().satisfies(change -> {
            assertThat(change.groupName()).isEqualTo("g0");
            assertThat(change.replicas()).contains("n4");
        });
    }

    @ParameterizedTest
    @CsvSource({"true, true, n4", "true, false, n4", "false, true, n0", "false, false, n0"})
    void redirectsWaitingDrainAndCancelsWaitingMove(boolean isDraining, boolean isSizePublished, String expectedNode) {
        createLargeGroups(1, 150, 600);
        putNode("n0", true, isDraining, 800 * MIB, 200 * MIB);
        storePlacement(placements.get("g0").withReplicas("n1", List.of("n1", "n2", "n3")), List.of("n1", "n2", "n0"));
        reportWaitingCopy("g0", "n3", 200);
        if (!isSizePublished) {
            copyBytesByGroup.clear();
        }

        planChanges().forEach(this::completeChange);
        assertThat(placements.get("g0").replicas()).containsExactly("n1", "n2", expectedNode);

        // Half of n0's volume is unaccounted bytes.
        runUntilStable();
        assertThat(placements.get("g0").replicas()).containsExactly("n1", "n2", "n4");
    }

    @Test
    void endsWaitingMoveOfSmallGroupToMuchSmallerNode() {
        createLargeGroups(1, 150, 600);
        IntStream.range(0, 3).forEach(index -> putNode("n" + index, true, false, 80_000 * MIB, 40_000 * MIB));
        storePlacement(placements.get("g0").withReplicas("n1", List.of("n1", "n2", "n3")), List.of("n1", "n2", "n0"));
        reportWaitingCopy("g0", "n3", 200);

        runUntilStable();

        assertThat(placements.get("g0").replicas()).doesNotContain("n3");
    }

    @ParameterizedTest
    @CsvSource({"true, false, 200, n0", "true, false, 50, n3", "true, true, 200, n3", "false, false, 200, n3"})
    void reusesCopyOfReturnedNode(boolean isLive, boolean isDraining, long storedMib, String expectedNode) {
        startRepair(150, 150);
        reportWaitingCopy("g0", "n3", 200);
        putNode("n0", isLive, isDraining, 800 * MIB, 200 * MIB);
        reportStoredCopy("g0", "n0", storedMib);

        runUntilStable();

        assertThat(placements.get("g0").replicas()).containsExactly("n1", "n2", expectedNode);
    }

    @Test
    void doesNotAlternateBetweenStoredCopies() {
        startRepair(150, 150);
        reportWaitingCopy("g0", "n3", 200);
        reportStoredCopy("g0", "n3", 200);
        reportStoredCopy("g0", "n4", 200);

        assertThat(planChanges()).isEmpty();
    }

    /** No copy finishes here, so a rule that undoes another's change never ends. */
    @Test
    void stopsChangingUnfinishedRepairAndGivesOnlyCopyLiveTarget() {
        for (long seed = 0; seed < 20_000; seed++) {
            var region = new ReplicaPlannerTest();
            region.createRandomRepair(new Random(seed));
            region.assertRepairIsStable("seed=" + seed);
        }
    }

    private void createRandomRepair(Random random) {
        createLargeGroups(1, 600, 600);
        assignRacks(6, random.nextInt(1, 7));
        List<String> names = new ArrayList<>(racksByNode.keySet());
        for (String name : names) {
            boolean isLive = random.nextInt(3) > 0;
            putNode(name, isLive, random.nextInt(7) == 0, 800 * MIB, random.nextLong(100, 500) * MIB);
            if (!isLive && random.nextBoolean()) {
                overdueNodes.add(name);
            }
            if (random.nextInt(3) == 0) {
                reportStoredCopy("g0", name, random.nextBoolean() ? 200 : random.nextLong(200));
            }
        }
        for (int moveIndex = 0; moveIndex < 2; moveIndex++) {
            Collections.shuffle(names, random);
            Placement placement = placements.get("g0");
            storePlacement(
                    placement.withReplicas("n0", List.copyOf(names.subList(0, 3))),
                    placement.replicas().subList(0, random.nextInt(2, 4)));
        }
    }

    private void assertRepairIsStable(String description) {
        List<List<String>> history = new ArrayList<>();
        List<Placement> changes;
        do {
            Placement placement = placements.get("g0");
            history.add(placement.replicas());
            assertThat(history)
                    .as(
                            "%s, inSync=%s, nodes=%s, storedBytes=%s",
                            description, placement.inSync(), nodes, storedBytesByNode)
                    .hasSizeLessThan(12);
            waitingCopies.clear();
            for (String name : placement.replicas()) {
                long storedBytes =
                        storedBytesByNode.getOrDefault(name, Map.of()).getOrDefault(placement.groupId(), 0L);
                if (nodes.get(name).live() && LoadTable.computeUsableBytes(nodes.get(name)) + storedBytes < 232 * MIB) {
                    reportWaitingCopy("g0", name, 200);
                }
            }
            changes = planChanges();
            changes.forEach(change -> placements.put(change.groupName(), change));
        } while (!changes.isEmpty());

        Placement result = placements.get("g0");
        List<NodeStatus> liveNodes =
                nodes.values().stream().filter(NodeStatus::live).toList();
        List<NodeStatus> targets = liveNodes.stream()
                .filter(node -> !result.hasMember(node.name()))
                .toList();
        if (liveNodes.size() - targets.size() == 1
                && targets.stream()
                        .anyMatch(node -> !node.draining() && LoadTable.computeUsableBytes(node) >= 232 * MIB)) {
            assertThat(targets)
                    .as(
                            "%s, history=%s, inSync=%s, storedBytes=%s",
                            description, history, result.inSync(), storedBytesByNode)
                    .filteredOn(node -> result.replicas().contains(node.name()))
                    .anyMatch(node -> waitingCopies.stream()
                            .noneMatch(copy -> copy.nodeName().equals(node.name())));
        }
    }

    private void reportStoredCopy(String groupName, String nodeName, long storedMib) {
        storedBytesByNode
                .computeIfAbsent(nodeName, _ -> new HashMap<>())
                .put(placements.get(groupName).groupId(), storedMib * MIB);
    }

    /** The group has lost n0, and n3 is not yet in sync. See {@link #createLargeGroups} for the arguments. */
    private void startRepair(long firstUsableMib, long secondUsableMib) {
        createLargeGroups(1, firstUsableMib, secondUsableMib);
        nodes.remove("n0");
        storePlacement(placements.get("g0").withReplicas("n1", List.of("n1", "n2", "n3")), List.of("n1", "n2"));
    }

    private void reportWaitingCopy(String groupName, String nodeName, long copyMib) {
        waitingCopies.add(new WaitingCopy(placements.get(groupName).groupId(), nodeName, copyMib * MIB));
    }

    /** Groups of 200 MiB are on n0 to n2. The arguments are the free space of n3 and n4 beyond their reserve of 100 MiB. */
    private void createLargeGroups(int groupCount, long firstUsableMib, long secondUsableMib) {
        IntStream.range(0, 3).forEach(index -> putNode("n" + index, true, false, 800 * MIB, 400 * MIB));
        LoadTable loads = LoadTable.createForNewGroups(
                List.copyOf(nodes.values()), List.of(), new CopyTable(List.of(), List.of(), List.of()));
        IntStream.range(0, groupCount).forEach(index -> completeChange(loads.placeGroup("g" + index)));
        placements.values().forEach(placement -> copyBytesByGroup.put(placement.groupId(), 200 * MIB));
        putNode("n3", true, false, 800 * MIB, (100 + firstUsableMib) * MIB);
        putNode("n4", true, false, 800 * MIB, (100 + secondUsableMib) * MIB);
    }

    private void assignRacks(int nodeCount, int rackCount) {
        IntStream.range(0, nodeCount).forEach(index -> racksByNode.put("n" + index, "r" + index % rackCount));
    }

    private void assertRackCount(int expectedRackCount) {
        assertThat(placements.values())
                .allSatisfy(placement -> assertThat(placement.replicas().stream()
                                .map(racksByNode::get)
                                .distinct())
                        .hasSize(expectedRackCount));
    }

    private void createRegion(int nodeCount, int groupCount) {
        IntStream.range(0, nodeCount)
                .forEach(index -> putNode("n" + index, true, false, CAPACITY_BYTES, CAPACITY_BYTES));
        LoadTable loads = LoadTable.createForNewGroups(
                List.copyOf(nodes.values()), List.of(), new CopyTable(List.of(), List.of(), List.of()));
        IntStream.range(0, groupCount).forEach(index -> completeChange(loads.placeGroup("g" + index)));
    }

    private void putNode(String name, boolean live, boolean draining, long capacityBytes, long availableBytes) {
        nodes.put(
                name,
                new NodeStatus(
                        name,
                        racksByNode.get(name),
                        live,
                        true,
                        draining,
                        null,
                        "",
                        "",
                        "",
                        "",
                        capacityBytes,
                        availableBytes,
                        0,
                        0,
                        List.of(),
                        false,
                        null,
                        false));
    }

    private List<Placement> planChanges() {
        List<NodeStatus> nodeList = List.copyOf(nodes.values());
        List<Placement> placementList = List.copyOf(placements.values());
        List<StorageReport> reports = nodeList.stream()
                .filter(node -> node.live() && !unreportedNodes.contains(node.name()))
                .map(node -> createReport(node.name()))
                .toList();
        Map<String, UnaccountedBytesMeter.Result> unaccountedBytesByNode = new UnaccountedBytesMeter()
                .measureBytes(nodeList, placementList, new CopyTable(placementList, reports, waitingCopies), 0);
        return ReplicaPlanner.planChanges(new PlanningRound.Input(
                nodeList, overdueNodes, placementList, reports, waitingCopies, unaccountedBytesByNode, false));
    }

    private StorageReport createReport(String nodeName) {
        Map<UUID, Long> bytesByGroup = new HashMap<>(storedBytesByNode.getOrDefault(nodeName, Map.of()));
        placements.values().stream()
                .filter(placement -> placement.hasMember(nodeName))
                .map(Placement::groupId)
                .forEach(groupId -> bytesByGroup.put(groupId, copyBytesByGroup.getOrDefault(groupId, 0L)));
        List<StoredCopy> copies = new ArrayList<>();
        bytesByGroup.forEach((groupId, byteCount) ->
                copies.add(new StoredCopy(groupId, byteCount, true, writeRateByGroup.getOrDefault(groupId, 0L))));
        return new StorageReport(new NodeId(nodeName, reportedBootId), copies);
    }

    /** Each node retains its copies, and leaves the in-sync sets in which two members remain. */
    private void stopNodes(String... nodeNames) {
        for (String nodeName : nodeNames) {
            putNode(nodeName, false, false, nodes.get(nodeName).capacityBytes(), 0);
            for (Placement placement : List.copyOf(placements.values())) {
                if (placement.hasMember(nodeName) && placement.inSync().size() > 2) {
                    reportStoredCopy(
                            placement.groupName(),
                            nodeName,
                            copyBytesByGroup.getOrDefault(placement.groupId(), 0L) / MIB);
                    storePlacement(
                            placement,
                            placement.inSync().stream()
                                    .map(NodeId::name)
                                    .filter(name -> !name.equals(nodeName))
                                    .toList());
                }
            }
        }
    }

    private void runUntilStable() {
        int roundCount = 0;
        for (var changes = planChanges(); !changes.isEmpty(); changes = planChanges()) {
            assertThat(++roundCount).isLessThan(MAX_ROUND_COUNT);
            changes.forEach(this::completeChange);
        }
    }

    /** Stores the placement as it is once replication has followed it. */
    private void completeChange(Placement change) {
        storePlacement(change, change.replicas());
    }

    private void storePlacement(Placement change, List<String> inSyncNames) {
        storeMembers(
                change, inSyncNames.stream().map(name -> new NodeId(name, 1)).toList());
    }

    private void storeMembers(Placement change, List<NodeId> inSync) {
        placements.put(
                change.groupName(),
                new Placement(
                        change.groupId(),
                        change.groupName(),
                        1,
                        change.homeNode(),
                        change.replicas(),
                        1,
                        1,
                        inSync.getFirst(),
                        inSync,
                        change.recoveryTerm(),
                        change.recovery(),
                        change.formerReplicas()));
    }

    private long countReplicas(String nodeName) {
        return placements.values().stream()
                .filter(placement -> placement.replicas().contains(nodeName))
                .count();
    }

    private long countPrimaries(String nodeName) {
        return placements.values().stream()
                .filter(placement -> placement.replicas().getFirst().equals(nodeName))
                .count();
    }
}
