package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShutdownTest extends GroupFixture {
    /** Far below the failure detector's timeout, in virtual time. */
    private static final Duration MAX_COMMIT_DELAY = Duration.ofMillis(200);

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2", "n3"})
    void commitsWithoutWaitingForMemberThatAnnouncedItsExit(String nodeName) {
        ReplicaNode node = region.getNode(nodeName);
        node.beginShutdown();
        assertThat(node.countPendingHandovers()).isEqualTo(1);
        runForSeconds(1);
        assertThat(node.countPendingHandovers()).isZero();
        assertThat(listInSyncNames()).hasSize(2).doesNotContain(nodeName);

        node.kill();
        int acknowledgedCount = history.getAcknowledgedCount();
        region.submitWrite(groupId, 0);
        region.getScheduler().runFor(MAX_COMMIT_DELAY);
        assertThat(history.getAcknowledgedCount()).isEqualTo(acknowledgedCount + 1);

        node.start();
        runLoadUntilFullyReplicated();
    }

    @Test
    void keepsStoppingMemberThatIsOneOfTheLastTwo() {
        region.getNode("n3").kill();
        runForSeconds(3);

        region.getNode("n2").beginShutdown();
        runForSeconds(1);

        assertThat(region.getNode("n2").countPendingHandovers()).isZero();
        assertThat(listInSyncNames()).containsExactly("n1", "n2");
        region.commitWrites(groupId, 1);
    }

    @Test
    void noMemberWaitsWhenAllAreStopping() {
        region.listNodes().forEach(ReplicaNode::beginShutdown);
        runForSeconds(1);

        assertThat(region.listNodes()).allMatch(node -> node.countPendingHandovers() == 0);
        cutPower("n1", "n2", "n3");
        startNodes("n1", "n2", "n3");
        runLoadUntilFullyReplicated();
    }
}
