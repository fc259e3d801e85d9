package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.replication.ReplicationMessage.LeaseRequest;
import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A transfer of 100 entries a second, with a bound on its uncommitted entries, to replicas of unequal speed. */
class SlowMemberTest extends GroupFixture {
    private static final Duration ENTRY_INTERVAL = Duration.ofMillis(10);
    private static final Duration SLOW_DISK_DELAY = Duration.ofSeconds(1);
    private static final int MAX_UNCOMMITTED_COUNT = 48;

    private Duration firstNodeDelay = Duration.ZERO;

    @Test
    void keepsSlowFollowerInSync() {
        runTransfer(1);
        setDiskDelay("n2", SLOW_DISK_DELAY);

        checkPlacementIsStable();
    }

    @Test
    void keepsPrimaryWhosePayloadsAreLate() {
        checkPlacementIsStable();
        firstNodeDelay = Duration.ofMillis(400);

        checkPlacementIsStable();
    }

    @Test
    void keepsMembersWhoseHeartbeatsQueueBehindEntries() {
        runTransfer(3);
        region.getFabric().setDropFilter(message -> message instanceof LeaseRequest request && !request.batched());

        checkPlacementIsStable();
    }

    @Test
    void removesFollowerThatAnswersOnlyOnHeartbeatConnection() {
        runTransfer(3);
        long bootId = region.getNode("n2").getNodeId().bootId();
        region.getFabric()
                .setDropFilter(
                        message -> (message instanceof ReplicationBatch batch && batch.receiverBootId() == bootId)
                                || (message instanceof LeaseRequest request && !request.batched()));

        runTransfer(1);
        runForSeconds(35);

        assertThat(listInSyncNames()).containsExactly("n1", "n3");
    }

    private void checkPlacementIsStable() {
        int initialVersion = getPlacement().version();
        int initialCount = history.getAcknowledgedCount();
        runTransfer(8);
        assertThat(getPlacement().version()).isEqualTo(initialVersion);
        assertThat(history.getAcknowledgedCount()).isGreaterThan(initialCount);
    }

    private void setDiskDelay(String nodeName, Duration delay) {
        region.getNode(nodeName).getLoop().setMaxBackgroundDelay(delay);
    }

    private void runTransfer(int seconds) {
        for (int index = 0; index < Duration.ofSeconds(seconds).dividedBy(ENTRY_INTERVAL); index++) {
            submitEntry();
        }
    }

    private void submitEntry() {
        boolean hasRoom = region.listPrimaries(groupId).stream()
                .map(node -> (Primary) node.findStateMachine(groupId).getLog())
                .allMatch(primary -> primary.getLastIndex() - primary.getCommitIndex() < MAX_UNCOMMITTED_COUNT);
        if (hasRoom) {
            region.submitSharedWrite(groupId, name -> name.equals("n1") ? firstNodeDelay : Duration.ZERO);
        }
        region.getScheduler().runFor(ENTRY_INTERVAL);
    }
}
