package dev.custody.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.custody.control.Maintenance.GroupRecoveryResult;
import dev.custody.control.ensemble.EnsembleAccess;
import dev.custody.control.ensemble.TestEnsemble;
import dev.custody.model.FeatureLevels;
import dev.custody.model.Names;
import dev.custody.model.NodeId;
import dev.custody.model.Outcome;
import dev.custody.model.Shards;
import dev.custody.replication.Catalog;
import dev.custody.replication.CopyReport;
import dev.custody.replication.ReplicaManager;
import dev.custody.replication.ReplicationMessage.LogReport;
import dev.custody.witness.WitnessStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the control plane stores about nodes, copies and pairings that its catalog does not show. */
class CatalogRollbackTest {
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
    void waitsForOperatorsListOfNodesAfterRegionRecovery() throws Exception {
        ZooKeeperRegion node = region.startPairedNodes(3).getFirst();
        node.createGroups(List.of("orders")).join();
        Catalog catalog = node.createCatalog(0, region.getLoops().getLoop(0));
        Maintenance maintenance = createMaintenance(node);

        region.recoverStore();

        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> maintenance.getRecoveryStatus().awaitsNodeList());
        assertThat(catalog.isNodeListConfirmed(1)).isFalse();

        assertThat(maintenance
                        .recoverRegion("first", List.of(), List.of("n9"), null, false, () -> {})
                        .message())
                .contains("[n1, n2, n3, n9]");

