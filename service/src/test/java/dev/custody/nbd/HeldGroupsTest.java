package dev.custody.nbd;

import static dev.custody.nbd.TestServer.HELD_GROUP_NAMES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.gateway.InMemoryGroup;
import dev.custody.security.ChannelSecurity;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class HeldGroupsTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** This many of the writes would fill the shard's memory. */
    private static final int FILLING_WRITE_COUNT = 38;

    private final byte[] data = new byte[4 << 20];

    @Test
    void servesAHealthyGroupBesideFiftyHeldOnes() throws IOException {
        assertHealthyGroupIsServed(false, TIMEOUT, HeldGroupsTest::awaitFillingWrites);
    }

    /** The first 23 writes need no admission. All others have one, and wait for memory or hold it when the groups stall. */
    @Test
    void servesAHealthyGroupBesideFiftyThatStallTogetherAfterTheirAdmission() throws IOException {
        assertHealthyGroupIsServed(true, TIMEOUT, server -> {
            await().atMost(TIMEOUT).until(() -> server.admittedHeldWriteCount.get() >= HELD_GROUP_NAMES.size() - 23);
            server.admitsHeldWrites = false;
            awaitFillingWrites(server);
        });
    }

    @Test
    void servesAHealthyGroupBesideFiftyThatStallAfterTheirAdmission() throws IOException {
        assertHealthyGroupIsServed(true, Duration.ofSeconds(10), HeldGroupsTest::awaitFillingWrites);
    }

    @Test
    void completesStalledRequestsThatGaveTheirMemoryToOthers() throws IOException {
        var groupNames =
                Stream.concat(HELD_GROUP_NAMES.stream(), Stream.of("orders")).toList();
        byte[] largeData = new byte[31 << 20];
        new Random(1).nextBytes(largeData);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
                var server = new TestServer(Duration.ofMinutes(5), ChannelSecurity.PLAIN, groupNames)) {
            server.admitsHeldWrites = true;
            RawClient writer = server.attachClient(HELD_GROUP_NAMES.getFirst() + "/data", false);
            Future<Integer> writeError = executor.submit(() -> writer.writeData(0, largeData));
            List<Future<Integer>> readLengths = new ArrayList<>();
            for (String groupName : HELD_GROUP_NAMES.subList(1, 5)) {
                RawClient reader = server.attachClient(groupName + "/data", false);
                readLengths.add(executor.submit(() -> reader.readData(0, largeData.length).length));
            }
            await().atMost(TIMEOUT).until(() -> server.heldCallCount.get() == 5);

            // These take all the memory, so the stalled requests must wait for it again.
            for (String groupName : HELD_GROUP_NAMES.subList(5, 10)) {
                RawClient reader = server.attachClient(groupName + "/data", false);
                readLengths.add(executor.submit(() -> reader.readData(0, largeData.length).length));
            }
            await().atMost(TIMEOUT).until(() -> server.heldCallCount.get() == 10);
            assertThat(server.spillPath).isNotEmptyDirectory();
            server.resumeHeldGroups();

            assertThat(writeError).succeedsWithin(TIMEOUT).isEqualTo(0);
            assertThat(readLengths)
                    .allSatisfy(
                            length -> assertThat(length).succeedsWithin(TIMEOUT).isEqualTo(largeData.length));
            assertThat(Arrays.mismatch(server.group.readContent(0, largeData.length), largeData))
                    .isEqualTo(-1);
            await().untilAsserted(() -> assertThat(server.spillPath).isEmptyDirectory());
        }
    }

    private static void awaitFillingWrites(TestServer server) {
        await().atMost(TIMEOUT).until(() -> server.heldCallCount.get() >= FILLING_WRITE_COUNT);
    }

    private void assertHealthyGroupIsServed(
            boolean admitsHeldWrites, Duration replyTimeout, Consumer<TestServer> awaitStall) throws IOException {
        var groupNames =
                Stream.concat(HELD_GROUP_NAMES.stream(), Stream.of("orders")).toList();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
                var server = new TestServer(Duration.ofMinutes(5), ChannelSecurity.PLAIN, groupNames)) {
            server.admitsHeldWrites = admitsHeldWrites;
            for (String groupName : HELD_GROUP_NAMES) {
                RawClient held = server.attachClient(groupName + "/data", false);
                Future<?> _ = executor.submit(() -> held.writeData(0, data));
            }
            awaitStall.accept(server);
            RawClient healthy = server.attachClient(InMemoryGroup.EXPORT_NAME, false);

            assertThat(executor.submit(() -> healthy.writeData(0, data)))
                    .succeedsWithin(replyTimeout)
                    .isEqualTo(0);
            assertThat(healthy.readData(0, data.length)).isEqualTo(data);
        }
    }
}
