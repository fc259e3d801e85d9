package dev.custody.group.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.link.LinkCoordinator;
import dev.custody.model.NodeId;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendWindowTest {
    private static final int MIB = 1 << 20;
    private static final NodeId SENDER = new NodeId("north-1", 1);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private long sentChunkCount;

    @ParameterizedTest
    @CsvSource({"2, 56", "4, 32", "16, 8", "64, 2", "100, 2"})
    void startsSmallerTowardsLargerRegion(int peerNodeCount, int expectedMib) {
        assertThat(fillWindow(createWindow(peerNodeCount))).isEqualTo(expectedMib);
    }

    @Test
    void followsItsOwnRecentReceipts() {
        SendWindow window = createWindow(64);
        fillWindow(window);

        window.recordReceipt(1);
        window.recordReceipt(2);
        assertThat(window.getAvailableBytes(MIB)).isEqualTo(4 * MIB);

        scheduler.runFor(Duration.ofMillis(200));
        assertThat(window.getAvailableBytes(MIB)).isEqualTo(2 * MIB);
    }

    private SendWindow createWindow(int peerNodeCount) {
        List<String> peerNames = IntStream.rangeClosed(1, peerNodeCount)
                .mapToObj(number -> "south-" + number)
                .toList();
        Network link = new NetworkFabric(scheduler).attachNode(SENDER, loop, peerNames);
        Network region = new NetworkFabric(scheduler).attachNode(SENDER, loop, List.of(SENDER.name()));
        return new SendWindow(
                loop,
                new LinkCoordinator(loop, () -> 1_250_000_000).attachShard(0, loop, region),
                new PeerPath(link, "south-1", PeerPath.MAX_UNACKNOWLEDGED_BYTES));
    }

    /** Sends chunks of 1 MiB that end at the addresses 1, 2 and so on, and returns how many have been sent. */
    private long fillWindow(SendWindow window) {
        while (window.getAvailableBytes(MIB) > 0) {
            window.addChunk(new SendWindow.SentChunk(++sentChunkCount, 0, MIB, MIB, 256, loop.getMonotonicMillis()));
        }
        return sentChunkCount;
    }
}
