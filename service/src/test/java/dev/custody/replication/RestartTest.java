package dev.custody.replication;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.custody.replication.GroupRecovery.Plan;
import dev.custody.simulation.EqualChecksums;
import dev.custody.simulation.InMemoryVolume;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts of every member, after which no disk can be trusted by itself. */
class RestartTest extends GroupFixture {
    @Test
    void highestLogWinsOverTwoRolledBackDisks() {
        InMemoryVolume firstBackup = region.getNode("n1").getVolume().copy();
        InMemoryVolume secondBackup = region.getNode("n2").getVolume().copy();
        region.commitWrites(groupId, 5);
        cutPower("n3");
        region.getNode("n1").replaceVolume(firstBackup);
        region.getNode("n2").replaceVolume(secondBackup);

        startNodes("n1", "n2");
        assertGroupStalls();
        startNodes("n3");

        assertGroupConvergesWith(8);
        assertEquals("n3", getPlacement().primary().name());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 150, 300})
    void followersThatFailTogetherBothStayInSync(int intervalMillis) {
        region.commitWrites(groupId, 1);
        cutPower("n2");
        region.getScheduler().runFor(Duration.ofMillis(intervalMillis));
        cutPower("n3");

        runForSeconds(5);

        assertEquals(List.of("n1", "n2", "n3"), listInSyncNames());
    }

    @Test
    void wipedDiskDoesNotBlockTwoIntactOnes() {
        cutPower("n2", "n3");
        region.getNode("n1").replaceVolume(new InMemoryVolume());

        startNodes("n1", "n2", "n3");

        assertGroupConvergesWith(3);
    }

    @Test
    void winnerThatCannotReadItsUncommittedTailGivesWayToTwoIntactCopies() {
        cutPower("n2", "n3");
        region.submitWrite(groupId, 0);
        runForSeconds(10);
        cutPower("n1");
        InMemoryVolume volume = region.getNode("n1").getVolume();
        for (String fileName : volume.listFiles()) {
            if (fileName.endsWith(".archive") || fileName.endsWith(".log")) {
                flipLastValue(volume, fileName);
            }
        }

        startNodes("n1", "n2", "n3");

        assertGroupConvergesWith(3);
        assertEquals("n2", getPlacement().primary().name());
    }

    @ParameterizedTest
    @CsvSource({"n1, n2, n3", "n1, n3, n2", "n2, n1, n3", "n2, n3, n1", "n3, n1, n2", "n3, n2, n1"})
    void resumesWithoutLostMemberDespiteOneRolledBackDisk(String lostNode, String rolledBackNode, String intactNode) {
        InMemoryVolume backup = region.getNode(rolledBackNode).getVolume().copy();
        region.commitWrites(groupId, 5);
        cutPower("n1", "n2", "n3");
        region.getNode(rolledBackNode).replaceVolume(backup);

        startNodes(rolledBackNode, intactNode);
        assertGroupStalls();
        assertFalse(recoverGroup(Set.of(lostNode), false).risksDataLoss());
        runForSeconds(3);

        assertEquals(List.of(region.getNode(intactNode)), region.listPrimaries(groupId));
        region.commitWrites(groupId, 1);
        startNodes(lostNode);
        assertGroupConvergesWith(9);
    }

    @Test
    void wipedDiskDoesNotCountAsSecondCopyBesideRolledBackDisk() {
        InMemoryVolume backup = region.getNode("n1").getVolume().copy();
        region.commitWrites(groupId, 5);
        cutPower("n3");
        region.getNode("n1").replaceVolume(backup);
        region.getNode("n2").replaceVolume(new InMemoryVolume());

        startNodes("n1", "n2");
        assertGroupStalls();
        startNodes("n3");

        assertGroupConvergesWith(8);
    }

    @Test
    void replicaOutsideInSyncSetDoesNotCountAsSecondCopy() {
        cutPower("n3");
        region.commitWrites(groupId, 5);
        cutPower("n1", "n2");

        startNodes("n2", "n3");
        assertGroupStalls();
        startNodes("n1");

        assertGroupConvergesWith(8);
    }

    @Test
    void resumesWhenWinnerFailsAfterItsReport() {
        cutPower("n1", "n2", "n3");
        startNodes("n1", "n2");
        assertGroupStalls();
        cutPower("n1");

        startNodes("n3");
        assertGroupStalls();
        recoverGroup(Set.of("n1"), false);
        region.commitWrites(groupId, 1);

        assertEquals(List.of("n2", "n3"), listInSyncNames());
    }

    @Test
    void newGroupStartsWhenWinnerFailsAfterItsReport() {
        cutPower("n5");
        UUID newGroupId = region.createGroup(List.of("n4", "n1", "n5"));
        runForSeconds(1);
        cutPower("n4");

        startNodes("n5");

        region.commitWrites(newGroupId, 1);
        assertEquals(List.of(region.getNode("n1")), region.listPrimaries(newGroupId));
    }

    @Test
    void restartedFollowersDeposeIsolatedPrimary() {
        region.isolateNode("n1");
        region.getCatalog().setConnected("n1", false);
        cutPower("n2", "n3");
        startNodes("n2", "n3");
        recoverWithoutIsolatedPrimary();

        region.waitUntil("n2 serves", () -> region.getNode("n2").isPrimaryOf(groupId));
        region.commitWrites(groupId, 2);
        region.getNode("n1").findStateMachine(groupId).readUnderLease();
        region.getFabric().healPartitions();
        region.getCatalog().setConnected("n1", true);
        // The deposed primary has logged a write that it could not commit, and cannot know that nobody else did.
        region.waitUntil(
                "n1 keeps its copy", () -> getPlacement().recovery().keptTerms().containsKey("n1"));
        recoverGroup(Set.of("n1"), true);

        assertGroupConvergesWith(5);
    }

    @Test
    void winnerIgnoresSuspectedPrimaryWhileItsProposalIsPending() {
        region.isolateNode("n1");
        region.getCatalog().setConnected("n1", false);
        cutPower("n2", "n3");
        startNodes("n2", "n3");
        region.getFabric().setDropFilter(message -> message instanceof ReplicationMessage.ReplicationBatch);
        recoverWithoutIsolatedPrimary();
        runForSeconds(1);
        region.getCatalog().setConnected("n2", false);
        region.getCatalog().setConnected("n3", false);
        region.getFabric().setDropFilter(_ -> false);
        runForSeconds(3);
        long nextIndex = history.getCommitIndex() + 1;

        region.getFabric().healPartitions();
        region.submitWrite(groupId, 0);
        runForSeconds(3);

        assertFalse(region.getNode("n2").holdsDurably(groupId, nextIndex));
        assertTrue(region.getNode("n3").holdsDurably(groupId, nextIndex));
    }

    @Test
    void emptyReplicasWaitForOnlyCopyAfterAcceptedLoss() {
        cutPower("n1", "n2", "n3");
        region.getCatalog().setReplicas(groupId, List.of("n3", "n4", "n5"));
        assertInstanceOf(Plan.Refused.class, region.planRecovery(groupId, Set.of("n1", "n2"), true));
        startNodes("n3");
        recoverGroup(Set.of("n1", "n2"), true);
        cutPower("n3");

        assertGroupStalls();
        startNodes("n3");

        assertGroupConvergesWith(3);
    }

    @Test
    void operatorDropsADeadMemberFromTheWait() {
        cutPower("n1", "n2", "n3");
        startNodes("n2", "n3");
        assertGroupStalls();

        assertFalse(recoverGroup(Set.of("n1"), false).risksDataLoss());
        assertEquals(List.of("n2", "n3"), listInSyncNames());
        region.commitWrites(groupId, 1);
        startNodes("n1");

        assertGroupConvergesWith(4);
    }

    @Test
    void singleCopyNeedsAcceptedDataLoss() {
        cutPower("n3");
        region.getNode("n1").replaceVolume(new InMemoryVolume());
        region.getNode("n2").replaceVolume(new InMemoryVolume());
        startNodes("n1", "n2", "n3");
        assertGroupStalls();

        var refusal = assertInstanceOf(Plan.Refused.class, region.planRecovery(groupId, Set.of("n1", "n2"), false));
        assertTrue(refusal.message().contains("n3 holds the only in-sync copy"), refusal.message());
        assertTrue(refusal.message().contains("--accept-data-loss"), refusal.message());
        assertTrue(recoverGroup(Set.of("n1", "n2"), true).risksDataLoss());

        assertGroupConvergesWith(3);
    }

    @Test
    void membersThatReturnAfterAnAcceptedLossAreRebuilt() {
        cutPower("n3");
        region.commitWrites(groupId, 5);
        runForSeconds(5);
        cutPower("n1", "n2");
        startNodes("n3");
        assertGroupStalls();

        assertTrue(recoverGroup(Set.of("n1", "n2"), true).message().contains("no in-sync copy"));
        history.discardFrom(3);
        runForSeconds(3);
        startNodes("n1", "n2");

        assertGroupConvergesWith(3);
        region.commitWrites(groupId, 10);
        assertGroupConvergesWith(13);
    }

    @Test
    void refusesRecoveryThatChangesNothingOrLeavesNoReplica() {
        assertInstanceOf(Plan.Refused.class, region.planRecovery(groupId, Set.of("n5"), true));
        assertInstanceOf(Plan.Refused.class, region.planRecovery(groupId, Set.of("n1", "n2", "n3"), true));
    }

    /** The isolated node cannot survey the others, so it is paused meanwhile. */
    private void recoverWithoutIsolatedPrimary() {
        region.getNode("n1").getLoop().pause();
        recoverGroup(Set.of("n1"), false);
        region.getNode("n1").getLoop().resume();
    }

    /** Damages each block in the file that is stamped with the value 4. */
    private static void flipLastValue(InMemoryVolume volume, String fileName) {
        byte[] content = new byte[(int) volume.getFileSize(fileName)];
        volume.read(fileName, 0, ByteBuffer.wrap(content));
        byte[] block = EqualChecksums.embedChecksums(
                ByteBuffer.allocate(BLOCK_BYTES).putLong(4).array(), 0);
        for (int position = 0; position + BLOCK_BYTES <= content.length; position++) {
            if (Arrays.equals(content, position, position + BLOCK_BYTES, block, 0, BLOCK_BYTES)) {
                volume.flipBit(fileName, position);
            }
        }
    }

    private void assertGroupStalls() {
        assertGroupStallsForSeconds(300);
    }
}