        assertThat(catalog.isNodeListConfirmed(1)).isTrue();
        assertThat(catalog.listStorageNodes()).containsExactly("n1", "n2", "n3", "n9");
        await().atMost(TestEnsemble.TIMEOUT)
                .untilAsserted(() -> assertThat(maintenance.listStallingNodes(node.listPlacements()))
                        .contains("n9"));
    }

    @Test
    void confirmsNoNodeListBeforeTheAuditTrailHasTheRequest() throws Exception {
        Maintenance maintenance = createMaintenance(region.startPairedNodes(1).getFirst());
        recoverStore(maintenance);

        assertThatThrownBy(() -> maintenance.recoverRegion("first", List.of(), List.of(), null, false, () -> {
                    throw new RegionException(RegionException.Kind.UNAVAILABLE, "the event was not stored", null);
                }))
                .hasMessageContaining("the event was not stored");

        assertThat(maintenance.getRecoveryStatus().awaitsNodeList()).isTrue();
    }

    @Test
    void repeatedRequestConfirmsNoLaterRecovery() throws Exception {
        Maintenance maintenance = createMaintenance(region.startPairedNodes(1).getFirst());
        recoverStore(maintenance);
        maintenance.recoverRegion("first", List.of(), List.of(), null, false, () -> {});
        recoverStore(maintenance);

        assertThatThrownBy(() -> maintenance.recoverRegion("first", List.of(), List.of(), null, false, () -> {}))
                .hasMessageContaining("request first has already recovered");

        assertThat(maintenance.getRecoveryStatus().awaitsNodeList()).isTrue();
    }

    @Test
    void repeatedRequestOrdersNoRecoveryAfterSecondLossOfQuorum(@TempDir Path directory) throws Exception {
        try (var members = new TestEnsemble(directory, "a", "b", "c")) {
            members.startMembers("a", "b", "c");
            members.awaitServing();
            try (var node = region.startNodeIn(members.getEnsemble(), "n1")) {
                Supplier<Maintenance> maintenance = () -> node.createMaintenance(
                        new EnsembleAccess(members.getEnsemble(), members.getMember("a")),
                        (_, _) -> new CompletableFuture<>());
                var isAudited = new AtomicBoolean();
                members.stopMembers("a", "b", "c");
                members.startMembers("a", "b");
                await().atMost(TestEnsemble.TIMEOUT)
                        .ignoreExceptions()
                        .until(
                                () -> maintenance
                                        .get()
                                        .recoverRegion(
                                                "first",
                                                List.of("c"),
                                                List.of("n9"),
                                                null,
                                                false,
                                                () -> isAudited.set(true)),
                                _ -> true);
                Catalog catalog = node.createCatalog(0, region.getLoops().getLoop(0));
                await().atMost(TestEnsemble.TIMEOUT)
                        .until(() -> catalog.listStorageNodes().contains("n9"));
                assertThat(isAudited).isTrue();
                members.stopMembers("a", "b");
                members.startMembers("a", "b");
                await().atMost(TestEnsemble.TIMEOUT)
                        .ignoreExceptions()
                        .until(
                                () -> maintenance
                                        .get()
                                        .recoverRegion("second", List.of(), List.of(), null, true, () -> {}),
                                _ -> true);

                assertThatThrownBy(() -> maintenance
                                .get()
                                .recoverRegion("first", List.of("c"), List.of(), null, false, () -> {}))
                        .hasMessageContaining("request first has already recovered");
            }
        }
    }

    private void recoverStore(Maintenance maintenance) throws IOException {
        region.recoverStore();
        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> maintenance.getRecoveryStatus().awaitsNodeList());
    }

    @Test
    void countsOnlyRunningStorageNodesWhoseDisksAnswerForTheWitness() throws InterruptedException {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(3);
        WitnessStore store = region.startGateway("gateway").getWitnessStore();
        await().atMost(TestEnsemble.TIMEOUT).until(() -> store.countWorkingNodes() == 3);

        nodes.getFirst().setLocalBoot(1, () -> true, () -> false);

        await().atMost(TestEnsemble.TIMEOUT).until(() -> store.countWorkingNodes() == 2);
    }

    @Test
    void namesUnlistedCopiesAndPlacesTheirGroupsOnlyWithAcceptedLoss() throws InterruptedException {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(3);
        Maintenance maintenance = createMaintenance(nodes.getFirst());
        List<String> entries = List.of(ReplicaManager.formatUnnamedGroup(Names.deriveGroupId("old")), "orders");
        for (int index = 0; index < Shards.COUNT; index++) {
            List<String> shardEntries = index == 0 ? entries : List.of();
            nodes.getLast().followUnlistedCopies(index, region.getLoops().getLoop(index), () -> shardEntries);
        }

        await().atMost(TestEnsemble.TIMEOUT)
                .untilAsserted(() -> assertThat(maintenance.getRecoveryStatus().unlistedCopies())
                        .isEqualTo(Map.of("n3", entries)));
        assertThat(maintenance.isUnlistedGroup("other")).isFalse();
        assertThat(maintenance.recoverGroups(List.of("orders"), Set.of(), false, null, false))
                .extracting(GroupRecoveryResult::outcome)
                .containsExactly(Outcome.REFUSED);

        assertThat(maintenance.recoverGroups(List.of("orders", "old"), Set.of(), true, null, false))
                .extracting(GroupRecoveryResult::outcome)
                .containsExactly(Outcome.DONE, Outcome.DONE);

        assertThat(nodes.getFirst().listPlacements())
                .hasSize(2)
                .allMatch(placement -> placement.recovery().awaitsAllNodes());
    }

    @Test
    void storesReplacementUntilPeerAcceptsRegionAgain() throws InterruptedException {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(2);
        UUID replacementId = new UUID(5, 6);

        nodes.getFirst().recordReplacement(TestRegion.PEER.id(), replacementId);

        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> replacementId.equals(nodes.getLast().findReplacementId()));
        assertThat(nodes.getLast().findRegionPair().replaced()).isTrue();

        nodes.getLast().recordAcceptance();

        await().atMost(TestEnsemble.TIMEOUT).until(() -> nodes.getFirst().findReplacementId() == null);
    }

    @Test
    void publishesBootAndHungDiskOnlyFromSecondFeatureLevel() throws InterruptedException {
        ZooKeeperRegion earlier = region.startNodeAtLevel("n1", FeatureLevels.FIRST);
        ZooKeeperRegion node = region.startNode("n2");
        node.setLocalBoot(7, () -> true, () -> true);
        node.setUnreachableNodes(List.of("n1"));
        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> !earlier.getCaches()
                        .listNodesByReachability()
                        .getFirst()
                        .live());
        assertThat(earlier.listNodes().getLast().bootId()).isNull();

        earlier.close();
        ZooKeeperRegion upgraded = region.startNode("n1");

        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> upgraded.listNodes().getLast().hungDisk());
        assertThat(upgraded.listNodes().getLast().bootId()).isEqualTo(7);
        assertThat(upgraded.listHosts())
                .filteredOn(host -> host.name().equals("n2"))
                .singleElement()
                .matches(host -> host.isShuttingDown());
        assertThat(upgraded.getCaches().listNodesByReachability().getLast().live())
                .as("the controller counts the node with the hung disk")
                .isFalse();
    }

    /** Every node answers as a primary that accepts writes. */
    private Maintenance createMaintenance(ZooKeeperRegion node) {
        return region.createMaintenance(node, (placement, _) -> {
            var log = new LogReport(placement.groupId(), placement.version(), 1, 1, 5, true, false, true, 0);
            return CompletableFuture.completedFuture(Map.of("n1", new CopyReport(new NodeId("n1", 1), log)));
        });
    }
}
