package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Blocks;
import dev.custody.replication.ReplicationMessage.CopyChunk;
import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import dev.custody.simulation.InMemoryVolume;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** n1 has the only current copy. n2 and n3 have old ones, of which n2's is the older, and no space for an image beside them. */
class SecondCopySpaceTest extends GroupFixture {
    private int olderValueCount;
    private int newerValueCount;

    @BeforeEach
    void rollBackFollowers() {
        InMemoryVolume olderVolume = copyVolumeAfterWrites("n2");
        olderValueCount = countValues("n2");
        InMemoryVolume newerVolume = copyVolumeAfterWrites("n3");
        newerValueCount = countValues("n3");
        region.commitWrites(groupId, 200);
        runForSeconds(30);
        cutPower("n1", "n2", "n3");
        region.getNode("n2").replaceVolume(olderVolume);
        region.getNode("n3").replaceVolume(newerVolume);
        limitAvailableBytes("n2", 8 * Blocks.BLOCK_BYTES);
        limitAvailableBytes("n3", 8 * Blocks.BLOCK_BYTES);
    }

    @Test
    void discardsOnlyTheOlderCopyUntilTheGroupHasASecondOne() {
        region.getFabric()
                .setDropFilter(message -> message instanceof ReplicationBatch batch
                        && batch.messages().stream().anyMatch(CopyChunk.class::isInstance));
        startNodes("n1", "n2", "n3");
        runForSeconds(180);

        assertThat(countValues("n2")).isZero();
        assertThat(countValues("n3")).isEqualTo(newerValueCount);

        region.getFabric().setDropFilter(_ -> false);
        region.commitWrites(groupId, 1);
    }

    @Test
    void keepsTheNewerCopyIfDiscardingTheOlderWouldNotSuffice() {
        region.getNode("n2").getVolume().setCapacityBytes(0);
        startNodes("n1", "n2", "n3");
        runForSeconds(180);

        assertThat(countValues("n2")).isEqualTo(olderValueCount);
        assertThat(countValues("n3")).isEqualTo(newerValueCount);
        assertThat(region.getNode("n1").getManager().listWaitingCopies())
                .extracting(WaitingCopy::nodeName)
                .containsExactlyInAnyOrder("n2", "n3");
    }

    @Test
    void keepsTheOlderCopyWhileTheNewerIsDown() {
        startNodes("n1", "n2", "n3");
        runForSeconds(10);
        cutPower("n3");
        runForSeconds(180);

        assertThat(countValues("n2")).isEqualTo(olderValueCount);
    }

    @Test
    void keepsBothCopiesWhileASpareNodeIsRebuilt() {
        startNodes("n1", "n2", "n3");
        runForSeconds(15);
        region.getCatalog().setReplicas(groupId, List.of("n1", "n3", "n4"));

        region.commitWrites(groupId, 1);

        assertThat(listInSyncNames()).containsExactlyInAnyOrder("n1", "n4");
        assertThat(countValues("n2")).isEqualTo(olderValueCount);
        assertThat(countValues("n3")).isEqualTo(newerValueCount);
    }

    private InMemoryVolume copyVolumeAfterWrites(String nodeName) {
        region.commitWrites(groupId, 16);
        runForSeconds(30);
        return region.getNode(nodeName).getVolume().copy();
    }

    private void limitAvailableBytes(String nodeName, long availableBytes) {
        InMemoryVolume volume = region.getNode(nodeName).getVolume();
        long usableBytes = volume.getAllocatedBytes() + availableBytes;
        volume.setCapacityBytes(usableBytes + ReplicaRegion.OPTIONS.computeReservedBytes(usableBytes * 8 / 7));
    }

    private int countValues(String nodeName) {
        return region.getNode(nodeName).findStateMachine(groupId).getValueCount();
    }
}
