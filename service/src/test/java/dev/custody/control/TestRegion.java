package dev.custody.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.ensemble.Ensemble;
import dev.custody.control.ensemble.EnsembleAccess;
import dev.custody.control.ensemble.MemberSelector;
import dev.custody.control.ensemble.TestEnsemble;
import dev.custody.model.FeatureLevels;
import dev.custody.runtime.ShardLoops;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** The control planes of a region's nodes, in the test's process, on a ZooKeeper ensemble of one member. */
final class TestRegion implements Closeable {
    static final RegionIdentity PEER =
            new RegionIdentity("south", new UUID(1, 2), Map.of("south-1", "127.0.0.1:1"), List.of());
    private static final String MEMBER_NAME = "member";
    private static final long CAPACITY_BYTES = 1L << 40;

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final List<ZooKeeperRegion> nodes = new CopyOnWriteArrayList<>();
    private final ShardLoops loops = new ShardLoops(failures::add);
    private final TestEnsemble ensemble;
    private volatile long capacityBytes = CAPACITY_BYTES;
    private Duration repairDelay = Duration.ofHours(1);

    TestRegion(Path directory) throws IOException {
        ensemble = new TestEnsemble(directory, MEMBER_NAME);
        startStore();
    }

    ShardLoops getLoops() {
        return loops;
    }

    Ensemble getEnsemble() {
        return ensemble.getEnsemble();
    }

    void startStore() throws IOException {
        ensemble.startMembers(MEMBER_NAME);
        ensemble.awaitServing();
    }

    void stopStore() throws IOException {
        ensemble.stopMembers(MEMBER_NAME);
    }

    ZooKeeperRegion startNode(String nodeName) throws InterruptedException {
        return startNode("north", nodeName);
    }

    ZooKeeperRegion startNode(String regionName, String nodeName) throws InterruptedException {
        return startNode(regionName, nodeName, true, FeatureLevels.SUPPORTED);
    }

    ZooKeeperRegion startNodeAtLevel(String nodeName, int featureLevel) throws InterruptedException {
        return startNode("north", nodeName, true, featureLevel);
    }

    ZooKeeperRegion startGateway(String nodeName) throws InterruptedException {
        return startNode("north", nodeName, false, FeatureLevels.SUPPORTED);
    }

    void setCapacityBytes(long byteCount) {
        capacityBytes = byteCount;
    }

    void setRepairDelay(Duration delay) {
        repairDelay = delay;
    }

    Maintenance createMaintenance(ZooKeeperRegion node, ReplicaStatusCollector surveyor) {
        return node.createMaintenance(new EnsembleAccess(ensemble.getEnsemble(), null), surveyor);
    }

    /** Restarts the ensemble in the next generation, as {@code region recover} does. */
    void recoverStore() throws IOException {
        stopStore();
        ensemble.startInNextGeneration(MEMBER_NAME);
        ensemble.awaitServing();
    }

    private ZooKeeperRegion startNode(String regionName, String nodeName, boolean storage, int featureLevel)
            throws InterruptedException {
        ZooKeeperRegion node =
                startNode(ensemble.getEnsemble(), regionName, nodeName, storage, featureLevel, nodes::add);
        node.startElection(repairDelay);
        return node;
    }

    /** The caller closes the node, which runs no controller. */
    ZooKeeperRegion startNodeIn(Ensemble members, String nodeName) throws InterruptedException {
        return startNode(members, "north", nodeName, true, FeatureLevels.SUPPORTED, _ -> {});
    }

    private ZooKeeperRegion startNode(
            Ensemble members,
            String regionName,
            String nodeName,
            boolean storage,
            int featureLevel,
            Consumer<ZooKeeperRegion> onCreation)
            throws InterruptedException {
        String address = "127.0.0.1:1";
        ZooKeeperRegion node = new ZooKeeperRegion(
                regionName,
                new MemberSelector(members, nodeName),
                () -> new NodeRegistration(
                        nodeName,
                        null,
                        storage,
                        address,
                        address,
                        address,
                        address,
                        capacityBytes,
                        List.of(),
                        List.of(),
                        "test",
                        featureLevel),
                () -> CAPACITY_BYTES,
                failures::add);
        onCreation.accept(node);
        node.connect();
        node.join();
        return node;
    }

    /** Starts nodes n1, n2 and so on, and pairs the region. */
    List<ZooKeeperRegion> startPairedNodes(int nodeCount) throws InterruptedException {
        for (int number = 1; number <= nodeCount; number++) {
            startNode("n" + number);
        }
        nodes.getFirst().pairWith(PEER, true, () -> null);
        return List.copyOf(nodes);
    }

    @Override
    public void close() throws IOException {
        nodes.forEach(ZooKeeperRegion::close);
        loops.close();
        ensemble.close();
        assertThat(failures).isEmpty();
    }
}
