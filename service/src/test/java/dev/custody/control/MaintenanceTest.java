package dev.custody.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.custody.control.Maintenance.GroupRecoveryResult;
import dev.custody.control.ensemble.EnsembleAccess;
import dev.custody.control.ensemble.TestEnsemble;
import dev.custody.model.FeatureLevels;
import dev.custody.model.NodeId;
import dev.custody.model.Outcome;
import dev.custody.model.Placement;
import dev.custody.model.RecoveryState;
import dev.custody.model.Shards;
import dev.custody.replication.CopyReport;
import dev.custody.replication.GroupRecovery;
import dev.custody.replication.ReplicationMessage.LogReport;
import dev.custody.replication.StoredCopy;
import dev.custody.replication.WaitingCopy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drains, removals, repairs and recoveries, as far as the configuration store decides them. */
class MaintenanceTest {
    private static final String GROUP_NAME = "orders";

    private TestRegion region;

    @BeforeEach
    void startStore(@TempDir Path directory) throws IOException {
        region = new TestRegion(directory);
    }

    @AfterEach
    void stopRegion() throws IOException {
        region.close();
    }

    @Test
    void refusesToDrainOrRemoveEmptyNodeBelowThree() throws InterruptedException {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(4);
        Maintenance maintenance = createMaintenance(nodes.getFirst());
        maintenance.setDraining("n4", true, false);

        assertThatThrownBy(() -> maintenance.setDraining("n3", true, false)).hasMessageContaining("has 2 running");
        stopNode(nodes, 2);
        assertThatThrownBy(() -> maintenance.removeNode("n3", false, false)).hasMessageContaining("has 2 storage");
        assertThat(maintenance.setDraining("n4", true, false).draining()).isTrue();
    }

    @Test
    void refusesDrainWhileOnlyTwoOtherNodesRun() throws InterruptedException {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(4);
        nodes.getFirst().createGroups(List.of("a", "b")).join();
        stopNode(nodes, 3);

        assertThatThrownBy(() -> createMaintenance(nodes.getFirst()).setDraining("n1", true, false))
                .hasMessageContaining("has 2 running");
    }

    @Test
    void acceptsOnlyOneOfTwoConcurrentDrains() throws InterruptedException {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(4);
        nodes.getFirst().createGroups(List.of("a", "b")).join();
        for (int round = 0; round < 20; round++) {
            List<CompletableFuture<Boolean>> drains = Stream.of(1, 2)
                    .map(number -> CompletableFuture.supplyAsync(
                                    () -> createMaintenance(nodes.get(number)).setDraining("n" + number, true, false),
                                    Thread::startVirtualThread)
                            .handle((_, refusal) -> refusal == null))
                    .toList();

            assertThat(drains).map(CompletableFuture::join).containsExactlyInAnyOrder(true, false);

            Stream.of("n1", "n2")
                    .forEach(name -> createMaintenance(nodes.getFirst()).setDraining(name, false, false));
        }
    }

    @Test
    void changesNothingForSupersededRequest() throws InterruptedException {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(3);
        ZooKeeperRegion node = nodes.getFirst();
        createLedGroup(node);
        region.startNode("n4");
        stopNode(nodes, 2);
        var superseded = new IllegalStateException("superseded");
        Maintenance maintenance = createMaintenance(node).restrictToChange(() -> {
            throw superseded;
        });

        assertThatThrownBy(() -> maintenance.setDraining("n3", true, false)).isSameAs(superseded);
        assertThatThrownBy(() -> maintenance.removeNode("n3", true, false)).isSameAs(superseded);
        assertThatThrownBy(() -> maintenance.recoverGroups(List.of(GROUP_NAME), Set.of("n3"), true, null, false))
                .isSameAs(superseded);

        assertThat(node.listNodes()).hasSize(4).noneMatch(NodeStatus::draining);
        assertThat(node.findPlacement(GROUP_NAME).inSync()).hasSize(3);
    }

    @Test
    void announcesLinkAddressOfGatewayOnlyWhileItHoldsReplicas() throws InterruptedException {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(3);
        nodes.getFirst().createGroups(List.of(GROUP_NAME)).join();
        stopNode(nodes, 2);

        region.startGateway("n3");
        Region gateway = region.startGateway("n4");

        assertThat(gateway.getIdentity().linkAddresses()).containsOnlyKeys("n1", "n2", "n3");
    }

