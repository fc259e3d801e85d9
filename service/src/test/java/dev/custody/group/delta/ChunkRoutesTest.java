package dev.custody.group.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.custody.model.NodeId;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A fixed window of chunks over three paths, each a queue with its own rate, followed by a round trip. */
class ChunkRoutesTest {
    private static final List<String> NODE_NAMES = List.of("south-1", "south-2", "south-3");
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int WINDOW_CHUNK_COUNT = 36;
    private static final int ROUND_TRIP_MILLIS = 80;

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final Network link = new NetworkFabric(scheduler).attachNode(new NodeId("north-1", 1), loop, NODE_NAMES);
    private final List<StripeSet> stripes = NODE_NAMES.stream()
            .map(name -> new StripeSet(link, name, TransferOptions.DEFAULT.bytesPerStripe()))
            .toList();
    private final ChunkRoutes routes = new ChunkRoutes(loop, stripes.getFirst());
    private final long[] busyUntilMillis = new long[NODE_NAMES.size()];
    private final int[] chunkCounts = new int[NODE_NAMES.size()];

    @ParameterizedTest
    @CsvSource(textBlock = """
        # milliseconds per chunk on each path, then the expected chunks per second
        50, 12, 12,  20,  83,  83
        12, 50, 25,  83,  20,  40
         1,  1,  1, 148, 148, 148
        """)
    void fillsEveryPathOrSplitsEvenly(
            int firstMillis, int secondMillis, int thirdMillis, int firstRate, int secondRate, int thirdRate) {
        for (int index = 0; index < WINDOW_CHUNK_COUNT; index++) {
            sendChunk(new int[] {firstMillis, secondMillis, thirdMillis});
        }
        routes.setFollowers(stripes.subList(1, stripes.size()));

        scheduler.runFor(Duration.ofSeconds(20));

        assertThat(chunkCounts[0] / 20).isCloseTo(firstRate, withinPercentage(10));
        assertThat(chunkCounts[1] / 20).isCloseTo(secondRate, withinPercentage(10));
        assertThat(chunkCounts[2] / 20).isCloseTo(thirdRate, withinPercentage(10));
    }

    private void sendChunk(int[] millisPerChunk) {
        routes.prepareChunk((long) WINDOW_CHUNK_COUNT * CHUNK_BYTES);
        int routeIndex = routes.chooseRoute();
        int nodeIndex = NODE_NAMES.indexOf(routes.getNodeName(routeIndex));
        routes.addUnreceivedBytes(routeIndex, CHUNK_BYTES);
        long nowMillis = scheduler.getTimeMillis();
        busyUntilMillis[nodeIndex] = Math.max(busyUntilMillis[nodeIndex], nowMillis) + millisPerChunk[nodeIndex];
        scheduler.schedule(Duration.ofMillis(busyUntilMillis[nodeIndex] - nowMillis + ROUND_TRIP_MILLIS), () -> {
            routes.addUnreceivedBytes(routeIndex, -CHUNK_BYTES);
            routes.recordReceipt(routeIndex, CHUNK_BYTES);
            chunkCounts[nodeIndex]++;
            sendChunk(millisPerChunk);
        });
    }
}
