package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.replication.ReplicationMessage.LeaseReply;
import dev.custody.replication.ReplicationMessage.LeaseRequest;
import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BatchedHeartbeatTest extends GroupFixture {
    @Test
    void idleGroupKeepsItsLeaseWithBatchedHeartbeatsAlone() {
        // The first batched reply can be late, so the first period may include a direct request.
        checkLeasedReads();

        assertThat(checkLeasedReads().listMessages(LeaseRequest.class))
                .isNotEmpty()
                .allMatch(LeaseRequest::batched);
    }

    /** Reads for 10 s without a round trip, and returns the messages of that period. */
    private MessageRecorder checkLeasedReads() {
        var recorder = new MessageRecorder(region.getFabric());
        long expectedReadCount = history.getReadCount() + 100L;
        for (int readIndex = 0; readIndex < 100; readIndex++) {
            region.getNode("n1").findStateMachine(groupId).readUnderLease();
            region.getScheduler().runFor(Duration.ofMillis(100));
        }
        assertThat(history.getReadCount()).isEqualTo(expectedReadCount);
        assertThat(recorder.listMessages(ReplicationBatch.class)).isEmpty();
        return recorder;
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 1100, 1200, 1300, 1400})
    void replyThatWaitedDuringAPauseGrantsNoLease(int pauseStartMillis) {
        region.getScheduler().runFor(Duration.ofMillis(pauseStartMillis));
        ReplicaNode paused = region.getNode("n1");
        region.hideTermsFrom(paused);
        paused.getLoop().pause();
        region.getScheduler().runFor(Duration.ofMillis(1200));
        region.isolateNode("n1");
        runForSeconds(3);
        region.commitWrites(groupId, 1);

        paused.getLoop().resume();
        region.getScheduler().runFor(Duration.ofMillis(300));
        paused.findStateMachine(groupId).readUnderLease();
        runForSeconds(1);

        assertThat(history.getReadCount()).isZero();
    }

    @Test
    void readsAsSoonAsALapsedLeaseReturnsAlthoughNoRoundIsConfirmed() {
        runForSeconds(2);
        ReplicaNode primary = region.getNode("n1");
        region.getFabric()
                .setDropFilter(message -> message instanceof ReplicationBatch
                        || (message instanceof LeaseReply reply
                                && reply.requesterBootId()
                                        == primary.getNodeId().bootId()));
        long initialReadCount = history.getReadCount();
        // The first read that is not answered at once has found the lease lapsed.
        for (long readCount = initialReadCount; history.getReadCount() == readCount; readCount++) {
            region.getScheduler().runFor(Duration.ofMillis(10));
            primary.findStateMachine(groupId).readUnderLease();
        }
        long expectedReadCount = history.getReadCount() + 1L;

        region.getFabric().setDropFilter(ReplicationBatch.class::isInstance);
        runForSeconds(2);

        assertThat(history.getReadCount()).isEqualTo(expectedReadCount);
    }

    @Test
    void writeMovesHeartbeatsToTheConnectionOfTheShard() {
        var recorder = new MessageRecorder(region.getFabric());

        region.commitWrites(groupId, 1);
        runForSeconds(1);

        assertThat(recorder.listMessages(LeaseRequest.class)).anyMatch(request -> !request.batched());
    }

    @Test
    void lossOfEveryBatchedHeartbeatChangesNoPlacement() {
        region.getFabric().setDropFilter(message -> message instanceof LeaseRequest request && request.batched());

        runForSeconds(30);

        assertThat(getPlacement().version()).isEqualTo(1);
    }
}
