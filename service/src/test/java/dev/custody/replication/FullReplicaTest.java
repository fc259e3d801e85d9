package dev.custody.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.custody.model.Blocks;
import dev.custody.replication.ReplicationMessage.CopyChunk;
import dev.custody.simulation.InMemoryVolume;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FullReplicaTest extends GroupFixture {
    private static final long LARGE_CAPACITY_BYTES = 1L << 30;

    @Test
    void refusesDataWhileAFullFollowerIsInSync() {
        setCapacityBytes("n3", 0);
        assertFalse(requestSpace(1));

        setCapacityBytes("n3", LARGE_CAPACITY_BYTES);
        assertTrue(requestSpace(1));
        assertEquals(List.of("n1", "n2", "n3"), listInSyncNames());
    }

    @Test
    void keepsFullMemberWhileTheGroupNeedsNoSpace() {
        setCapacityBytes("n3", 0);
        runForSeconds(60);

        assertEquals(List.of("n1", "n2", "n3"), listInSyncNames());
    }

    @ParameterizedTest
    @CsvSource({"n1, 0", "n3, 0", "n1, 1000000", "n3, 1000000"})
    void continuesWithoutFullMemberUntilItHasSpace(String nodeName, long capacityBytes) {
        setCapacityBytes(nodeName, capacityBytes);
        waitForSpace();
        int placementVersion = getPlacement().version();
        region.commitWrites(groupId, 5);
        runForSeconds(90);

        assertFalse(listInSyncNames().contains(nodeName));
        assertEquals(placementVersion, getPlacement().version());
        assertEquals(3, countValues(nodeName));

        setCapacityBytes(nodeName, LARGE_CAPACITY_BYTES);
        region.waitForConvergence();
    }

    @ParameterizedTest
    @CsvSource({"n1, n2", "n2, n3"})
    void changesNothingWhileTwoMembersAreFull(String firstName, String secondName) {
        int placementVersion = getPlacement().version();
        setCapacityBytes(firstName, 0);
        setCapacityBytes(secondName, 0);

        for (int second = 0; second < 60; second++) {
            assertFalse(requestSpace(1));
            runForSeconds(1);
        }

        assertEquals(placementVersion, getPlacement().version());
        assertEquals(0, region.getNode("n1").findStateMachine(groupId).getLog().getAvailableBytes());
    }

    @Test
    void deletesFullReplicaOnceItIsRebuiltElsewhere() {
        removeFullFollower();

        region.getCatalog().setReplicas(groupId, List.of("n1", "n2", "n4"));

        region.waitForConvergence();
        region.waitUntil("n3 deletes its copy", () -> !region.getNode("n3").storesGroup(groupId));
    }

    @Test
    void discardsOutdatedCopyToMakeRoomForItsRebuild() {
        removeFullFollower();

        leaveRoomForOneCopy("n3", FollowerSet.JOIN_MARGIN_BYTES);

        region.waitUntil("n3 discards its copy", () -> countValues("n3") == 0);
        region.waitForConvergence();
    }

    @Test
    void keepsOutdatedCopyUnlessAFullImageWouldFitWithoutIt() {
        region.commitWrites(groupId, 16);
        runForSeconds(30);
        cutPower("n3");
        region.commitWrites(groupId, 1);
        // The primary learns that n3 lacks one block, which does not arrive before the volume fills.
        region.getFabric()
                .setDropFilter(message -> message instanceof ReplicationMessage.ReplicationBatch batch
                        && batch.messages().stream()
                                .anyMatch(part -> part instanceof ReplicationMessage.AppendEntries append
                                        && !append.entries().isEmpty()));
        startNodes("n3");
        runForSeconds(5);
        int valueCount = countValues("n3");

        leaveRoomForOneCopy("n3", FollowerSet.JOIN_MARGIN_BYTES - 16 * Blocks.BLOCK_BYTES);
        runForSeconds(120);

        assertEquals(valueCount, countValues("n3"));
    }

    @Test
    void keepsOutdatedCopyWhileOnlyOneMemberRuns() {
        removeFullFollower();
        int valueCount = countValues("n3");
        cutPower("n2");
        runForSeconds(3);

        leaveRoomForOneCopy("n3", 0);
        runForSeconds(120);

        assertEquals(valueCount, countValues("n3"));
    }

    @Test
    void catchUpWaitsForSpaceWithoutStoppingWrites() {
        cutPower("n3");
        region.commitWrites(groupId, 5);
        region.getNode("n3").getVolume().setCapacityBytes(0);
        startNodes("n3");
        runForSeconds(20);

        assertEquals(List.of("n1", "n2"), listInSyncNames());
        assertTrue(region.getNode("n1").findStateMachine(groupId).getLog().getAvailableBytes() > 0);

        region.getNode("n3").getVolume().setCapacityBytes(LARGE_CAPACITY_BYTES);
        region.waitForConvergence();
    }

    @Test
    void rebuildWaitsUntilTheCopyFits() {
        runForSeconds(30);
        var recorder = new MessageRecorder(region.getFabric());
        region.getNode("n3").replaceVolume(new InMemoryVolume());
        region.getNode("n3").getVolume().setCapacityBytes(16 << 10);
        startNodes("n3");
        runForSeconds(20);

        assertEquals(List.of(), recorder.listMessages(CopyChunk.class));

        region.getNode("n3").getVolume().setCapacityBytes(LARGE_CAPACITY_BYTES);
        region.waitForConvergence();
    }

    @Test
    void reportsCopyWhileItWaitsForSpace() {
        runForSeconds(30);
        region.getNode("n3").replaceVolume(new InMemoryVolume());
        region.getNode("n3").getVolume().setCapacityBytes(16 << 10);
        startNodes("n3");
        runForSeconds(5);
        assertEquals(List.of(), listWaitingNodes());

        runForSeconds(15);
        assertEquals(List.of("n3"), listWaitingNodes());

        region.getNode("n3").getVolume().setCapacityBytes(LARGE_CAPACITY_BYTES);
        runForSeconds(3);
        assertEquals(List.of(), listWaitingNodes());
    }

    @Test
    void reportsOutdatedCopyOnlyWhileTwoMembersRun() {
        removeFullFollower();
        leaveRoomForOneCopy("n3", 0);
        assertEquals(List.of("n3"), listWaitingNodes());

        cutPower("n2");
        runForSeconds(30);

        assertEquals(List.of(), listWaitingNodes());
    }

    private List<String> listWaitingNodes() {
        return region.getNode("n1").getManager().listWaitingCopies().stream()
                .map(WaitingCopy::nodeName)
                .toList();
    }

    /** Leaves n3 with a copy of every block, and further behind than the retained log reaches. */
    private void removeFullFollower() {
        region.commitWrites(groupId, 16);
        runForSeconds(30);
        setCapacityBytes("n3", 0);
        waitForSpace();
        region.commitWrites(groupId, 200);
        runForSeconds(30);
    }

    /** Beyond {@code marginBytes}, half of a copy's 16 blocks fit beside the present one. */
    private void leaveRoomForOneCopy(String nodeName, long marginBytes) {
        long usableBytes =
                region.getNode(nodeName).getVolume().getAllocatedBytes() + marginBytes + 8 * Blocks.BLOCK_BYTES;
        setCapacityBytes(nodeName, usableBytes + ReplicaRegion.OPTIONS.computeReservedBytes(usableBytes * 8 / 7));
    }

    private void setCapacityBytes(String nodeName, long capacityBytes) {
        region.getNode(nodeName).getVolume().setCapacityBytes(capacityBytes);
        runForSeconds(1);
    }

    private void waitForSpace() {
        region.waitUntil("1 MiB fits", () -> requestSpace(1 << 20));
    }

    private boolean requestSpace(long byteCount) {
        return region.listPrimaries(groupId).stream()
                .anyMatch(node -> node.findStateMachine(groupId).getLog().requestSpace(byteCount));
    }

    private int countValues(String nodeName) {
        return region.getNode(nodeName).findStateMachine(groupId).getValueCount();
    }
}
