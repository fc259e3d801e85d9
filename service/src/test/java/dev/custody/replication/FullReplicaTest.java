package dev.custody.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.custody.replication.ReplicationMessage.CopyChunk;
import dev.custody.simulation.InMemoryVolume;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullReplicaTest extends GroupFixture {
    private static final long LARGE_CAPACITY_BYTES = 1L << 30;

    @Test
    void primaryHasNoSpaceWhileOneFollowerHasNone() {
        ReplicatedLog log = region.getNode("n1").findStateMachine(groupId).getLog();

        region.getNode("n3").getVolume().setCapacityBytes(0);
        runForSeconds(1);
        assertEquals(0, log.getAvailableBytes());

        region.getNode("n3").getVolume().setCapacityBytes(LARGE_CAPACITY_BYTES);
        runForSeconds(1);
        assertTrue(log.getAvailableBytes() > 0);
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
}
