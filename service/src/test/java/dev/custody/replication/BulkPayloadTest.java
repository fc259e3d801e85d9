package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.Extent;
import dev.custody.replication.ReplicationMessage.AppendEntries;
import dev.custody.replication.ReplicationMessage.BulkPayload;
import dev.custody.replication.ReplicationMessage.PayloadAck;
import dev.custody.replication.ReplicationMessage.PayloadOffer;
import dev.custody.replication.ReplicationMessage.PayloadRequest;
import dev.custody.replication.ReplicationMessage.RejectSession;
import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import dev.custody.runtime.flow.Flow;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.simulation.NetworkFabric;
import dev.custody.storage.LogEntry;
import dev.custody.storage.file.FileKind;
import dev.custody.transport.WireCodec;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The delivery of bulk entries' blocks, and its fallbacks. */
class BulkPayloadTest extends GroupFixture {
    private static final int ENTRY_COUNT = 4;

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2"})
    void storesNoPayloadWhileBackgroundWorkIsPaused(String nodeName) {
        int initialCount = history.getAcknowledgedCount();
        for (int index = 0; index < 60; index++) {
            region.getNode(nodeName).getStore().pauseBackgroundWork();
            if (index < ENTRY_COUNT) {
                region.submitBulkWrite(groupId);
            }
            region.getScheduler().runFor(Duration.ofMillis(430));
        }

        assertThat(region.getNode(nodeName).getVolume().listFiles()).noneMatch(FileKind.BULK::matchesName);
        runForSeconds(3);
        assertThat(history.getAcknowledgedCount()).isEqualTo(initialCount + ENTRY_COUNT);
        region.waitForConvergence();
    }

