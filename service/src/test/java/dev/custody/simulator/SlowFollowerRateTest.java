package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.delta.TransferOptions;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.mirror.MirrorMessage.ChunkAcknowledgement;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.JobAction;
import dev.custody.model.Protection;
import dev.custody.simulation.NetworkFabric;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A resync of several windows to a standby of which one follower receives at 16 Mb/s. */
final class SlowFollowerRateTest {
    private static final int DELTA_BYTES = 128 << 20;
    private static final int WRITE_BYTES = 4 << 20;
    private static final long SLOW_BYTES_PER_SECOND = 2_000_000;

    private final Map<Long, Long> sendMillisByEndAddress = new HashMap<>();
    private long maxCommitLatencyMillis;

    @Test
    void resyncsAtTheRateOfTheSlowFollower() {
        PairFixture pair = createSplitPair();
        String slowNode = pair.listFollowers(pair.north).getFirst().getName();
        var queue = new NetworkFabric.InboundQueue(SLOW_BYTES_PER_SECOND, false);
        pair.link.setInboundQueue(slowNode, queue);
        pair.north.region().getNetwork().setInboundQueue(slowNode, queue);
        long minDurationMillis = 1000L * DELTA_BYTES / SLOW_BYTES_PER_SECOND;

        pair.link.setDropFilter(message -> recordCommitLatency(message, pair.scheduler.getTimeMillis()));

        pair.runJob(pair.north, JobAction.RESYNC);
        pair.scheduler.runFor(Duration.ofMillis(minDurationMillis * 6 / 5));

        assertThat(pair.south.awaitStatus(GROUP_NAME).protection()).isEqualTo(Protection.PROTECTED);
        assertThat(pair.north.region().isFullyReplicated()).isTrue();
        assertThat(maxCommitLatencyMillis).isBetween(1_000L, 8_000L);
    }

    /** Returns false, so that no message is dropped. */
    private boolean recordCommitLatency(Object message, long nowMillis) {
        if (message instanceof DeltaChunk chunk) {
            sendMillisByEndAddress.putIfAbsent(chunk.endAddress(), nowMillis);
        } else if (message instanceof ChunkAcknowledgement acknowledgement) {
            long sendMillis = sendMillisByEndAddress.getOrDefault(acknowledgement.stagedAddress(), nowMillis);
            maxCommitLatencyMillis = Math.max(maxCommitLatencyMillis, nowMillis - sendMillis);
        }
        return false;
    }

    private static PairFixture createSplitPair() {
        var pair = new PairFixture(1, DELTA_BYTES, false);
        pair.restartRegion(pair.north, node -> node.setTransferOptions(TransferOptions.DEFAULT));
        pair.restartRegion(pair.south, node -> node.setTransferOptions(TransferOptions.DEFAULT));
        pair.cutLink();
        pair.south.forceTakeover(GROUP_NAME);
        for (int offset = 0; offset < DELTA_BYTES; offset += WRITE_BYTES) {
            byte[] data = new byte[WRITE_BYTES];
            pair.scheduler.getRandom().nextBytes(data);
            pair.awaitWrite(pair.startWrite(pair.south, offset, data));
        }
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, Status::splitBrainRisk);
        return pair;
    }
}
