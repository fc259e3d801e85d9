package dev.custody.group.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.link.LinkCoordinator;
import dev.custody.mirror.link.Precedence;
import dev.custody.model.NodeId;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SendWindowTest {
    private static final int MIB = 1 << 20;
    private static final NodeId SENDER = new NodeId("north-1", 1);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private long sentChunkCount;

    @Test
    void growsByItsReceiptsOnNewConnection() {
        SendWindow window = createWindow(16 * MIB);
        assertThat(fillWindow(window)).isEqualTo(1);

        window.recordReceipt(1, 0);

        assertThat(window.getAvailableBytes()).isEqualTo(2 * MIB);
    }

    @Test
    void keepsItsRateUntilAChunkIsLate() {
        SendWindow window = createWindow(PeerPath.MAX_UNACKNOWLEDGED_BYTES);
        assertThat(fillWindow(window)).isEqualTo(4);

        window.recordReceipt(1, 0);
        window.recordReceipt(2, 0);
        assertThat(window.getAvailableBytes()).isGreaterThan(2 * MIB);

        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(window.getRate().bytesPerSecond()).isEqualTo(8 * MIB);

        window.recordReceipt(3, 0);
        assertThat(window.getRate().bytesPerSecond()).isEqualTo(3 * MIB);
    }

    @Test
    void startsAtThePreviousRateOnTheSamePathOnly() {
        SendWindow window = createWindow(PeerPath.MAX_UNACKNOWLEDGED_BYTES);
        PeerPath otherPath = createWindow(MIB).getRate().path();

        window.inheritRate(new SendWindow.Rate(otherPath, 8 * MIB));
        assertThat(window.getAvailableBytes()).isEqualTo(4 * MIB);

        window.inheritRate(new SendWindow.Rate(window.getRate().path(), 8 * MIB));
        assertThat(window.getAvailableBytes()).isEqualTo(8 * MIB);
    }

    private SendWindow createWindow(long bytesPerStripe) {
        Network link = new NetworkFabric(scheduler).attachNode(SENDER, loop, List.of("south-1"));
        Network region = new NetworkFabric(scheduler).attachNode(SENDER, loop, List.of(SENDER.name()));
        return new SendWindow(
                loop,
                new LinkCoordinator(loop, () -> 1_250_000_000).attachShard(0, loop, region),
                new PeerPath(link, "south-1", bytesPerStripe),
                Precedence.createProtected(60_000));
    }

    /** Sends chunks of 1 MiB that end at the addresses 1, 2 and so on, and returns how many have been sent. */
    private long fillWindow(SendWindow window) {
        while (window.getAvailableBytes() > 0) {
            window.addChunk(new SendWindow.SentChunk(++sentChunkCount, 0, MIB, MIB, 256, loop.getMonotonicMillis()));
        }
        return sentChunkCount;
    }
}