    @Test
    void sendsEachPayloadOnceFromThePrimaryAndOnlyReferencesInTheLog() {
        var recorder = new MessageRecorder(region.getFabric());

        commitBulkWrites(40, 1);

        List<BulkPayload> payloads = recorder.listMessages(BulkPayload.class);
        assertThat(payloads).hasSize(80);
        assertThat(region.getFabric().countSentPayloads("n1")).isEqualTo(40);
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

        assertThat(recorder.listMessages(BulkPayload.class)).hasSize(2 * ENTRY_COUNT);
        assertThat(listInSyncNames()).hasSize(3);

        region.getFabric().healPartitions();
        region.getScheduler().runFor(FailureDetector.TICK_INTERVAL.multipliedBy(PayloadFetcher.FALLBACK_TICKS));
        long initialCount = region.getFabric().countSentPayloads("n1");
        commitBulkWrites(ENTRY_COUNT, 1);
        assertThat(region.getFabric().countSentPayloads("n1")).isEqualTo(initialCount + ENTRY_COUNT);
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
    void logsNoPayloadWhileAFollowerIsBacklogged() {
        region.getNode("n2").setBacklogged(true);
        region.commitWrites(groupId, 1);
        var recorder = new MessageRecorder(region.getFabric());
        int initialCount = history.getAcknowledgedCount();
        long initialIndex = getPrimaryLog().getLastIndex();
        region.submitBulkWrite(groupId);
        runForSeconds(20);
        assertThat(getPrimaryLog().getLastIndex()).isEqualTo(initialIndex);

        region.getNode("n2").setBacklogged(false);
        region.getScheduler().runFor(Duration.ofMillis(100));
        assertThat(history.getAcknowledgedCount()).isEqualTo(initialCount + 1);
        assertThat(listInlineEntries(recorder)).isEmpty();
    }

    @Test
    void sendsAnInlineEntryWhoseBufferIsReleasedBeforeItArrives() {
        region.getFabric().setDropFilter(BulkPayload.class::isInstance);
        commitBulkWrites(ENTRY_COUNT, 3);
        var recorder = new MessageRecorder(region.getFabric());
        long value = 1000;
        BlockBatch expectedBlocks = CheckedStateMachine.createBlocks(value);
        BlockBatch detachedBlocks = BlockBatch.joinParts(expectedBlocks.copyIndex(), expectedBlocks.retainData());
        ReplicaNode primary = region.getNode("n1");

        ReplicatedLog log = primary.findStateMachine(groupId).getLog();
        log.replicatePayload(new Payload(detachedBlocks, true, TrafficClass.RECOVERY, null, null), () -> {
            log.append(ByteBuffer.allocate(Long.BYTES).putLong(value).array(), detachedBlocks);
            // Applying the entry can release the buffer at this point if commits do not wait for the follower.
            primary.getLoop().execute(() -> {
                assertThat(listInlineEntries(recorder)).hasSize(2);
                detachedBlocks.releaseData();
            });
        });
        runForSeconds(1);

        assertThat(listInlineEntries(recorder))
                .extracting(entry -> entry.blocks().getBytes())
                .containsExactly(expectedBlocks.getBytes(), expectedBlocks.getBytes());
        region.waitForConvergence();
    }

    @Test
    void ignoresTheLatePayloadsOfAnEarlierTerm() {
        List<BulkPayload> latePayloads = new ArrayList<>();
        region.getFabric()
                .setDropFilter(message -> message instanceof BulkPayload payload && latePayloads.add(payload));
        for (int index = 0; index < ENTRY_COUNT; index++) {
            region.submitBulkWrite(groupId);
        }
        region.waitUntil("the payloads are sent", () -> latePayloads.size() >= ENTRY_COUNT);
        cutPower("n1");
        region.commitWrites(groupId, 1);

        // Both terms number their payloads from 0. Each payload of the new term is replaced with that of the old one.
        BulkPayload latePayload = latePayloads.stream()
                .filter(payload -> payload.request().sequence() == 0)
                .findFirst()
                .orElseThrow();
        region.getFabric().setDropFilter(_ -> false);
        region.getFabric().setMessageTransform(message -> message instanceof BulkPayload ? latePayload : message);
        commitBulkWrites(1, 3);

        startNodes("n1");
        region.waitForConvergence();
    }

    @Test
    void sendsNoBlocksForAPayloadThatTheFollowersHold() {
        var recorder = new MessageRecorder(region.getFabric());
        int expectedCount = history.getAcknowledgedCount() + 1;

        region.submitSharedWrite(groupId, name -> Duration.ofMillis(name.equals("n1") ? 100 : 0));
        region.getScheduler().runFor(Duration.ofMillis(300));

        assertThat(history.getAcknowledgedCount()).isEqualTo(expectedCount);
        assertThat(recorder.listMessages(BulkPayload.class)).isEmpty();
        assertThat(listInlineEntries(recorder)).isEmpty();
        region.waitForConvergence();
    }

    @Test
    void fetchesAPayloadOnceIfItReachesTheFollowersAfterThePrimary() {
        var recorder = new MessageRecorder(region.getFabric());
        int expectedCount = history.getAcknowledgedCount() + 1;

        region.submitSharedWrite(groupId, name -> Duration.ofMillis(name.equals("n1") ? 100 : 200));
        region.getScheduler().runFor(Duration.ofMillis(300));

        assertThat(history.getAcknowledgedCount()).isEqualTo(expectedCount);
        assertThat(recorder.listMessages(BulkPayload.class)).hasSize(2);
        assertThat(listInlineEntries(recorder)).isEmpty();
        // A late copy must not stand in for the next payload.
        commitBulkWrites(1, 1);
        region.waitForConvergence();
    }

    @Test
    void avoidsAnEntryNodeThatLostAPayloadUntilTheFallbackEnds() {
        commitWriteThroughEntryNode(1000, List.of("n1"));
        assertThat(region.getFabric().countSentPayloads("n1")).isEqualTo(2);

        commitWriteThroughEntryNode(1001, List.of("n1", "n2"));
        assertThat(region.getFabric().countSentPayloads("n1")).isEqualTo(3);
        assertThat(region.getFabric().countSentPayloads("n2")).isZero();

        region.getScheduler().runFor(FailureDetector.TICK_INTERVAL.multipliedBy(PayloadFetcher.FALLBACK_TICKS));
        commitWriteThroughEntryNode(1002, List.of("n1", "n2"));
        assertThat(region.getFabric().countSentPayloads("n1")).isEqualTo(3);
        assertThat(region.getFabric().countSentPayloads("n2")).isEqualTo(1);
        region.waitForConvergence();
    }

    @Test
    void logsAnEntryOnlyAfterAFollowerHasFetchedTheMissingPayload() {
        int initialCount = history.getAcknowledgedCount();
        long initialIndex = getPrimaryLog().getLastIndex();
        region.getFabric().setDropFilter(PayloadRequest.class::isInstance);
        region.submitSharedWrite(groupId, name -> name.equals("n2") ? null : Duration.ZERO);
        runForSeconds(1);
        assertThat(getPrimaryLog().getLastIndex()).isEqualTo(initialIndex);

        region.getFabric().setDropFilter(_ -> false);
        runForSeconds(1);
        assertThat(history.getAcknowledgedCount()).isEqualTo(initialCount + 1);
        // A report names these nodes to the peer, so a missed payload must not remove one.
        assertThat(listEntryNodes()).containsExactlyInAnyOrder("n1", "n2", "n3");
        region.waitForConvergence();
    }

    @Test
    void commitsOtherEntriesWhileAPayloadIsOnItsWay() {
        int expectedCount = history.getAcknowledgedCount() + 1;
        region.getFabric().setDropFilter(PayloadRequest.class::isInstance);
        region.submitBulkWrite(groupId);
        region.submitWrite(groupId, 0);

        region.getScheduler().runFor(Duration.ofMillis(50));

        assertThat(history.getAcknowledgedCount()).isEqualTo(expectedCount);
    }

    @Test
    void deletesAPayloadThatIsNeverLoggedFromEveryReplica() {
        var isReady = new AtomicBoolean();
        getPrimaryLog()
                .replicatePayload(
                        new Payload(CheckedStateMachine.createBlocks(1), true, TrafficClass.RECOVERY, null, null),
                        () -> {
                            assertThat(countBulkFiles()).isEqualTo(3);
                            isReady.set(true);
                        });

        region.waitUntil("the payload is stored", isReady::get);
        region.waitUntil("the payload is deleted", () -> countBulkFiles() == 0);
    }

    @ParameterizedTest
    @ValueSource(classes = {PayloadOffer.class, PayloadAck.class})
    void repeatsLostOffersAndAnswers(Class<?> lostType) {
        region.getFabric()
                .setDropFilter(message -> message instanceof ReplicationBatch batch
                        && batch.messages().stream().anyMatch(lostType::isInstance));
        int expectedCount = history.getAcknowledgedCount() + 40;
        for (int index = 0; index < 40; index++) {
            region.submitBulkWrite(groupId);
        }
        runForSeconds(1);

        var recorder = new MessageRecorder(region.getFabric());
        runForSeconds(1);

        assertThat(history.getAcknowledgedCount()).isEqualTo(expectedCount);
        assertThat(listInlineEntries(recorder)).isEmpty();
    }

    @Test
    void sendsThePayloadItselfAfterTheSharedOneHasExpired() {
        long value = 1000;
        var sharing = new PayloadSharing(new UUID(0, value), "n2", listEntryNodes());
        sharing.nodes()
                .forEach(name -> region.getNode(name)
                        .cachePayload(sharing.payloadId(), CheckedStateMachine.createBlocks(value)));
        region.getScheduler().runFor(FailureDetector.TICK_INTERVAL.multipliedBy(PayloadServer.EXPIRY_TICKS + 2));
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
        commitBulkWrites(40, 1);
        // The windows have grown, so payloads now queue for longer than PayloadFetcher.TIMEOUT_TICKS.
        region.getFabric().setInboundQueue("n2", new NetworkFabric.InboundQueue(100_000, false));
        var recorder = new MessageRecorder(region.getFabric());
        int expectedCount = history.getAcknowledgedCount() + 300;
        for (int index = 0; index < 300; index++) {
            region.submitBulkWrite(groupId);
        }
        runForSeconds(30);

        assertThat(recorder.listMessages(BulkPayload.class)).hasSize(600);
        assertThat(listInlineEntries(recorder)).isEmpty();
        assertThat(recorder.listMessages(RejectSession.class)).isEmpty();
        assertThat(history.getAcknowledgedCount()).isEqualTo(expectedCount);
    }

    @Test
    void waitsForAQueuedPayloadWhileItsSourceDeliversOthers() {
        commitBulkWrites(40, 1);
        // Each payload takes 1 s, so those of the grown window wait for longer than PayloadFetcher.TIMEOUT_TICKS.
        region.getFabric().setInboundQueue("n2", new NetworkFabric.InboundQueue(4_000, false));
        var recorder = new MessageRecorder(region.getFabric());

        commitBulkWrites(40, 90);

        assertThat(recorder.listMessages(BulkPayload.class)).hasSize(80);
        assertThat(listInlineEntries(recorder)).isEmpty();
    }

    @Test
    void sendsInlineAfterTwoTimeoutsOfALiveSource() {
        region.getFabric().setDropFilter(PayloadRequest.class::isInstance);

        commitBulkWrites(1, 40);

        assertThat(listInSyncNames()).hasSize(3);
    }

    @Test
    void refusesBulkBlocksWithAWrongChecksumInEveryMessage() {
        var blocks = BlockBatch.create(List.of(new Extent(0, 1, false)), new int[] {1}, new byte[Blocks.BLOCK_BYTES]);
        var append = new AppendEntries(
                groupId, 1, 1, 0, 0, List.of(new LogEntry(1, 1, new byte[1], blocks, true)), 0, 0, true, List.of(), 0);
        var codec = new WireCodec(List.of(ReplicationMessage.class));

        assertThat(List.of(
                        new BulkPayload(
                                new PayloadRequest(groupId, 1, new UUID(0, 1), 1, 1, Flow.CONTROL, false), 1, blocks),
                        new ReplicationBatch(1, 0, List.of(), 0, List.of(append), 0, Flow.CONTROL, 0)))
                .map(codec::encodeMessage)
                .allSatisfy(body ->
                        assertThatThrownBy(() -> codec.decodeMessage(body)).hasMessageContaining("checksum"));
    }

    /** The payload's entry node is n2, and only {@code holderNames} have its blocks. */
    private void commitWriteThroughEntryNode(long value, List<String> holderNames) {
        var sharing = new PayloadSharing(new UUID(0, value), "n2", listEntryNodes());
        holderNames.forEach(name ->
                region.getNode(name).cachePayload(sharing.payloadId(), CheckedStateMachine.createBlocks(value)));
        int expectedCount = history.getAcknowledgedCount() + 1;
        region.getNode("n1").findStateMachine(groupId).writeBulkValue(value, sharing);
        runForSeconds(1);
        assertThat(history.getAcknowledgedCount()).isEqualTo(expectedCount);
    }

    private List<String> listEntryNodes() {
        return getPrimaryLog().listEntryNodes();
    }

    private ReplicatedLog getPrimaryLog() {
        return region.getNode("n1").findStateMachine(groupId).getLog();
    }

    private long countBulkFiles() {
        return listInSyncNames().stream()
                .flatMap(name -> region.getNode(name).getVolume().listFiles().stream())
                .filter(FileKind.BULK::matchesName)
                .count();
    }

    private void commitBulkWrites(int writeCount, int timeoutSeconds) {
        int expectedCount = history.getAcknowledgedCount() + writeCount;
        for (int index = 0; index < writeCount; index++) {
            region.submitBulkWrite(groupId);
        }
        runForSeconds(timeoutSeconds);
        assertThat(history.getAcknowledgedCount()).isEqualTo(expectedCount);
    }

    private static List<LogEntry> listInlineEntries(MessageRecorder recorder) {
        return recorder.listMessages(AppendEntries.class).stream()
                .flatMap(append -> append.entries().stream())
                .filter(entry -> entry.blocks() != null)
                .toList();
    }
}
