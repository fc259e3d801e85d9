package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.AppendEntries;
import dev.custody.replication.ReplicationMessage.BulkPayload;
import dev.custody.replication.ReplicationMessage.RejectSession;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.storage.LogEntry;
import dev.custody.transport.Message;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The delivery of bulk entries' blocks, and its fallbacks. */
class BulkPayloadTest extends GroupFixture {
    private static final int ENTRY_COUNT = 4;

    @Test
    void sendsEachPayloadOnceFromThePrimaryAndOnlyReferencesOnTheControlConnection() {
        var recorder = new MessageRecorder(region.getFabric());

        commitBulkWrites(40, 1);

        List<BulkPayload> payloads = recorder.listMessages(BulkPayload.class);
        assertThat(payloads).hasSize(80);
        assertThat(payloads).filteredOn(BulkPayloadTest::requestsForwarding).hasSize(40);
        assertThat(payloads).extracting(BulkPayload::stripeIndex).containsOnly(1, 2, 3, 4);
        assertThat(listInlineEntries(recorder)).isEmpty();
        region.waitForConvergence();
    }

    @Test
    void keepsTheSessionWhenEveryMessageIsDuplicated() {
        var recorder = new MessageRecorder(region.getFabric());
        region.getFabric().setFaultProbabilities(0, 1, 0);

        commitBulkWrites(40, 1);
        runForSeconds(5);

        assertThat(recorder.listMessages(RejectSession.class)).isEmpty();
        region.waitForConvergence();
    }

    @Test
    void sendsDirectlyWhileTheFollowersArePartitionedAndThenForwardsAgain() {
        region.getFabric().partitionNodes(List.of("n2"), List.of("n3"));
        commitBulkWrites(ENTRY_COUNT, 3);
        var recorder = new MessageRecorder(region.getFabric());

        commitBulkWrites(ENTRY_COUNT, 1);

        assertThat(recorder.listMessages(BulkPayload.class))
                .hasSize(2 * ENTRY_COUNT)
                .noneMatch(BulkPayloadTest::requestsForwarding);
        assertThat(listInSyncNames()).hasSize(3);

        region.getFabric().healPartitions();
        region.getScheduler().runFor(FailureDetector.TICK_INTERVAL.multipliedBy(PayloadTracker.FALLBACK_TICKS));
        commitBulkWrites(ENTRY_COUNT, 1);

        assertThat(recorder.listMessages(BulkPayload.class))
                .filteredOn(BulkPayloadTest::requestsForwarding)
                .hasSize(ENTRY_COUNT);
    }

    @Test
    void sendsInlineWhileEveryPayloadIsLost() {
        region.getFabric().setDropFilter(BulkPayload.class::isInstance);

        commitBulkWrites(ENTRY_COUNT, 3);
        commitBulkWrites(ENTRY_COUNT, 3);
        commitBulkWrites(ENTRY_COUNT, 1);

        region.waitForConvergence();
    }

    @Test
    void commitsWithoutAForwarderThatLostPower() {
        cutPower("n2");

        commitBulkWrites(ENTRY_COUNT, 3);
        commitBulkWrites(ENTRY_COUNT, 1);

        startNodes("n2");
        region.waitForConvergence();
    }

    @Test
    void sendsInlineToABackloggedFollower() {
        region.getNode("n2").setBacklogged(true);
        region.commitWrites(groupId, 1);
        var recorder = new MessageRecorder(region.getFabric());

        commitBulkWrites(ENTRY_COUNT, 1);
        assertThat(listInlineEntries(recorder)).hasSize(ENTRY_COUNT);

        region.getNode("n2").setBacklogged(false);
        region.getScheduler().runFor(Duration.ofMillis(100));
        commitBulkWrites(ENTRY_COUNT, 1);
        assertThat(listInlineEntries(recorder)).hasSize(ENTRY_COUNT);
    }

    @Test
    void ignoresTheLatePayloadsOfAnEarlierTerm() {
        List<Message> latePayloads = new ArrayList<>();
        region.getFabric().setDropFilter(message -> message instanceof BulkPayload && latePayloads.add(message));
        for (int index = 0; index < ENTRY_COUNT; index++) {
            region.submitBulkWrite(groupId);
        }
        region.getFabric().setDropFilter(BulkPayload.class::isInstance);
        cutPower("n1", "n5");
        region.commitWrites(groupId, 1);

        Network lateForwarder = region.getFabric()
                .attachNode(new NodeId("n5", 1), new SimulatedEventLoop(region.getScheduler()), region.listNodeNames());
        long term = getPlacement().term();
        region.getFabric().setDropFilter(message -> message instanceof BulkPayload payload && payload.term() == term);
        for (String nodeName : listInSyncNames()) {
            latePayloads.forEach(payload -> lateForwarder.send(nodeName, payload));
        }
        commitBulkWrites(1, 3);

        startNodes("n1");
        region.waitForConvergence();
    }

    private void commitBulkWrites(int writeCount, int timeoutSeconds) {
        int expectedCount = history.getAcknowledgedCount() + writeCount;
        for (int index = 0; index < writeCount; index++) {
            region.submitBulkWrite(groupId);
        }
        runForSeconds(timeoutSeconds);
        assertThat(history.getAcknowledgedCount()).isEqualTo(expectedCount);
    }

    private static boolean requestsForwarding(BulkPayload payload) {
        return !payload.remainingNodes().isEmpty();
    }

    private static List<LogEntry> listInlineEntries(MessageRecorder recorder) {
        return recorder.listMessages(AppendEntries.class).stream()
                .flatMap(append -> append.entries().stream())
                .filter(entry -> entry.blocks() != null)
                .toList();
    }
}
