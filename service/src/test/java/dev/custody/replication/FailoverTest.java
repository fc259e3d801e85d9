package dev.custody.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest extends GroupFixture {
    @Test
    void nextReplicaServesWithinThreeSecondsOfAKill() {
        region.getNode("n1").kill();
        region.getScheduler().runFor(Duration.ofMillis(2500));

        assertTrue(region.getNode("n2").isPrimaryOf(groupId));
        assertEquals(List.of("n2", "n3"), listInSyncNames());
        region.commitWrites(groupId, 1);
    }

    @Test
    void resumedPrimaryServesNoStaleReadAndRejoins() {
        ReplicaNode paused = region.getNode("n1");
        CheckedStateMachine stalePrimary = paused.findStateMachine(groupId);
        paused.getLoop().pause();
        runForSeconds(3);
        region.commitWrites(groupId, 2);

        stalePrimary.readUnderLease();
        stalePrimary.writeValue(1000, 0);
        paused.getLoop().resume();
        region.waitForConvergence();

        assertEquals(0, history.getReadCount());
        assertFalse(history.listValues().contains(1000L));
    }

    @Test
    void pauseOfTheWholeRegionChangesNothing() {
        region.listNodes().forEach(node -> node.getLoop().pause());
        runForSeconds(30);
        region.getNode("n2").getLoop().resume();
        runForSeconds(1);
        region.listNodes().forEach(node -> node.getLoop().resume());
        runForSeconds(5);

        assertEquals(1, getPlacement().version());
    }

    @Test
    void isolatedFollowerIsRemovedAndDoesNotTakeOver() {
        long term = getPlacement().term();
        region.isolateNode("n2");
        region.commitWrites(groupId, 1);
        runForSeconds(10);

        assertEquals(term, getPlacement().term());
        assertEquals(List.of("n1", "n3"), listInSyncNames());
    }

    /** A queue builds up in front of n2, and the last replies that pass it arrive {@code gapMillis} apart. */
    @ParameterizedTest
    @ValueSource(ints = {750, 1000, 1250, 1500})
    void followerBehindAQueueDoesNotTakeThePrimaryForCrashed(int gapMillis) {
        long failoverTerm = getPlacement().failoverTerm();
        region.getFabric().blockRoute("n1", "n2");
        region.getScheduler().runFor(Duration.ofMillis(gapMillis));
        region.getFabric().blockRoute("n3", "n2");
        runForSeconds(4);
        region.getFabric().healPartitions();
        region.waitForConvergence();

        assertEquals(failoverTerm, getPlacement().failoverTerm());
    }

    @Test
    void writesWaitInsteadOfCommittingOnOneCopy() {
        cutPower("n2", "n3");
        region.submitWrite(groupId, 0);
        runForSeconds(20);

        assertEquals(3, history.getAcknowledgedCount());
        assertTrue(listInSyncNames().size() >= 2);
        startNodes("n3");
        region.waitUntil("the write commits", () -> history.getAcknowledgedCount() == 4);
    }

    @Test
    void writesWaitForAFailedMemberUntilItsRemovalIsStored() {
        region.getCatalog().setConnected("n1", false);
        cutPower("n3");
        region.submitWrite(groupId, 0);
        runForSeconds(10);
        assertEquals(3, history.getAcknowledgedCount());

        region.getCatalog().setConnected("n1", true);
        region.waitUntil("the write commits", () -> history.getAcknowledgedCount() == 4);
    }

    @Test
    void surveyFromANodeWithAHungDiskLacksOnlyItsOwnReport() {
        region.getNode("n1").getLoop().setMaxBackgroundDelay(Duration.ofDays(1000));
        region.submitWrite(groupId, 0);
        region.waitUntil("n2 serves", () -> region.getNode("n2").isPrimaryOf(groupId));

        assertEquals(
                Set.of("n2", "n3"),
                region.surveyCopies(getPlacement(), List.of("n1", "n2", "n3")).keySet());
    }

    @Test
    void primaryWithAHungDiskIsReplaced() {
        region.getNode("n1").getLoop().setMaxBackgroundDelay(Duration.ofDays(1000));
        region.submitWrite(groupId, 0);

        region.waitUntil("n2 serves", () -> region.getNode("n2").isPrimaryOf(groupId));
        assertEquals(List.of("n2", "n3"), listInSyncNames());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorWaitsOutTheLeaseOfAPrimaryThatMissedTheFailover(boolean grantorsRestart) {
        region.hideTermsFrom(region.getNode("n1"));
        region.forceFailover(groupId, getPlacement().inSync().subList(1, 3));
        if (grantorsRestart) {
            cutPower("n2", "n3");
            startNodes("n2", "n3");
        }

        region.waitUntil("n2 has committed writes", () -> {
            region.submitWrite(groupId, 0);
            region.getNode("n1").findStateMachine(groupId).readUnderLease();
            return history.getAcknowledgedCount() > 100;
        });

        assertTrue(history.getReadCount() > 0);
    }

    @Test
    void roleReturnsToThePreferredReplica() {
        cutPower("n1");
        region.commitWrites(groupId, 1);
        startNodes("n1");
        region.waitForConvergence();
        assertEquals("n2", getPlacement().primary().name());

        region.waitUntil("n1 serves", () -> region.getNode("n1").isPrimaryOf(groupId));
        region.commitWrites(groupId, 1);
    }
}
