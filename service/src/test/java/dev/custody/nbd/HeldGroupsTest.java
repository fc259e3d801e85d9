package dev.custody.nbd;

import static dev.custody.nbd.TestServer.HELD_GROUP_NAMES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.gateway.InMemoryGroup;
import dev.custody.security.ChannelSecurity;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(
            value = "groups that stall one after another, each just after it has admitted a write, keep all the memory",
            withExceptions = AssertionError.class)
    void servesAHealthyGroupBesideFiftyThatStallAfterTheirAdmission() throws IOException {
        assertHealthyGroupIsServed(true, Duration.ofSeconds(10), HeldGroupsTest::awaitFillingWrites);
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
