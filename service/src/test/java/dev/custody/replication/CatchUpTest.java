package dev.custody.replication;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.simulation.NetworkFabric;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatchUpTest extends GroupFixture {
    private static final int ENTRY_BYTES = 256 << 10;
    private static final int WRITES_PER_SECOND = 6;

    private final Map<Long, Long> sessionStartMillis = new HashMap<>();

    @Test
    void admitsJoinerWhosePathIsSlowerThanTheWriter() {
        region.getNode("n3").replaceVolume(new InMemoryVolume());
        startNodes("n3");
        region.getFabric()
                .setInboundQueue("n3", new NetworkFabric.InboundQueue(ENTRY_BYTES * WRITES_PER_SECOND / 2, false));
        // Each copy takes so long that the entries after it exceed the send window.
        region.getFabric()
                .setDropFilter(message -> message instanceof ReplicationMessage.ReplicationBatch batch
                        && batch.messages().stream().anyMatch(this::isChunkOfNewCopy));
        for (int count = 0; count < 200 * WRITES_PER_SECOND && !region.isFullyReplicated(groupId); count++) {
            int acknowledgedCount = history.getAcknowledgedCount();
            region.submitWrite(groupId, ENTRY_BYTES - BLOCK_BYTES);
            region.getScheduler().runFor(Duration.ofMillis(1000 / WRITES_PER_SECOND));
            region.waitUntil("the write commits", () -> history.getAcknowledgedCount() > acknowledgedCount);
        }

        assertThat(region.isFullyReplicated(groupId)).isTrue();
        region.waitForConvergence();
    }

    @Test
    void limitsCommitsOnlyWhileJoinerAdvancesWithoutGaining() {
        var pacer = new CatchUpPacer((previousIndex, lastIndex) -> lastIndex - previousIndex, () -> 2000);
        for (int tick = 0; tick <= 40; tick++) {
            pacer.recordProgress(tick, 1 + 3L * tick, 1000 + 2L * tick);
        }
        assertThat(pacer.computeMaxCommitIndex()).isEqualTo(Long.MAX_VALUE);

        for (int tick = 41; tick <= 80; tick++) {
            pacer.recordProgress(tick, 81 + tick, 1000 + 2L * tick);
        }
        pacer.recordProgress(81, 171, 1160);
        assertThat(pacer.computeMaxCommitIndex()).isEqualTo(1165);

        pacer.recordProgress(93, 171, 1165);
        assertThat(pacer.computeMaxCommitIndex()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void doesNotLimitSmallWritesWhileJoinerGainsInBytes() {
        // The entries up to index 1,000 have 256 times the size of the later ones.
        var pacer = new CatchUpPacer(
                (previousIndex, lastIndex) -> (lastIndex - previousIndex) * (lastIndex <= 1000 ? 256 : 1), () -> 2000);
        for (int tick = 0; tick <= 80; tick++) {
            pacer.recordProgress(tick, 1 + 2L * tick, 1000 + 10L * tick);
        }

        assertThat(pacer.computeMaxCommitIndex()).isEqualTo(Long.MAX_VALUE);
    }

    private boolean isChunkOfNewCopy(ReplicationMessage message) {
        long nowMillis = region.getScheduler().getTimeMillis();
        return message instanceof ReplicationMessage.CopyChunk chunk
                && nowMillis - sessionStartMillis.computeIfAbsent(chunk.sessionId(), _ -> nowMillis) < 20_000;
    }
}