    @Test
    void replacesReplicaThatReachesOnlyZooKeeper() throws InterruptedException {
        region.setRepairDelay(Duration.ofSeconds(1));
        List<ZooKeeperRegion> nodes = region.startPairedNodes(3);
        nodes.getFirst().createGroups(List.of(GROUP_NAME)).join();
        ZooKeeperRegion spare = region.startNode("n4");

        nodes.getFirst().setUnreachableNodes(List.of("n2", "n3", "n4"));
        Stream.of(nodes.get(1), nodes.get(2), spare).forEach(node -> node.setUnreachableNodes(List.of("n1")));

        await().atMost(TestEnsemble.TIMEOUT)
                .untilAsserted(() -> assertThat(spare.findPlacement(GROUP_NAME).replicas())
                        .containsExactlyInAnyOrder("n2", "n3", "n4"));
    }

    @Test
    void reportsLargestCopiesAgainAfterSessionExpiry() throws Exception {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(2);
        var reader = new StorageReportReader(
                nodes.getLast().getCurator(), nodes.getLast().getCaches());
        List<StoredCopy> copies = LongStream.range(0, 2 * StorageReporter.MAX_COPY_COUNT)
                .mapToObj(index -> new StoredCopy(new UUID(1, index), (1L << 40) - index, true, 1L << 33))
                .toList();
        List<StorageReport> expectedReports =
                List.of(new StorageReport(new NodeId("n1", 1), copies.subList(0, StorageReporter.MAX_COPY_COUNT)));
        assertThat(reader.fetchReports(Duration.ZERO)).isEmpty();

        reportCopies(nodes.getFirst(), "n1", copies);
        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> reader.fetchReports(Duration.ZERO).equals(expectedReports));
        assertThat(reader.hasUnreadReport()).isFalse();

        ZooKeeper handle = nodes.getFirst().getCurator().getZookeeperClient().getZooKeeper();
        handle.getTestable().injectSessionExpiration();

