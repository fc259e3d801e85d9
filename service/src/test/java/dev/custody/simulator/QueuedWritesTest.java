package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Names;
import dev.custody.replication.ReplicationMessage;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The calls bypass the gateways' budgets, and stand for the writes of many gateways. */
final class QueuedWritesTest {
    private static final int WRITE_BYTES = 1 << 20;
    private static final int WRITE_COUNT = 640;
    private static final long GATEWAY_ID = 7;
    private static final long SESSION_ID = 8;

    @Test
    @ExpectedToFail(
            value = "only each gateway bounds the writes that a primary queues",
            withExceptions = AssertionError.class)
    void refusesWritesBeyondAShardsShareOfTheHeap() {
        var pair = new PairFixture(1, WRITE_BYTES);
        GroupReply.Attached disk = pair.north.awaitReply(
                GROUP_NAME, new GroupRequest.Attach(GroupOracle.DISK_NAMES.getLast(), null, null));
        pair.north.awaitReply(
                GROUP_NAME,
                new GroupRequest.OpenWriter(disk.attachment(), GATEWAY_ID, SESSION_ID, disk.writerSessionId()));
        Set<Long> unansweredCallIds = new HashSet<>();
        pair.north.region().getNetwork().setDropFilter(message -> {
            switch (message) {
                case GroupMessage.Call call -> unansweredCallIds.add(call.callId());
                case GroupMessage.Response response -> unansweredCallIds.remove(response.callId());
                case GroupMessage.RetryLater retry -> unansweredCallIds.remove(retry.callId());
                default -> {}
            }
            return message instanceof ReplicationMessage;
        });
        byte[] data = new byte[WRITE_BYTES];
        Arrays.fill(data, (byte) 1);

        for (int sequence = 1; sequence <= WRITE_COUNT; sequence++) {
            var _ = pair.listFollowers(pair.north)
                    .getFirst()
                    .getProcess()
                    .client()
                    .call(
                            Names.deriveGroupId(GROUP_NAME),
                            new GroupRequest.Write(disk.attachment(), SESSION_ID, sequence, 0, WRITE_BYTES, data),
                            Duration.ofMinutes(1));
        }
        pair.scheduler.runFor(Duration.ofMillis(500));

        assertThat((long) unansweredCallIds.size() * WRITE_BYTES).isLessThanOrEqualTo(512 << 20);
    }
}
