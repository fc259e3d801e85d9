package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.Extent;
import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.AppendEntries;
import dev.custody.replication.ReplicationMessage.BulkPayload;
import dev.custody.replication.ReplicationMessage.RejectSession;
import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import dev.custody.replication.ReplicationMessage.SharedPayload;
import dev.custody.runtime.flow.Flow;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.storage.LogEntry;
import dev.custody.transport.Message;
import dev.custody.transport.Network;
import dev.custody.transport.WireCodec;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void sendsAnInlineEntryWhoseBufferIsReleasedBeforeItArrives() {
        region.getNode("n2").setBacklogged(true);
        region.commitWrites(groupId, 1);
        var recorder = new MessageRecorder(region.getFabric());
        long value = 1000;
        BlockBatch expectedBlocks = CheckedStateMachine.createBlocks(value);
        BlockBatch detachedBlocks = BlockBatch.joinParts(expectedBlocks.copyIndex(), expectedBlocks.retainData());
        ReplicaNode primary = region.getNode("n1");

        primary.findStateMachine(groupId)
                .getLog()
                .appendBulk(ByteBuffer.allocate(Long.BYTES).putLong(value).array(), detachedBlocks, null);
        // Applying the entry can release the buffer at this point if commits do not wait for the follower.
        primary.getLoop().execute(() -> {
            assertThat(listInlineEntries(recorder)).hasSize(1);
            detachedBlocks.releaseData();
        });
        runForSeconds(1);

        assertThat(listInlineEntries(recorder))
                .extracting(entry -> entry.blocks().getBytes())
                .containsExactly(expectedBlocks.getBytes());
        region.waitForConvergence();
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

    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void sendsNoBlocksForAPayloadThatIsSharedBeforeOrAfterItsEntry(int followerDelayMillis) {
        var recorder = new MessageRecorder(region.getFabric());
        int expectedCount = history.getAcknowledgedCount() + 1;

        region.submitSharedWrite(groupId, name -> Duration.ofMillis(name.equals("n1") ? 100 : followerDelayMillis));
        region.getScheduler().runFor(Duration.ofMillis(300));

        assertThat(history.getAcknowledgedCount()).isEqualTo(expectedCount);
        assertThat(recorder.listMessages(BulkPayload.class)).isEmpty();
        assertThat(listInlineEntries(recorder)).isEmpty();
        region.waitForConvergence();
    }

    @Test
    void commitsOnlyAfterResendingALostSharedPayload() {
        int initialCount = history.getAcknowledgedCount();

        region.submitSharedWrite(groupId, name -> name.equals("n2") ? null : Duration.ZERO);
        runForSeconds(1);
        assertThat(history.getAcknowledgedCount()).isEqualTo(initialCount);

        runForSeconds(2);
        assertThat(history.getAcknowledgedCount()).isEqualTo(initialCount + 1);
        assertThat(listEntryNodes()).containsExactly("n1", "n3");
        region.waitForConvergence();
    }

    @Test
    void sendsThePayloadItselfAfterTheSharedOneHasExpired() {
        long value = 1000;
        var sharing = new PayloadSharing(new UUID(0, value), "n2", listEntryNodes());
        sharing.nodes()
                .forEach(name -> region.getNode(name)
                        .holdPayload(groupId, sharing.payloadId(), CheckedStateMachine.createBlocks(value)));
        region.getScheduler().runFor(FailureDetector.TICK_INTERVAL.multipliedBy(PayloadCache.EXPIRY_TICKS + 2));
        int expectedCount = history.getAcknowledgedCount() + 1;

        region.getNode("n1").findStateMachine(groupId).writeBulkValue(value, sharing);
        runForSeconds(1);

        assertThat(history.getAcknowledgedCount()).isEqualTo(expectedCount);
    }

    @Test
    void keepsSharingWithAFollowerWhoseForwarderFailed() {
        cutPower("n2");

        commitBulkWrites(ENTRY_COUNT, 3);

        assertThat(listEntryNodes()).containsExactly("n1", "n3");
    }

    @Test
    void keepsTheSessionWhileAPayloadIsQueuedBehindOthers() {
        cutPower("n5");
        Network slowForwarder = region.getFabric()
                .attachNode(new NodeId("n5", 1), new SimulatedEventLoop(region.getScheduler()), region.listNodeNames());
        List<BulkPayload> payloads = new ArrayList<>();
        region.getFabric().setDropFilter(message -> message instanceof BulkPayload payload && payloads.add(payload));
        int expectedCount = history.getAcknowledgedCount() + ENTRY_COUNT;
        for (int index = 0; index < ENTRY_COUNT; index++) {
            region.submitBulkWrite(groupId);
        }
        var recorder = new MessageRecorder(region.getFabric());

        for (BulkPayload payload : payloads.reversed()) {
            List.of("n2", "n3").forEach(name -> slowForwarder.send(name, payload.createNextHop(1)));
            runForSeconds(1);
        }

        assertThat(recorder.listMessages(RejectSession.class)).isEmpty();
        assertThat(history.getAcknowledgedCount()).isEqualTo(expectedCount);
    }

    @Test
    void refusesBulkBlocksWithAWrongChecksumInEveryMessage() {
        var blocks = BlockBatch.create(List.of(new Extent(0, 1, false)), new int[] {1}, new byte[Blocks.BLOCK_BYTES]);
        var append = new AppendEntries(
                groupId, 1, 1, 0, 0, List.of(new LogEntry(1, 1, new byte[1], blocks, true)), 0, 0, true, List.of());
        var codec = new WireCodec(List.of(ReplicationMessage.class));

        assertThat(List.of(
                        new BulkPayload(groupId, 1, 1, 1, List.of(), 1, blocks),
                        new SharedPayload(groupId, new UUID(0, 1), 1, blocks),
                        new ReplicationBatch(1, 0, List.of(), 0, List.of(append), false, 0, Flow.CONTROL)))
                .map(codec::encodeMessage)
                .allSatisfy(body ->
                        assertThatThrownBy(() -> codec.decodeMessage(body)).hasMessageContaining("checksum"));
    }

    private List<String> listEntryNodes() {
        return region.getNode("n1").findStateMachine(groupId).getLog().listEntryNodes();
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
