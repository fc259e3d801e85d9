package dev.custody.replication;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.custody.replication.GroupRecovery.Plan;
import dev.custody.simulation.InMemoryVolume;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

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

    @Test
    void operatorDropsADeadMemberFromTheWait() {
        cutPower("n1", "n2", "n3");
        startNodes("n2", "n3");
        assertGroupStalls();

        assertFalse(recoverGroup(Set.of("n1"), false).risksDataLoss());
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

        var refusal = assertInstanceOf(
                Plan.Refused.class, GroupRecovery.planRecovery(getPlacement(), Set.of("n1", "n2"), false));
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
        assertInstanceOf(Plan.Refused.class, GroupRecovery.planRecovery(getPlacement(), Set.of("n5"), true));
        assertInstanceOf(
                Plan.Refused.class, GroupRecovery.planRecovery(getPlacement(), Set.of("n1", "n2", "n3"), true));
    }

    private Plan.Accepted recoverGroup(Set<String> lostNodes, boolean acceptDataLoss) {
        var plan = assertInstanceOf(
                Plan.Accepted.class, GroupRecovery.planRecovery(getPlacement(), lostNodes, acceptDataLoss));
        assertTrue(region.getCatalog().compareAndSet(plan.proposal()));
        return plan;
    }

    /** Damages each block in the file that is stamped with the value 4. */
    private static void flipLastValue(InMemoryVolume volume, String fileName) {
        byte[] content = new byte[(int) volume.getFileSize(fileName)];
        volume.read(fileName, 0, ByteBuffer.wrap(content));
        byte[] block = ByteBuffer.allocate(BLOCK_BYTES).putLong(4).array();
        for (int position = 0; position + BLOCK_BYTES <= content.length; position++) {
            if (Arrays.equals(content, position, position + BLOCK_BYTES, block, 0, BLOCK_BYTES)) {
                volume.flipBit(fileName, position);
            }
        }
    }

    private void assertGroupStalls() {
        int version = getPlacement().version();
        runForSeconds(30);
        assertEquals(version, getPlacement().version());
        assertEquals(List.of(), region.listPrimaries(groupId));
    }

    private void assertGroupConvergesWith(int valueCount) {
        region.waitForConvergence();
        assertEquals(valueCount, history.listValues().size());
    }
}
