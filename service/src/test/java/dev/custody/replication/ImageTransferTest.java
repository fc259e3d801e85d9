package dev.custody.replication;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.replication.ReplicationMessage.CopyChunk;
import dev.custody.replication.ReplicationMessage.CopyProgress;
import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import dev.custody.simulation.InMemoryVolume;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** n3 is wiped, and rebuilt from images of 16 blocks. */
class ImageTransferTest extends GroupFixture {
    @Test
    void sendsEachChunkOnceToSlowReceiver() {
        wipeFollower(List.of(groupId));
        region.getNode("n3").getLoop().setMaxBackgroundDelay(Duration.ofSeconds(10));
        var recorder = new MessageRecorder(region.getFabric());

        runForSeconds(120);

        assertThat(recorder.listMessages(CopyChunk.class))
                .extracting(
                        message -> List.of(message.sessionId(), message.chunk().sequenceNumber()))
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }

    @Test
    void resendsLostChunkInTheSameSession() {
        wipeFollower(List.of(groupId));
        var hasLostChunk = new AtomicBoolean();
        region.getFabric()
                .setDropFilter(message -> message instanceof ReplicationBatch batch
                        && batch.messages().stream().anyMatch(CopyChunk.class::isInstance)
                        && !hasLostChunk.getAndSet(true));

        // An abandoned session would take 20 s.
        runForSeconds(15);

        assertThat(hasLostChunk).isTrue();
        assertThat(region.isFullyReplicated(groupId)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"24, 1", "40, 2"})
    void acceptsOnlyTheImagesThatFitTogether(int availableBlockCount, int expectedImageCount) {
        wipeFollower(List.of(groupId, region.createGroup(List.of("n1", "n2", "n3"))));
        // The margin that a joiner needs is half of the other members' space.
        setAvailableBlocks("n1", 4);
        setAvailableBlocks("n2", 4);
        setAvailableBlocks("n3", availableBlockCount);
        var acceptedGroupIds = new HashSet<UUID>();
        region.getFabric().setDropFilter(message -> {
            if (message instanceof ReplicationBatch batch) {
                batch.messages().stream()
                        .filter(CopyProgress.class::isInstance)
                        .forEach(progress -> acceptedGroupIds.add(progress.groupId()));
                return batch.messages().stream().anyMatch(CopyChunk.class::isInstance);
            }
            return false;
        });

        runForSeconds(15);
        assertThat(acceptedGroupIds).hasSize(expectedImageCount);

        region.getFabric().setDropFilter(_ -> false);
        List.of("n1", "n2").forEach(name -> region.getNode(name).getVolume().setMaxFreeBytes(Long.MAX_VALUE));
        setAvailableBlocks("n3", 1 << 20);
        region.waitForConvergence();
    }

    private void wipeFollower(List<UUID> groupIds) {
        groupIds.forEach(id -> region.commitWrites(id, 100));
        runForSeconds(30);
        region.getNode("n3").replaceVolume(new InMemoryVolume());
        startNodes("n3");
    }

    private void setAvailableBlocks(String nodeName, long blockCount) {
        InMemoryVolume volume = region.getNode(nodeName).getVolume();
        volume.setMaxFreeBytes(
                ReplicaRegion.OPTIONS.computeReservedBytes(volume.getCapacityBytes()) + blockCount * BLOCK_BYTES);
    }
}
