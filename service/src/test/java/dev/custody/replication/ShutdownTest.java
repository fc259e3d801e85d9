package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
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
    void handsOverManyGroupsGraduallyWhileTheRestCommit() {
        List<UUID> groupIds = Stream.generate(() -> region.createGroup(List.of("n1", "n2", "n3")))
                .limit(200)
                .toList();
        runForSeconds(3);
        ReplicaNode node = region.getNode("n1");

        node.beginShutdown();
        region.getScheduler().runFor(MAX_COMMIT_DELAY);

        List<UUID> waitingIds = groupIds.stream()
                .filter(id -> region.listPrimaries(id).contains(node))
                .toList();
        assertThat(waitingIds).hasSizeBetween(150, 190);
        region.commitWrites(waitingIds.getLast(), 1);
        assertThat(region.listPrimaries(waitingIds.getLast())).containsExactly(node);
        runForSeconds(2);
        assertThat(node.countPendingHandovers()).isZero();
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
