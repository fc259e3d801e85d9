package dev.custody.control;

import static dev.custody.control.TestRegion.PEER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeatureLevelTest {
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
    void risesOnlyAfterStoppedNodeIsUpgradedAndThenRefusesEarlierRelease() throws Exception {
        region.startNodeAtLevel("n1", 1).close();
        assertThat(region.startNodeAtLevel("n2", 3).getIdentity().featureLevel())
                .isEqualTo(1);

        ZooKeeperRegion upgraded = region.startNodeAtLevel("n1", 2);

        assertThat(upgraded.getIdentity().featureLevel()).isEqualTo(2);
        assertThatThrownBy(() -> region.startNodeAtLevel("n3", 1))
                .hasMessageContaining("feature_level=2, and release test supports only 1");
        assertThat(upgraded.listRegistrations()).map(NodeRegistration::name).containsExactly("n1", "n2");
    }

    @Test
    void usesLowerLevelOfBothRegionsAndRefusesEarlierReplacement() throws Exception {
        ZooKeeperRegion node = region.startNodeAtLevel("n1", 2);

        assertThat(node.pairWith(createPeer(PEER.id(), 1), true, () -> null).featureLevel())
                .isEqualTo(1);
        assertThat(node.pairWith(createPeer(PEER.id(), 3), true, () -> null).featureLevel())
                .isEqualTo(2);
        assertThatThrownBy(() -> node.replacePeer(createPeer(new UUID(3, 4), 1), true, () -> null))
                .hasMessageContaining("feature_level=1, expected at least 2");
    }

    @Test
    void doesNotRiseAboveConcurrentRegistration() throws Exception {
        ZooKeeperRegion node = region.startNodeAtLevel("n1", 1);
        var store = new FeatureLevelStore(node.getCurator(), node.getCaches());
        int registrationsVersion =
                node.getCurator().checkExists().forPath(Znodes.NODES).getVersion();

        region.startNodeAtLevel("n2", 1);
        store.tryRaiseLevel(2, registrationsVersion);

        node.getCaches().synchronizeAll();
        assertThat(node.getIdentity().featureLevel()).isEqualTo(1);
    }

    @Test
    void doesNotRegisterBelowConcurrentRise() throws Exception {
        ZooKeeperRegion node = region.startNodeAtLevel("n1", 1);
        var store = new FeatureLevelStore(node.getCurator(), node.getCaches());
        NodeRegistration registration = node.listRegistrations().iterator().next();
        int stateVersion = store.checkSupported(registration);

        store.tryRaiseLevel(
                2, node.getCurator().checkExists().forPath(Znodes.NODES).getVersion());

        assertThat(store.tryRegisterNode(registration, stateVersion)).isFalse();
    }

    @Test
    void registersOnlyAfterNodesWithoutLevelHaveStopped() throws Exception {
        ZooKeeperRegion earlierNode = region.startNodeAtLevel("n1", 0);
        var start = new FutureTask<>(() -> region.startNodeAtLevel("n2", 1));
        Thread.ofPlatform().daemon().start(start);
        await().during(Duration.ofSeconds(1))
                .until(() -> earlierNode.listRegistrations().size() == 1);

        earlierNode.close();

        assertThat(start.get().listRegistrations()).hasSize(2);
    }

    private static RegionIdentity createPeer(UUID id, int featureLevel) {
        return new RegionIdentity(PEER.name(), id, PEER.linkAddresses(), List.of(), List.of(), featureLevel);
    }
}
