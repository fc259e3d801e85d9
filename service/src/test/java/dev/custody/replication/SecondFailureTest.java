package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** n3 has lost its disk. Its copy's chunks are dropped, so the rebuild lasts as long as that of a large group. */
class SecondFailureTest extends GroupFixture {
    @BeforeEach
    void startRebuild() {
        region.getFabric()
                .setDropFilter(message -> message instanceof ReplicationMessage.ReplicationBatch batch
                        && batch.messages().stream().anyMatch(ReplicationMessage.CopyChunk.class::isInstance));
        region.getNode("n3").replaceVolume(new InMemoryVolume());
        startNodes("n3");
        runForSeconds(15);
        assertThat(listInSyncNames()).containsExactlyInAnyOrder("n1", "n2");
    }

    @Test
    void acknowledgesWriteDuringRebuild() {
        checkWriteIsAcknowledged();
    }

    @Test
    @ExpectedToFail(
            value = "a joiner counts as a second copy only once its image is complete",
            withExceptions = AssertionError.class)
    void acknowledgesWriteAfterSecondFailureDuringRebuild() {
        cutPower("n2");

        checkWriteIsAcknowledged();
    }

    private void checkWriteIsAcknowledged() {
        int acknowledgedCount = history.getAcknowledgedCount();
        region.submitWrite(groupId, 0);
        runForSeconds(15);
        assertThat(history.getAcknowledgedCount()).isGreaterThan(acknowledgedCount);
    }
}