        await().atMost(TestEnsemble.TIMEOUT)
                .until(
                        () -> nodes.getLast().getCurator().checkExists().forPath(Znodes.REPORTS + "/n1"),
                        stat -> stat != null && stat.getEphemeralOwner() != handle.getSessionId());
        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> reader.fetchReports(Duration.ZERO).equals(expectedReports));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 500})
    void repairsOnlyAfterMaintenanceIsCancelledOrExpires(int remainingMillis) throws InterruptedException {
        region.setRepairDelay(Duration.ZERO);
        List<ZooKeeperRegion> nodes = region.startPairedNodes(3);
        ZooKeeperRegion node = nodes.getFirst();
        createLedGroup(node);
        region.startNode("n4");
        Maintenance maintenance = createMaintenance(node);
        maintenance.setMaintenance("n3", Duration.ofHours(2), true);
        assertThat(node.listNodes())
                .extracting(NodeStatus::maintenanceEndMillis)
                .containsOnlyNulls();

        maintenance.setMaintenance("n3", Duration.ofHours(2), false);
        stopNode(nodes, 2);
        await().during(Rebalancer.ROUND_INTERVAL.multipliedBy(3))
                .until(() -> node.findPlacement(GROUP_NAME).replicas().contains("n3"));

        maintenance.setMaintenance("n3", Duration.ofMillis(remainingMillis), false);
        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> node.findPlacement(GROUP_NAME).replicas().contains("n4"));
    }

    private static void reportCopies(ZooKeeperRegion node, String nodeName, List<StoredCopy> copies) {
        for (int shardIndex = 0; shardIndex < Shards.COUNT; shardIndex++) {
            node.setStoredCopies(new NodeId(nodeName, 1), shardIndex, shardIndex == 0 ? copies : List.of());
        }
    }

    @Test
    void publishesCapacityOfGrownVolume() throws InterruptedException {
        ZooKeeperRegion node = region.startNode("n1");
        long capacityBytes = 1L << 41;

        region.setCapacityBytes(capacityBytes);

        await().atMost(TestEnsemble.TIMEOUT)
                .untilAsserted(() -> assertThat(node.getCaches().listNodes())
                        .extracting(NodeStatus::capacityBytes)
                        .containsExactly(capacityBytes));
    }

    @Test
    void publishesSmallestWaitingCopiesOfPrimaries() throws InterruptedException {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(3);
        Placement created = createLedGroup(nodes.getFirst());
        ZooKeeperRegion primary =
                nodes.get(List.of("n1", "n2", "n3").indexOf(created.primary().name()));
        ZooKeeperRegion spare = region.startNode("n4");
        var waitingCopy = new WaitingCopy(created.groupId(), created.replicas().getLast(), 1);
        Stream<WaitingCopy> largerCopies =
                LongStream.range(2, 100).mapToObj(copyBytes -> new WaitingCopy(UUID.randomUUID(), "n4", copyBytes));

        spare.setWaitingCopies(0, List.of(new WaitingCopy(created.groupId(), "n1", 2)));
        primary.setWaitingCopies(0, largerCopies.toList());
        primary.setWaitingCopies(1, List.of(waitingCopy));

        RegionCaches caches = spare.getCaches();
        await().atMost(TestEnsemble.TIMEOUT)
                .untilAsserted(() -> assertThat(caches.liveNodes().getValues().values())
                        .flatExtracting(Znodes.Liveness::waitingCopies)
                        .hasSize(WaitingCopies.MAX_PUBLISHED_COUNT + 1)
                        .contains(waitingCopy));
        assertThat(caches.collectWaitingCopies(caches.listPlacements())).containsExactly(waitingCopy);
    }

    @Test
    void movesOldAndNewPlacementsIntoGenerationOfRegionRecovery() throws IOException, InterruptedException {
        ZooKeeperRegion node = region.startPairedNodes(3).getFirst();
        Placement original = createLedGroup(node);

        region.recoverStore();

        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> node.findPlacement(GROUP_NAME).recovery().awaitsAllNodes());
        Placement fenced = node.findPlacement(GROUP_NAME);
        assertThat(fenced.term()).isGreaterThan(original.term() + Integer.MAX_VALUE);
        assertThat(fenced.inSync()).hasSize(3).noneMatch(NodeId::namesBoot);
        resumeGroup(node);
        node.createGroups(List.of("later")).join();
        assertThat(node.findPlacement("later").recovery().generation()).isEqualTo(1);
        assertThat(node.findPlacement("later").recovery().phase())
                .isEqualTo(RecoveryState.Phase.CREATED_AFTER_RECOVERY);
    }

    @Test
    void placesNoGroupWhileRegionRecoveryAwaitsStorageNodes() throws IOException, InterruptedException {
        ZooKeeperRegion node = region.startPairedNodes(3).getFirst();
        createLedGroup(node);
        region.recoverStore();
        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> node.findPlacement(GROUP_NAME).recovery().awaitsAllNodes());

        assertThatThrownBy(() -> node.createGroups(List.of("forgotten")).join())
                .hasMessageContaining("group recover --all");

        assertThat(node.findPlacement("forgotten")).isNull();
        assertThat(node.createGroups(List.of(GROUP_NAME))).isCompleted();
    }

    /** Nothing tells this creator's fence of the reconnection, as when a request overtakes the connection's listener. */
    @Test
    void firstGroupsAfterRegionRecoveryAwaitAllStorageNodes() throws IOException, InterruptedException {
        CuratorFramework curator = region.startPairedNodes(3).getFirst().getCurator();
        RegionCaches caches = RegionCaches.createCaches(curator, _ -> {});
        caches.listCaches().forEach(ZnodeCache::reloadValues);
        var fence = new RecoveryFence(curator, caches);
        fence.fencePlacements();
        var creator = new GroupCreator(curator, caches, new StorageReportReader(curator, caches), fence, Runnable::run);
        region.recoverStore();
        await().atMost(TestEnsemble.TIMEOUT).ignoreExceptions().untilAsserted(() -> {
            caches.listCaches().forEach(ZnodeCache::reloadValues);
            caches.synchronizeAll();
        });

        creator.createGroups(List.of("first")).join();
        creator.createGroups(List.of("second")).join();

        assertThat(caches.placements().getValues().values()).hasSize(2).allSatisfy(placement -> {
            assertThat(placement.version()).isZero();
            assertThat(placement.recovery()).isEqualTo(RecoveryState.NONE.startGeneration(1));
        });
    }

    @Test
    void refusesFirstGroupAfterRegionRecoveryUntilAllStoppedNodesAreDeclaredLost()
            throws IOException, InterruptedException {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(4);
        ZooKeeperRegion node = nodes.getFirst();
        Maintenance maintenance = createMaintenance(node);
        Set<String> stoppedNames = Set.of("n3", "n4");
        stopNode(nodes, 2);
        stopNode(nodes, 3);
        node.checkGroupCreation();
        assertThat(maintenance.allowGroupCreation(stoppedNames, false)).isFalse();

        region.recoverStore();

        await().atMost(TestEnsemble.TIMEOUT)
                .untilAsserted(
                        () -> assertThatThrownBy(node::checkGroupCreation).hasMessageContaining("--lost n3,n4"));
        assertThatThrownBy(() -> maintenance.allowGroupCreation(Set.of("n3"), false))
                .hasMessageContaining("--lost n3,n4");
        assertThat(maintenance.allowGroupCreation(stoppedNames, true)).isTrue();
        assertThatThrownBy(node::checkGroupCreation).hasMessageContaining("--lost n3,n4");
        assertThat(node.listPlacements()).isEmpty();

        assertThat(maintenance.allowGroupCreation(stoppedNames, false)).isTrue();

        node.checkGroupCreation();
        node.createGroups(List.of("first")).join();
        assertThat(node.findPlacement("first").recovery().phase())
                .isEqualTo(RecoveryState.Phase.CREATED_AFTER_RECOVERY);
    }

    /** A deposed leader answers reads and {@code sync}, but cannot commit the transaction that takes a zxid. */
    @Test
    void confirmsDrainProgressWithQuorum() throws Exception {
        ZooKeeperRegion node = region.startPairedNodes(4).getFirst();
        int pollCount = 50;
        long startZxid = node.getCurator().setData().forPath(Znodes.REGION).getMzxid();

        for (int index = 0; index < pollCount; index++) {
            createMaintenance(node).setDraining("n4", true, true);
        }

        assertThat(node.getCurator().setData().forPath(Znodes.REGION).getMzxid())
                .isGreaterThan(startZxid + pollCount);
    }

    private void resumeGroup(ZooKeeperRegion node) {
        Placement placement = node.findPlacement(GROUP_NAME);
        storePlacement(node, placement.withRecovery(placement.recovery().withPhase(RecoveryState.Phase.NORMAL)));
    }

    @Test
    void reportsRecoveryWhoseReplyWasLost() throws InterruptedException {
        ZooKeeperRegion node = region.startPairedNodes(3).getFirst();
        createLedGroup(node);
        Set<String> lostNodes = Set.of("n3");
        // The plan is already stored when the write arrives, as it is for a write that the client library retries.
        Maintenance maintenance = region.createMaintenance(node, (placement, nodeNames) -> {
            Map<String, CopyReport> reports = createReports(placement, nodeNames);
            if (new GroupRecovery(placement, List.of(), lostNodes).planRecovery(reports, false)
                    instanceof GroupRecovery.Plan.Accepted plan) {
                storePlacement(node, plan.proposal());
            }
            return CompletableFuture.completedFuture(reports);
        });

        assertThat(maintenance.recoverGroups(List.of(GROUP_NAME), lostNodes, false, null, false))
                .extracting(GroupRecoveryResult::outcome)
                .containsExactly(Outcome.DONE);
    }

    @Test
    void acceptsOnlyDataLossThatWasConfirmedForGroup() throws InterruptedException {
        ZooKeeperRegion node = region.startPairedNodes(3).getFirst();
        createLedGroup(node);
        Set<String> lostNodes = Set.of("n2", "n3");
        Maintenance maintenance = createMaintenance(node);
        String risk = maintenance
                .recoverGroups(List.of(GROUP_NAME), lostNodes, true, null, true)
                .getFirst()
                .message();
        Function<Map<String, String>, Outcome> recoverGroup = confirmedRisks -> maintenance
                .recoverGroups(List.of(GROUP_NAME), lostNodes, true, confirmedRisks, false)
                .getFirst()
                .outcome();

        assertThat(recoverGroup.apply(Map.of("other", risk))).isEqualTo(Outcome.REFUSED);
        assertThat(recoverGroup.apply(Map.of(GROUP_NAME, "a smaller risk"))).isEqualTo(Outcome.REFUSED);
        assertThat(recoverGroup.apply(Map.of(GROUP_NAME, risk))).isEqualTo(Outcome.DONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesConfirmedDataLossAfterLostNodesHaveReturned(boolean areStillRunning) throws InterruptedException {
        ZooKeeperRegion node = region.startPairedNodes(3).getFirst();
        Placement led = createLedGroup(node);
        Set<String> lostNodes = Set.of("n2", "n3");
        Set<String> silentNodes = new HashSet<>(lostNodes);
        Maintenance maintenance = region.createMaintenance(
                node,
                (placement, nodeNames) -> CompletableFuture.completedFuture(createReports(
                        placement,
                        nodeNames.stream()
                                .filter(name -> !silentNodes.contains(name))
                                .toList())));
        String risk = maintenance
                .recoverGroups(List.of(GROUP_NAME), lostNodes, true, null, true)
                .getFirst()
                .message();
        if (areStillRunning) {
            silentNodes.clear();
        } else {
            storePlacement(
                    node,
                    new Placement(
                            led.groupId(),
                            GROUP_NAME,
                            led.version(),
                            led.homeNode(),
                            led.replicas(),
                            2,
                            2,
                            led.primary(),
                            led.inSync()));
        }

        GroupRecoveryResult result = maintenance
                .recoverGroups(List.of(GROUP_NAME), lostNodes, true, Map.of(GROUP_NAME, risk), false)
                .getFirst();

        assertThat(result.outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(result.message()).contains(areStillRunning ? "[n2, n3] still run and hold data" : "in term 2");
        assertThat(node.findPlacement(GROUP_NAME).inSync()).isEqualTo(led.inSync());
    }

    @Test
    void reportsRecoveryAsRunningWhileGroupAcceptsNoWrites() throws InterruptedException {
        ZooKeeperRegion node = region.startPairedNodes(3).getFirst();
        Placement led = createLedGroup(node);
        var log = new LogReport(led.groupId(), led.version(), 1, 1, 5, true, false, false, 0);
        Maintenance maintenance = region.createMaintenance(
                node,
                (_, nodeNames) -> CompletableFuture.completedFuture(nodeNames.stream()
                        .collect(Collectors.toMap(
                                Function.identity(), name -> new CopyReport(new NodeId(name, 2), log)))));

        GroupRecoveryResult result = maintenance
                .recoverGroups(List.of(GROUP_NAME), Set.of("n3"), false, null, false)
                .getFirst();

        assertThat(result.outcome()).isEqualTo(Outcome.RUNNING);
        assertThat(result.message()).contains("accepts no writes yet");
    }

    @ParameterizedTest
    @CsvSource({"false, REFUSED", "true, DONE"})
    void refusesConfirmedDataLossAfterIntactLostNodesHaveStartedAnotherTerm(boolean areDamaged, Outcome expectedOutcome)
            throws InterruptedException {
        ZooKeeperRegion node = region.startPairedNodes(3).getFirst();
        Placement led = createLedGroup(node);
        Set<String> lostNodes = Set.of("n2", "n3");
        Maintenance maintenance = region.createMaintenance(node, (placement, nodeNames) -> {
            Map<String, CopyReport> reports = new HashMap<>(createReports(placement, nodeNames));
            var log = new LogReport(placement.groupId(), placement.version(), 1, 1, 5, true, areDamaged, false, 0);
            lostNodes.forEach(name -> reports.put(name, new CopyReport(new NodeId(name, 2), log)));
            return CompletableFuture.completedFuture(reports);
        });
        String risk = maintenance
                .recoverGroups(List.of(GROUP_NAME), lostNodes, true, null, true)
                .getFirst()
                .message();
        storePlacement(
                node,
                new Placement(
                        led.groupId(),
                        GROUP_NAME,
                        led.version(),
                        led.homeNode(),
                        led.replicas(),
                        2,
                        2,
                        led.primary(),
                        led.inSync()));

        assertThat(maintenance.recoverGroups(List.of(GROUP_NAME), lostNodes, true, Map.of(GROUP_NAME, risk), false))
                .extracting(GroupRecoveryResult::outcome)
                .containsExactly(expectedOutcome);
    }

    /** Within one term, a primary can acknowledge a write that n1 lacks only after removing n1 from the in-sync set. */
    @Test
    void refusesConfirmedDataLossAfterRemainingCopyHasLeftInSyncSet() throws InterruptedException {
        ZooKeeperRegion node = region.startPairedNodes(3).getFirst();
        Placement led = createLedGroup(node);
        Set<String> lostNodes = Set.of("n2", "n3");
        Maintenance maintenance = region.createMaintenance(
                node, (placement, nodeNames) -> CompletableFuture.completedFuture(createReports(placement, nodeNames)));
        String risk = maintenance
                .recoverGroups(List.of(GROUP_NAME), lostNodes, true, null, true)
                .getFirst()
                .message();
        List<NodeId> inSync = led.inSync().stream()
                .filter(member -> lostNodes.contains(member.name()))
                .toList();
        storePlacement(
                node,
                new Placement(
                        led.groupId(),
                        GROUP_NAME,
                        led.version(),
                        led.homeNode(),
                        led.replicas(),
                        1,
                        1,
                        inSync.getFirst(),
                        inSync));

        GroupRecoveryResult result = maintenance
                .recoverGroups(List.of(GROUP_NAME), lostNodes, true, Map.of(GROUP_NAME, risk), false)
                .getFirst();

        assertThat(risk).contains("n1 holds the only in-sync copy").endsWith("in term 1");
        assertThat(result.outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(result.message())
                .contains("every write that n1 lacks is lost")
                .endsWith("in term 1");
    }

    @Test
    void omitsSilentMembersThatContinuedWithoutTheAskingNode() throws InterruptedException {
        ZooKeeperRegion node = region.startPairedNodes(3).getFirst();
        Placement led = createLedGroup(node);
        Maintenance maintenance = region.createMaintenance(
                node,
                (placement, nodeNames) -> nodeNames.contains("n1")
                        ? CompletableFuture.completedFuture(createReports(placement, nodeNames))
                        : new CompletableFuture<>());
        List<NodeId> inSync = led.inSync().stream()
                .filter(member -> !member.name().equals("n1"))
                .toList();
        storePlacement(
                node,
                new Placement(
                        led.groupId(),
                        GROUP_NAME,
                        led.version(),
                        led.homeNode(),
                        led.replicas(),
                        2,
                        2,
                        inSync.getFirst(),
                        inSync));

        assertThat(maintenance.listStallingNodes(List.of(led))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"n2 n3, n2 n3", "n3, ''", "n1 n2 n3, ''"})
    void namesSilentMembersOnlyIfTheyStallTheGroup(String silentNames, String expectedNames)
            throws InterruptedException {
        ZooKeeperRegion node = region.startPairedNodes(3).getFirst();
        Placement led = createLedGroup(node);
        var log = new LogReport(led.groupId(), led.version(), 1, 1, 5, true, false, false, 0);
        Maintenance maintenance = region.createMaintenance(
                node,
                (_, nodeNames) -> nodeNames.stream().anyMatch(silentNames::contains)
                        ? new CompletableFuture<>()
                        : CompletableFuture.completedFuture(nodeNames.stream()
                                .collect(Collectors.toMap(
                                        Function.identity(), name -> new CopyReport(new NodeId(name, 1), log)))));

        assertThat(String.join(" ", maintenance.listStallingNodes(List.of(led))))
                .isEqualTo(expectedNames);
    }

    @Test
    void namesDrainOnlyWhileItsReplicaFitsOnNoOtherNode() throws InterruptedException {
        ZooKeeperRegion node = region.startPairedNodes(3).getFirst();
        UUID groupId = createLedGroup(node).groupId();
        reportCopies(node, "n1", List.of(new StoredCopy(groupId, 1L << 40, true, 0)));
        var reader = new StorageReportReader(node.getCurator(), node.getCaches());
        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> !reader.fetchReports(Duration.ZERO).isEmpty());
        region.startNode("n4");
        Maintenance maintenance = createMaintenance(node);
        assertThat(maintenance.describeBlockedDrains()).isEmpty();

        assertThat(maintenance.setDraining("n3", true, false).message())
                .contains("has space for 1 of its replicas", "Next: free space");
        assertThat(maintenance.describeBlockedDrains()).containsOnlyKeys("n3");

        reportCopies(node, "n1", List.of(new StoredCopy(groupId, 1L << 30, true, 0)));
        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> maintenance.describeBlockedDrains().isEmpty());
    }

    @Test
    void namesBlockedDrainOfRestartedNodeUntilSuccessorIsInSync() throws InterruptedException {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(3);
        ZooKeeperRegion primary = nodes.getFirst();
        UUID groupId = startDrainOfOutOfSyncNode(primary);
        Maintenance maintenance = createMaintenance(primary);

        primary.setWaitingCopies(0, List.of(new WaitingCopy(groupId, "n4", 1L << 40)));

        await().atMost(TestEnsemble.TIMEOUT)
                .untilAsserted(
                        () -> assertThat(maintenance.describeBlockedDrains().get("n3"))
                                .contains("wait for space on n4"));
        assertThat(maintenance.setDraining("n3", true, true).replicaCount()).isOne();

        storeInSyncSet(primary, List.of("n1", "n2", "n4"));

        assertThat(maintenance.setDraining("n3", true, true).replicaCount()).isZero();
        assertThat(maintenance.describeBlockedDrains()).isEmpty();
    }

    @Test
    void countsCopyOfDrainingNodeThatLeftInSyncSetOrStopped() throws InterruptedException {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(3);
        ZooKeeperRegion primary = nodes.getFirst();
        startDrainOfOutOfSyncNode(primary);
        Maintenance maintenance = createMaintenance(primary);
        assertThat(maintenance.setDraining("n3", true, true).replicaCount()).isOne();

        stopNode(nodes, 2);

        assertThat(maintenance.setDraining("n3", true, true).replicaCount()).isOne();
        assertThat(primary.listNodes()).extracting(NodeStatus::replicaCount).containsExactly(1, 1, 1, 1);
    }

    /** Drains n3 to n4, and removes n3 from the in-sync set as a restart does. Returns the group's ID. */
    private UUID startDrainOfOutOfSyncNode(ZooKeeperRegion node) throws InterruptedException {
        UUID groupId = createLedGroup(node).groupId();
        region.startNode("n4");
        createMaintenance(node).setDraining("n3", true, false);
        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> !node.findPlacement(GROUP_NAME).replicas().contains("n3"));
        storeInSyncSet(node, List.of("n1", "n2"));
        return groupId;
    }

    private static void storeInSyncSet(Region node, List<String> inSyncNames) {
        Placement placement = node.findPlacement(GROUP_NAME);
        List<NodeId> members =
                inSyncNames.stream().map(name -> new NodeId(name, 1)).toList();
        storePlacement(
                node,
                new Placement(
                        placement.groupId(),
                        GROUP_NAME,
                        placement.version(),
                        placement.homeNode(),
                        placement.replicas(),
                        2,
                        2,
                        members.getFirst(),
                        members,
                        placement.recoveryTerm(),
                        placement.recovery(),
                        placement.formerReplicas()));
    }

    @Test
    void namesDrainWhoseChosenTargetLacksSpace() throws InterruptedException {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(3);
        Placement led = createLedGroup(nodes.getFirst());
        ZooKeeperRegion primary =
                nodes.get(List.of("n1", "n2", "n3").indexOf(led.primary().name()));
        region.startNode("n4");
        Maintenance maintenance = createMaintenance(primary);
        maintenance.setDraining("n3", true, false);
        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> primary.findPlacement(GROUP_NAME).replicas().contains("n4"));
        assertThat(maintenance.describeBlockedDrains()).isEmpty();

        primary.setWaitingCopies(0, List.of(new WaitingCopy(led.groupId(), "n4", 1L << 40)));

        await().atMost(TestEnsemble.TIMEOUT)
                .untilAsserted(
                        () -> assertThat(maintenance.describeBlockedDrains().get("n3"))
                                .contains("wait for space on n4"));
    }

    @Test
    void namesDrainWhoseChosenTargetHasStoppedForMaintenance() throws InterruptedException {
        ZooKeeperRegion node = region.startPairedNodes(3).getFirst();
        createLedGroup(node);
        ZooKeeperRegion target = region.startNode("n4");
        Maintenance maintenance = createMaintenance(node);
        maintenance.setDraining("n3", true, false);
        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> node.findPlacement(GROUP_NAME).replicas().contains("n4"));
        maintenance.setMaintenance("n4", Duration.ofHours(1), false);
        assertThat(maintenance.describeBlockedDrains()).isEmpty();

        stopNode(List.of(node, target), 1);

        assertThat(maintenance.setDraining("n3", true, true).message()).contains("wait for n4", "Next: start");
    }

    @Test
    void refusesRegionRecoveryWhosePlanDiffersFromConfirmedOne(@TempDir Path directory) throws Exception {
        ZooKeeperRegion node = region.startNode("n1");
        try (var ensemble = new TestEnsemble(directory, "a", "b", "c")) {
            ensemble.startMembers("a", "b");
            Maintenance maintenance = node.createMaintenance(
                    new EnsembleAccess(ensemble.getEnsemble(), ensemble.getMember("a")),
                    (_, _) -> new CompletableFuture<>());
            Maintenance.RegionRecoveryResult plan = await().atMost(TestEnsemble.TIMEOUT)
                    .ignoreExceptions()
                    .until(
                            () -> maintenance.recoverRegion("first", List.of(), List.of(), null, true, () -> {}),
                            _ -> true);

            assertThatThrownBy(() -> maintenance.recoverRegion(
                            "first",
                            plan.lostMembers(),
                            List.of(),
                            "region north continues from the configuration on a",
                            false,
                            () -> {}))
                    .hasMessageContainingAll("the risk has changed", "starts anew");

            await().atMost(TestEnsemble.TIMEOUT)
                    .ignoreExceptions()
                    .until(
                            () -> maintenance.recoverRegion(
                                    "first", plan.lostMembers(), List.of(), plan.message(), false, () -> {}),
                            plan::equals);
            ensemble.awaitServing();
        }
    }

    @Test
    void neverAdoptsReplacedPeerAgain() throws InterruptedException {
        Region node = region.startPairedNodes(1).getFirst();
        node.replacePeer(
                new RegionIdentity("south", new UUID(3, 4), TestRegion.PEER.linkAddresses(), List.of()),
                true,
                () -> null);

        assertThatThrownBy(() -> node.replacePeer(TestRegion.PEER, true, () -> null))
                .hasMessageContaining("never accepts it again");
    }

    @Test
    void countsTheReplacementsOfALostPeerToo() throws InterruptedException {
        Region node = region.startPairedNodes(1).getFirst();
        var second = new RegionIdentity(
                "south",
                new UUID(3, 4),
                TestRegion.PEER.linkAddresses(),
                List.of(),
                List.of(new UUID(9, 9)),
                FeatureLevels.SUPPORTED);
        var third = new RegionIdentity("south", new UUID(5, 6), TestRegion.PEER.linkAddresses(), List.of());

        assertThat(node.replacePeer(second, true, () -> null).replacementCount())
                .isEqualTo(2);
        assertThat(node.replacePeer(third, true, () -> null).replacementCount()).isEqualTo(3);
    }

    @Test
    void replacesKeptCopyAndRemovesItsNodeOnlyByForce() throws InterruptedException {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(3);
        ZooKeeperRegion node = nodes.getFirst();
        Placement placement = createLedGroup(node);
        storePlacement(
                node,
                new Placement(
                                placement.groupId(),
                                GROUP_NAME,
                                0,
                                "n1",
                                placement.replicas(),
                                2,
                                2,
                                new NodeId("n1", 1),
                                List.of(new NodeId("n1", 1), new NodeId("n2", 1)))
                        .withRecovery(placement.recovery().keepCopy("n3", 1).keepCopy("n4", 1)));
        region.startNode("n4");
        region.startNode("n5");
        await().atMost(TestEnsemble.TIMEOUT)
                .untilAsserted(() -> assertThat(node.findPlacement(GROUP_NAME).replicas())
                        .containsExactlyInAnyOrder("n1", "n2", "n5"));
        stopNode(nodes, 2);
        Maintenance maintenance = createMaintenance(node);

        assertThatThrownBy(() -> maintenance.removeNode("n3", false, false)).hasMessageContaining("keeps copies");
        maintenance.removeNode("n3", true, false);
        maintenance.recoverGroups(List.of(GROUP_NAME), Set.of("n3"), true, null, false);

        await().atMost(TestEnsemble.TIMEOUT)
                .untilAsserted(() -> assertThat(
                                node.findPlacement(GROUP_NAME).recovery().keptTerms())
                        .containsOnlyKeys("n4"));
    }

    private Maintenance createMaintenance(ZooKeeperRegion node) {
        return region.createMaintenance(
                node, (placement, nodeNames) -> CompletableFuture.completedFuture(createReports(placement, nodeNames)));
    }

    private static Map<String, CopyReport> createReports(Placement placement, List<String> nodeNames) {
        var log = new LogReport(placement.groupId(), placement.version(), 1, 1, 5, true, false, true, 0);
        return nodeNames.stream()
                .collect(Collectors.toMap(Function.identity(), name -> new CopyReport(new NodeId(name, 2), log)));
    }

    private static Placement createLedGroup(Region node) {
        node.createGroups(List.of(GROUP_NAME)).join();
        Placement created = node.findPlacement(GROUP_NAME);
        List<NodeId> members =
                created.replicas().stream().map(name -> new NodeId(name, 1)).toList();
        storePlacement(
                node,
                new Placement(
                        created.groupId(),
                        GROUP_NAME,
                        0,
                        created.homeNode(),
                        created.replicas(),
                        1,
                        1,
                        members.getFirst(),
                        members));
        return await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> node.findPlacement(GROUP_NAME), placement -> placement.term() == 1);
    }

    private static void storePlacement(Region node, Placement placement) {
        StoreClient.callStore(() ->
                node.getCurator().setData().forPath(Znodes.getGroupPath(GROUP_NAME), Znodes.CBOR.encode(placement)));
    }

    private static void stopNode(List<ZooKeeperRegion> nodes, int index) {
        nodes.get(index).close();
        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> nodes.getFirst().listNodes().stream().anyMatch(node -> !node.live()));
    }
}
