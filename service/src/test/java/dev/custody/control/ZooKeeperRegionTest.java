package dev.custody.control;

import static dev.custody.control.TestRegion.PEER;
import static dev.custody.control.ensemble.TestEnsemble.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.custody.model.Names;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.model.RegionPair;
import dev.custody.model.Shards;
import dev.custody.replication.Catalog;
import dev.custody.runtime.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZooKeeperRegionTest {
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
    void refusesGroupsUntilPairedWithThreeStorageNodes() throws InterruptedException {
        Region node = region.startNode("n1");
        region.startNode("n2");
        assertThatThrownBy(() -> node.createGroups(List.of("orders")).join()).hasMessageContaining("region pair");

        node.pairWith(PEER, true, () -> null);
        assertThatThrownBy(() -> node.createGroups(List.of("orders")).join()).hasMessageContaining("has 2 storage");

        region.startNode("n3");
        node.createGroups(List.of("orders")).join();
        assertThat(node.findPlacement("orders").replicas()).containsExactlyInAnyOrder("n1", "n2", "n3");
    }

    @Test
    void cachesThatLagBehindALiveSessionAreNotCurrent() throws InterruptedException {
        ZooKeeperRegion node = region.startPairedNodes(3).getFirst();
        var resumption = new CompletableFuture<Void>();
        Thread testThread = Thread.currentThread();
        // Suspends the thread that updates the caches. A new listener is first called by its caller.
        node.addTopologyListener(() -> {
            if (Thread.currentThread() != testThread) {
                resumption.join();
            }
        });
        try {
            region.startNode("n4").createGroups(List.of("orders")).join();
            await().atMost(TIMEOUT).until(() -> node.getCacheAge().toSeconds() >= 2);

            assertThat(node.findPlacement("orders")).isNull();
            assertThat(node.refreshCaches()).isFalse();
        } finally {
            resumption.complete(null);
        }

        await().atMost(TIMEOUT).until(node::refreshCaches);
        assertThat(node.findPlacement("orders")).isNotNull();
    }

    @Test
    void pairsOnceAndThenOnlyRefreshesAddresses() throws InterruptedException {
        Region node = region.startNode("n1");
        RegionIdentity movedPeer =
                new RegionIdentity("south", PEER.id(), Map.of("south-2", "127.0.0.1:2"), List.of("127.0.0.1:3"));
        assertThatThrownBy(() -> node.pairWith(
                        new RegionIdentity("north", PEER.id(), PEER.linkAddresses(), List.of()), true, () -> null))
                .hasMessageContaining("same name");
        assertThatThrownBy(() -> node.pairWith(
                        new RegionIdentity("south", PEER.id(), Map.of("a", "no-port"), List.of()), true, () -> null))
                .hasMessageContaining("not HOST:PORT");
        assertThat(node.findRegionPair()).isNull();

        node.pairWith(PEER, true, () -> null);
        node.pairWith(movedPeer, true, () -> null);

        assertThatThrownBy(() -> node.pairWith(PEER, false, () -> null)).hasMessageContaining("issues_odd_epochs=true");
        assertThatThrownBy(() -> node.pairWith(
                        new RegionIdentity("south", new UUID(3, 4), PEER.linkAddresses(), List.of()), true, () -> null))
                .hasMessageContaining("already paired");
        Region laterNode = region.startNode("n2");
        assertThat(laterNode.findRegionPair()).isEqualTo(new RegionPair("north", "south", true));
        assertThat(laterNode.findPeerIdentity()).isEqualTo(movedPeer);
        assertThat(laterNode.getId()).isEqualTo(node.getId());
    }

    @Test
    void refusesStoreOfAnotherRegion() throws InterruptedException {
        Region node = region.startNode("n1");

        assertThatThrownBy(() -> region.startNode("south", "s1")).hasMessageContaining("hold region=north");
        assertThat(node.listNodes()).extracting(NodeStatus::name).containsExactly("n1");
    }

    @Test
    void concurrentCreatorsAgreeOnEveryPlacement() throws InterruptedException {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(4);

        IntStream.range(0, nodes.size())
                .mapToObj(index -> nodes.get(index).createGroups(createNames("g", 1200 + index)))
                .toList()
                .forEach(CompletableFuture::join);

        List<Placement> expected = nodes.getLast().listPlacements();
        assertThat(expected).hasSize(1203);
        await().atMost(TIMEOUT)
                .until(() -> nodes.stream().map(Region::listPlacements).allMatch(expected::equals));
    }

    @Test
    void loadsMoreGroupNamesThanFitInOneZooKeeperReply() throws InterruptedException {
        List<String> names = createNames("g".repeat(58), 20_000);
        region.startPairedNodes(3).getFirst().createGroups(names).join();

        assertThat(region.startNode("n4").listPlacements()).hasSameSizeAs(names);
    }

    @Test
    void storesProposalsThroughOutageAndOnlyAtTheirVersion() throws Exception {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(3);
        List<String> names = createNames("g", 40).stream()
                .filter(name -> Shards.getShardIndex(Names.deriveGroupId(name)) == 0)
                .toList();
        EventLoop loop = region.getLoops().getLoop(0);
        Catalog catalog = nodes.get(0).createCatalog(0, loop);
        Catalog otherCatalog = nodes.get(1).createCatalog(0, loop);
        Map<String, Long> termByGroup = new ConcurrentHashMap<>();
        loop.execute(() -> {
            catalog.addListener(placement -> termByGroup.put(placement.groupName(), placement.term()));
            createNames("g", 40).forEach(catalog::requestPlacement);
        });
        await().atMost(TIMEOUT).untilAsserted(() -> assertThat(termByGroup).containsOnlyKeys(names));
        List<Placement> originals =
                names.stream().map(nodes.get(0)::findPlacement).toList();
        loop.execute(() -> otherCatalog.proposePlacement(changeTerm(originals.getFirst(), 7)));
        await().atMost(TIMEOUT).until(() -> termByGroup.get(names.getFirst()) == 7);

        region.stopStore();
        await().atMost(TIMEOUT).until(() -> !nodes.get(0).isConnected());
        loop.execute(() -> originals.forEach(placement -> catalog.proposePlacement(changeTerm(placement, 1))));
        region.startStore();

        await().atMost(TIMEOUT).until(() -> !termByGroup.containsValue(0L));
        names.forEach(name -> assertThat(termByGroup.get(name)).isEqualTo(name.equals(names.getFirst()) ? 7 : 1));
    }

    @Test
    void neitherStoresNorShowsChangeThatPredatesRegionRecovery() throws Exception {
        ZooKeeperRegion node = region.startPairedNodes(3).getFirst();
        node.createGroups(List.of("orders")).join();
        Placement original = node.findPlacement("orders");
        int shardIndex = Shards.getShardIndex(original.groupId());
        EventLoop loop = region.getLoops().getLoop(shardIndex);
        Catalog catalog = node.createCatalog(shardIndex, loop);
        List<Placement> shown = new CopyOnWriteArrayList<>();
        loop.execute(() -> catalog.addListener(shown::add));
        region.recoverStore();
        await().atMost(TIMEOUT).until(() -> shown.getLast().recovery().generation() == 1);
        Placement fenced = shown.getLast();

        // A recovered store issues the versions that it has lost again.
        loop.execute(() -> catalog.proposePlacement(changeTerm(original, 7).withVersion(fenced.version())));
        await().atMost(TIMEOUT).until(() -> {
            loop.execute(() -> catalog.proposePlacement(fenced));
            return shown.getLast().version() > fenced.version();
        });
        assertThat(shown.getLast()).isEqualTo(fenced.withVersion(fenced.version() + 1));

        // This is the write of a request that was already queued when the connection returned.
        node.getCurator().setData().forPath(Znodes.getGroupPath("orders"), Znodes.CBOR.encode(changeTerm(original, 7)));
        await().atMost(TIMEOUT).until(() -> shown.getLast().term() > 7);
        assertThat(shown).noneMatch(placement -> placement.term() == 7);
    }

    @Test
    void storesMoreProposalsThanItsWindowHolds() throws Exception {
        ZooKeeperRegion node = region.startPairedNodes(3).getFirst();
        List<String> names = createNames("g", 200);
        node.createGroups(names).join();
        EventLoop loop = region.getLoops().getLoop(0);
        Catalog catalog = node.createCatalog(0, loop);

        loop.execute(() -> names.forEach(name -> catalog.proposePlacement(changeTerm(node.findPlacement(name), 1))));

        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(node.listPlacements())
                        .hasSize(names.size())
                        .allMatch(placement -> placement.term() == 1));
    }

    @Test
    void recoversFromSessionExpiryAndHandsOverControllerRole() throws Exception {
        List<ZooKeeperRegion> nodes = region.startPairedNodes(3);
        await().atMost(TIMEOUT).until(() -> nodes.getFirst().findControllerName() != null);
        String controllerName = nodes.getFirst().findControllerName();
        Region controller = nodes.get(Integer.parseInt(controllerName.substring(1)) - 1);
        Region other = nodes.stream()
                .filter(node -> !node.equals(controller))
                .findFirst()
                .orElseThrow();
        List<String> events = recordControllerEvents(controller);
        await().atMost(TIMEOUT).until(() -> events.equals(List.of("start")));

        controller
                .getCurator()
                .getZookeeperClient()
                .getZooKeeper()
                .getTestable()
                .injectSessionExpiration();
        other.createGroups(List.of("orders")).join();

        await().atMost(TIMEOUT).untilAsserted(() -> {
            assertThat(events).containsExactly("start", "stop");
            assertThat(other.findControllerName()).isNotNull().isNotEqualTo(controllerName);
            assertThat(controller.findPlacement("orders")).isNotNull();
            assertThat(findLivenessOwner(other, controllerName)).isEqualTo(getSessionId(controller));
        });
    }

    @Test
    void givesUpControllerRoleWhileIsolated() throws InterruptedException {
        ZooKeeperRegion first = region.startNode("n1");
        List<String> events = recordControllerEvents(first);
        await().atMost(TIMEOUT).until(() -> events.equals(List.of("start")));
        ZooKeeperRegion second = region.startNode("n2");
        var isFirstIsolated = new AtomicBoolean(true);

        first.withdrawCandidacyWhile(isFirstIsolated::get);
        await().atMost(TIMEOUT)
                .until(() -> "n2".equals(second.findControllerName()) && events.equals(List.of("start", "stop")));

        isFirstIsolated.set(false);
        second.withdrawCandidacyWhile(() -> true);
        await().atMost(TIMEOUT).until(() -> events.equals(List.of("start", "stop", "start")));
    }

    @Test
    void newBootReplacesLivenessOfPreviousOneAtOnce() throws Exception {
        region.startNode("n1");

        Region newBoot = region.startNode("n1");

        assertThat(findLivenessOwner(newBoot, "n1")).isEqualTo(getSessionId(newBoot));
    }

    private static Long findLivenessOwner(Region observer, String nodeName) throws Exception {
        var stat = observer.getCurator().checkExists().forPath(Znodes.LIVE + "/" + nodeName);
        return stat == null ? null : stat.getEphemeralOwner();
    }

    private static long getSessionId(Region node) throws Exception {
        return node.getCurator().getZookeeperClient().getZooKeeper().getSessionId();
    }

    private static List<String> recordControllerEvents(Region node) {
        List<String> events = new CopyOnWriteArrayList<>();
        node.addControllerListener(new ControllerListener() {
            @Override
            public void startControlling() {
                events.add("start");
            }

            @Override
            public void stopControlling() {
                events.add("stop");
            }
        });
        return events;
    }

    private static List<String> createNames(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    }

    private static Placement changeTerm(Placement placement, long term) {
        NodeId primary = new NodeId(placement.homeNode(), 1);
        return new Placement(
                placement.groupId(),
                placement.groupName(),
                placement.version(),
                placement.homeNode(),
                placement.replicas(),
                term,
                term,
                primary,
                List.of(primary));
    }
}
