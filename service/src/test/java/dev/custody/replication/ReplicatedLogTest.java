package dev.custody.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.custody.model.Placement;
import dev.custody.replication.ReplicationMessage.AppendEntries;
import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import dev.custody.runtime.flow.Flow;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replication without failures. All times are virtual. */
@ExtendWith(SilentLogging.class)
class ReplicatedLogTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void appliesWritesOnEveryReplica(int nodeCount) {
        var region = new ReplicaRegion(1, nodeCount);
        UUID groupId = region.createGroup(region.listNodeNames());

        region.commitWrites(groupId, 5);
        region.getScheduler().runFor(Duration.ofMillis(20));

        assertTrue(region.hasConverged(groupId));
        assertEquals(List.of(1L, 2L, 3L, 4L, 5L), region.getHistory(groupId).listValues());
    }

    @Test
    void electsPreferredPrimariesWithOneUpdateEachAndThenSendsOnlyHeartbeats() {
        ReplicaRegion region = createRegionWithGroups(1000);

        for (Placement placement : region.getCatalog().listPlacements()) {
            assertEquals(1, placement.version());
            assertEquals(placement.replicas().getFirst(), placement.primary().name());
        }
        region.getScheduler().runFor(Duration.ofSeconds(2));
        var recorder = new MessageRecorder(region.getFabric());
        region.getScheduler().runFor(Duration.ofSeconds(10));

        assertEquals(List.of(), recorder.listMessages(ReplicationBatch.class));
        int heartbeatCount = 3 * 2 * 40;
        assertTrue(recorder.listMessages(ReplicationMessage.class).size() <= 2 * heartbeatCount);
    }

    @Test
    void sendsEachGroupsEntriesInItsOwnFlowAndBatchesTheirAcknowledgements() {
        ReplicaRegion region = createRegionWithGroups(90);
        region.getFabric().setDelay(Duration.ofMillis(1), Duration.ofMillis(1));
        var recorder = new MessageRecorder(region.getFabric());

        region.listGroupIds().forEach(groupId -> region.submitWrite(groupId, 0));
        region.getScheduler().runFor(Duration.ZERO);

        assertEquals(180, recorder.listMessages(AppendEntries.class).size());
        for (ReplicationBatch batch : recorder.listMessages(ReplicationBatch.class)) {
            batch.messages()
                    .forEach(message ->
                            assertEquals(new Flow(TrafficClass.FOREGROUND, message.groupId()), batch.flow()));
        }

        region.getScheduler().runFor(Duration.ofMillis(200));

        // The first entry starts a sync, and the others share the next one.
        long pairCount = 6;
        assertEquals(
                2 * pairCount,
                recorder.listMessages(ReplicationBatch.class).stream()
                        .filter(batch ->
                                batch.messages().stream().anyMatch(ReplicationMessage.AppendAck.class::isInstance))
                        .count());
    }

    @Test
    void boundsTheBytesThatAFollowerHasNotSynced() {
        ReplicaRegion region = createRegionWithGroups(1);
        UUID groupId = region.listGroupIds().getFirst();
        region.getNode("n2").getLoop().pause();
        region.getNode("n3").getLoop().pause();
        var recorder = new MessageRecorder(region.getFabric());

        for (int index = 0; index < 24; index++) {
            region.submitWrite(groupId, 1 << 20);
        }
        region.getScheduler().runFor(Duration.ofSeconds(1));

        int sentEntryCount = recorder.listMessages(AppendEntries.class).stream()
                .mapToInt(append -> append.entries().size())
                .sum();
        assertEquals(2 * (Outbox.WINDOW_BYTES >> 20), sentEntryCount);
        region.listNodes().forEach(node -> node.getLoop().resume());
        region.waitUntil("all writes commit", () -> region.getHistory(groupId).getAcknowledgedCount() == 24);
    }

    @Test
    void runsCallbacksInOrderAtTheirOwnEntryAndAllowsReentry() {
        ReplicaRegion region = createRegionWithGroups(1);
        CheckedStateMachine primary =
                region.getNode("n1").findStateMachine(region.listGroupIds().getFirst());
        ReplicatedLog log = primary.getLog();
        List<String> events = new ArrayList<>();

        log.runAfterCommit(() -> events.add("idle at " + primary.getValueCount()));
        log.runUnderLease(() -> events.add("leased"));
        assertEquals(List.of("idle at 0", "leased"), events);
        events.clear();
        primary.writeValue(1, 0);
        log.runAfterCommit(() -> {
            primary.writeValue(3, 0);
            log.runAfterCommit(() -> events.add("nested at " + primary.getValueCount()));
            events.add("first at " + primary.getValueCount());
        });
        primary.writeValue(2, 0);
        log.runAfterCommit(() -> events.add("second at " + primary.getValueCount()));
        region.getScheduler().runFor(Duration.ofSeconds(1));

        assertEquals(List.of("first at 1", "second at 2", "nested at 3"), events);
    }

    @Test
    void confirmsTermOnlyAfterEveryMemberHasAnswered() {
        ReplicaRegion region = createRegionWithGroups(1);
        UUID groupId = region.listGroupIds().getFirst();
        region.getNode("n3").getLoop().pause();

        region.getNode("n1").findStateMachine(groupId).readAfterConfirmation();
        region.getScheduler().runFor(Duration.ofSeconds(1));
        assertEquals(0, region.getHistory(groupId).getReadCount());

        region.getNode("n3").getLoop().resume();
        region.getScheduler().runFor(Duration.ofMillis(20));
        assertEquals(1, region.getHistory(groupId).getReadCount());
    }

    private static ReplicaRegion createRegionWithGroups(int groupCount) {
        var region = new ReplicaRegion(1, 3, StorageOptions.DEFAULT);
        List<String> replicas = new ArrayList<>(region.listNodeNames());
        for (int index = 0; index < groupCount; index++) {
            region.createGroup(List.copyOf(replicas));
            Collections.rotate(replicas, 1);
        }
        region.getScheduler().runFor(Duration.ofMillis(200));
        assertTrue(region.listGroupIds().stream().allMatch(region::isFullyReplicated));
        return region;
    }
}
