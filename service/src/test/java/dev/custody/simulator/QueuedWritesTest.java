package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Names;
import dev.custody.replication.ReplicationMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The calls bypass the gateways' budgets, and stand for the writes of many gateways. */
final class QueuedWritesTest {
    private static final int WRITE_BYTES = 1 << 20;
    private static final int WRITE_COUNT = 640;
    private static final long GATEWAY_ID = 7;
    private static final long SESSION_ID = 8;

    @Test
    void receivesNoWritesBeyondAShardsShareOfTheHeap() {
        var pair = new PairFixture(1, WRITE_BYTES);
        GroupReply.Attached disk = openWriter(pair);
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
        sendWrites(pair, disk, WRITE_COUNT);
        pair.scheduler.runFor(Duration.ofMillis(500));

        assertThat((long) unansweredCallIds.size() * WRITE_BYTES).isLessThanOrEqualTo(512 << 20);
    }

    @Test
    void sendsWaitingWritesTogetherAndAppliesThemInOrder() {
        int writeCount = 200;
        int burstCount = 160;
        int strideBytes = 4096;
        var pair = new PairFixture(1, 2 * WRITE_BYTES);
        GroupReply.Attached disk = openWriter(pair);
        List<Integer> sentSequences = new ArrayList<>();
        recordWrites(pair, sentSequences, true);
        byte[] expectedData = new byte[2 * WRITE_BYTES];
        List<CompletableFuture<GroupReply.Written>> replies = new ArrayList<>();
        for (int sequence = 1; sequence <= writeCount; sequence++) {
            byte[] data = new byte[WRITE_BYTES];
            Arrays.fill(data, (byte) sequence);
            int offset = sequence * strideBytes;
            System.arraycopy(data, 0, expectedData, offset, WRITE_BYTES);
            var write = new GroupRequest.Write(disk.attachment(), SESSION_ID, sequence, offset, WRITE_BYTES, data);
            replies.add(pair.findPrimary(pair.north)
                    .getProcess()
                    .client()
                    .call(Names.deriveGroupId(GROUP_NAME), write, Duration.ofMinutes(1)));
            pair.scheduler.runFor(Duration.ofMillis(sequence <= burstCount ? 1 : 100));
        }
        assertThat(sentSequences).hasSizeLessThan(writeCount).doesNotHaveDuplicates();
        int earlySendCount = sentSequences.size();
        long earlyTerm = getTerm(pair);

        recordWrites(pair, sentSequences, false);
        // The total time depends on the simulated disk and on pacing, so only the time without a write at the primary
        // counts.
        long deadlineMillis = pair.scheduler.getTimeMillis() + Site.RECOVERY_TIMEOUT.toMillis();
        int idleMillis = 0;
        int serialMillis = 0;
        while (!replies.getLast().isDone() && pair.scheduler.getTimeMillis() < deadlineMillis) {
            serialMillis += sentSequences.getLast() < writeCount
                            && (sentSequences.getLast() == 1
                                    || replies.get(sentSequences.getLast() - 2).isDone())
                    ? 1
                    : 0;
            idleMillis += replies.get(sentSequences.getLast() - 1).isDone() ? 1 : 0;
            pair.scheduler.runFor(Duration.ofMillis(1));
        }

        assertThat(serialMillis)
                .as("time with unsent writes and at most one in flight")
                .isLessThan(200);
        assertThat(idleMillis).isLessThan(200);
        // The followers have suspected the primary, and replace it. Only that change may resend data, and only once.
        assertThat(sentSequences.subList(earlySendCount, sentSequences.size()))
                .doesNotHaveDuplicates()
                .isSorted();
        if (getTerm(pair) == earlyTerm) {
            assertThat(sentSequences).hasSize(writeCount);
        }
        assertThat(replies).allMatch(reply -> reply.isDone() && reply.join().error() == null);
        var read = new GroupRequest.Read(disk.attachment(), 0, expectedData.length);
        assertThat(pair.north.awaitReply(GROUP_NAME, read).data()).isEqualTo(expectedData);
    }

    @Test
    void resendsNoDataWhileWritesWaitForCredit() {
        int writeCount = 200;
        var pair = new PairFixture(1, WRITE_BYTES);
        GroupReply.Attached disk = openWriter(pair);
        List<Integer> sentSequences = new ArrayList<>();
        recordWrites(pair, sentSequences, true);

        sendWrites(pair, disk, writeCount);
        pair.scheduler.runFor(Duration.ofMillis(500));
        recordWrites(pair, sentSequences, false);
        pair.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(sentSequences).hasSize(writeCount);
    }

    private static long getTerm(PairFixture pair) {
        return pair.north
                .region()
                .getCatalog()
                .getPlacement(Names.deriveGroupId(GROUP_NAME))
                .term();
    }

    private static void recordWrites(PairFixture pair, List<Integer> sentSequences, boolean dropsReplication) {
        pair.north.region().getNetwork().setDropFilter(message -> {
            if (message instanceof GroupMessage.Call call && call.request() instanceof GroupRequest.Write write) {
                sentSequences.add((int) write.sequence());
            }
            return dropsReplication && message instanceof ReplicationMessage;
        });
    }

    private static void sendWrites(PairFixture pair, GroupReply.Attached disk, int writeCount) {
        byte[] data = new byte[WRITE_BYTES];
        Arrays.fill(data, (byte) 1);

        for (int sequence = 1; sequence <= writeCount; sequence++) {
            var _ = pair.listFollowers(pair.north)
                    .getFirst()
                    .getProcess()
                    .client()
                    .call(
                            Names.deriveGroupId(GROUP_NAME),
                            new GroupRequest.Write(disk.attachment(), SESSION_ID, sequence, 0, WRITE_BYTES, data),
                            Duration.ofMinutes(1));
        }
    }

    private static GroupReply.Attached openWriter(PairFixture pair) {
        GroupReply.Attached disk = pair.north.awaitReply(
                GROUP_NAME, new GroupRequest.Attach(GroupOracle.DISK_NAMES.getLast(), null, null));
        pair.north.awaitReply(
                GROUP_NAME,
                new GroupRequest.OpenWriter(disk.attachment(), GATEWAY_ID, SESSION_ID, disk.writerSessionId()));
        return disk;
    }
}
