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
        assertHealthyGroupIsServed(false, TIMEOUT);
    }

    @Test
    @ExpectedToFail(
            value = "a group that stalls just after it has admitted a write keeps that write's memory",
            withExceptions = AssertionError.class)
    void servesAHealthyGroupBesideFiftyThatStallAfterTheirAdmission() throws IOException {
        assertHealthyGroupIsServed(true, Duration.ofSeconds(10));
    }

    private void assertHealthyGroupIsServed(boolean admitsHeldWrites, Duration replyTimeout) throws IOException {
        var groupNames =
                Stream.concat(HELD_GROUP_NAMES.stream(), Stream.of("orders")).toList();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
                var server = new TestServer(Duration.ofMinutes(5), ChannelSecurity.PLAIN, groupNames)) {
            server.admitsHeldWrites = admitsHeldWrites;
            for (String groupName : HELD_GROUP_NAMES) {
                RawClient held = server.attachClient(groupName + "/data", false);
                Future<?> _ = executor.submit(() -> held.writeData(0, data));
            }
            await().atMost(TIMEOUT).until(() -> server.heldCallCount.get() >= FILLING_WRITE_COUNT);
            RawClient healthy = server.attachClient(InMemoryGroup.EXPORT_NAME, false);

            assertThat(executor.submit(() -> healthy.writeData(0, data)))
                    .succeedsWithin(replyTimeout)
                    .isEqualTo(0);
            assertThat(healthy.readData(0, data.length)).isEqualTo(data);
        }
    }
}
