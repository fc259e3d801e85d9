package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.model.Names;
import dev.custody.model.Placement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node leaves the in-sync sets for speed only if its disk alone is slow, even without background work. */
final class FailingDiskTest {
    private static final int DISK_BYTES = 1 << 20;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(200);

    private final PairFixture pair = new PairFixture(1, DISK_BYTES);
    private final byte[] expectedContent = new byte[DISK_BYTES];

    @ParameterizedTest
    @CsvSource({"false, 1200", "false, 5000", "false, 15000", "true, 1200", "true, 5000", "true, 15000"})
    void restoresTheWriteRateWithinAMinuteAndReadmitsTheRepairedDisk(boolean isPrimary, int syncMillis) {
        SimulatedNode node = chooseNode(pair.north, isPrimary);
        int normalWriteCount = writeForSeconds(10);

        setSyncMillis(node, syncMillis);
        writeForSeconds(50);

        assertThat(writeForSeconds(10)).isGreaterThan(normalWriteCount * 8 / 10);
        assertThat(listFailingNodes(pair.north)).containsExactly(node.getName());
        assertPlacementIsStable();

        setSyncMillis(node, 2);
        pair.north.awaitFullReplication();
        assertThat(listFailingNodes(pair.north)).isEmpty();
        checkContent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejoinsWhileAnotherMemberIsDown(boolean isPrimaryDown) {
        SimulatedNode slowNode = pair.listFollowers(pair.north).getLast();
        setSyncMillis(slowNode, 2_000);
        writeForSeconds(40);
        assertThat(getPlacement(pair.north).hasMember(slowNode.getName())).isFalse();

        SimulatedNode crashedNode = chooseNode(pair.north, isPrimaryDown);
        crashedNode.crash();
        pair.scheduler.runFor(Duration.ofSeconds(5));
        writeForSeconds(1);

        assertThat(getPlacement(pair.north).hasMember(slowNode.getName())).isTrue();
        crashedNode.start();
        writeForSeconds(60);
        assertThat(getPlacement(pair.north).hasMember(slowNode.getName())).isFalse();
        checkContent();
    }

    @Test
    void keepsTheSecondSlowNodeInSync() {
        List<SimulatedNode> followers = pair.listFollowers(pair.north);
        setSyncMillis(followers.getFirst(), 5_000);
        writeForSeconds(40);

        setSyncMillis(followers.getLast(), 5_000);
        writeForSeconds(90);

        assertThat(getPlacement(pair.north).hasMember(followers.getLast().getName()))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"3000, 3000, 3000", "5000, 600, 600", "5000, 600, 2", "900, 2, 2"})
    void keepsEveryMemberUnlessOneIsAnOutlier(int firstMillis, int secondMillis, int thirdMillis) {
        List<SimulatedNode> nodes = pair.north.region().listNodes();
        setSyncMillis(nodes.get(0), firstMillis);
        setSyncMillis(nodes.get(1), secondMillis);
        setSyncMillis(nodes.get(2), thirdMillis);

        assertPlacementIsStable();
        assertThat(listFailingNodes(pair.north)).isEmpty();
    }

    @Test
    void keepsANodeWhoseSyncsAreSlowOnlyBesideItsBackgroundWork() {
        delaySyncsUnlessPaused(chooseNode(pair.north, false));

        assertPlacementIsStable();
        assertThat(listFailingNodes(pair.north)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheRpoWhileAStandbyDiskFails(boolean isPrimary) {
        SimulatedNode node = chooseNode(pair.south, isPrimary);
        setSyncMillis(node, 5_000);

        for (int index = 0; index < 45; index++) {
            writeForSeconds(2);
            Status status = pair.north.awaitStatus(GROUP_NAME);
            assertThat(status.rpoSuspension()).isNull();
            assertThat(status.lagSeconds()).isLessThan(60.0);
        }

        assertThat(listFailingNodes(pair.south)).containsExactly(node.getName());
        assertThat(pair.north.awaitStatus(GROUP_NAME).lagSeconds()).isLessThan(10.0);
    }

    private void checkContent() {
        var export = new ExportName(GROUP_NAME, GroupOracle.DISK_NAMES.getFirst(), null, null);
        new ModelDisk(pair.north, export, expectedContent).checkAll();
    }

    private void assertPlacementIsStable() {
        Placement placement = getPlacement(pair.north);
        writeForSeconds(100);
        assertThat(getPlacement(pair.north)).isEqualTo(placement);
    }

    private void delaySyncsUnlessPaused(SimulatedNode node) {
        setSyncMillis(node, node.getProcess().store().isBackgroundPaused() ? 2 : 5_000);
        pair.scheduler.schedule(Duration.ofMillis(100), () -> delaySyncsUnlessPaused(node));
    }

    /** Returns the number of acknowledged writes. */
    private int writeForSeconds(int seconds) {
        long endMillis = pair.scheduler.getTimeMillis() + seconds * 1_000L;
        int writeCount = 0;
        for (; pair.scheduler.getTimeMillis() < endMillis; writeCount++) {
            int offset = pair.scheduler.getRandom().nextInt(16) * BLOCK_BYTES;
            byte[] data = new byte[BLOCK_BYTES];
            pair.scheduler.getRandom().nextBytes(data);
            pair.awaitWrite(pair.startWrite(pair.north, offset, data));
            System.arraycopy(data, 0, expectedContent, offset, BLOCK_BYTES);
            pair.scheduler.runFor(WRITE_INTERVAL);
        }
        return writeCount;
    }

    private SimulatedNode chooseNode(Site site, boolean isPrimary) {
        return isPrimary ? pair.findPrimary(site) : pair.listFollowers(site).getFirst();
    }

    /** The loop delays both the work and its callback. */
    private static void setSyncMillis(SimulatedNode node, int syncMillis) {
        node.getProcess().loop().setFixedBackgroundDelay(Duration.ofMillis(syncMillis / 2));
    }

    private static List<String> listFailingNodes(Site site) {
        return site.region().getCatalog().listFailingNodes();
    }

    private static Placement getPlacement(Site site) {
        return site.region().getCatalog().getPlacement(Names.deriveGroupId(GROUP_NAME));
    }
}
