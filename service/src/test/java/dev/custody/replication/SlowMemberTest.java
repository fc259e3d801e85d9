package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A transfer of 100 entries a second, with a bound on its uncommitted entries, to replicas of unequal speed. */
class SlowMemberTest extends GroupFixture {
    private static final Duration ENTRY_INTERVAL = Duration.ofMillis(10);
    private static final Duration SLOW_DISK_DELAY = Duration.ofSeconds(1);

    private int maxUncommittedCount = 48;
    private Duration firstNodeDelay = Duration.ZERO;

    @Test
    void removesASlowFollowerAndAdmitsItAfterItHasCaughtUp() {
        runTransfer(true, 1);
        setDiskDelay("n2", SLOW_DISK_DELAY);
        int initialVersion = getPlacement().version();

        while (getPlacement().version() == initialVersion) {
            assertThat(history.getAcknowledgedCount())
                    .as("entries before the removal")
                    .isLessThan(400);
            submitEntry(true);
        }

        assertThat(listInSyncNames()).containsExactlyInAnyOrder("n1", "n3");
        int initialCount = history.getAcknowledgedCount();
        // These small entries all fit in its window, so commits wait for it again after 2 s.
        runTransfer(true, 1);
        assertThat(history.getAcknowledgedCount() - initialCount).isGreaterThanOrEqualTo(100);

        setDiskDelay("n2", Duration.ofMillis(2));
        region.waitForConvergence();
    }

    @Test
    void keepsASlowFollowerUnlessTheEntriesAreUrgent() {
        runTransfer(false, 1);
        setDiskDelay("n2", SLOW_DISK_DELAY);

        checkPlacementIsStable(false);
    }

    @Test
    void keepsASlowFollowerThatHoldsTheSecondCopy() {
        cutPower("n3");
        runTransfer(true, 4);
        setDiskDelay("n2", SLOW_DISK_DELAY);

        checkPlacementIsStable(true);
    }

    @Test
    void keepsAFollowerThatLagsWithoutLoweringTheRate() {
        maxUncommittedCount = Integer.MAX_VALUE;
        setDiskDelay("n2", SLOW_DISK_DELAY);

        checkPlacementIsStable(true);
    }

    @Test
    void handsOverIfPayloadsQueueInFrontOfThePrimaryAlone() {
        checkPlacementIsStable(true);
        firstNodeDelay = Duration.ofMillis(400);

        runTransfer(true, 5);

        assertThat(getPlacement().primary().name()).isEqualTo("n2");
        assertThat(listInSyncNames()).hasSize(3);
        runForSeconds(1);
        region.waitForConvergence();
    }

    private void checkPlacementIsStable(boolean isUrgent) {
        int initialVersion = getPlacement().version();
        runTransfer(isUrgent, 8);
        assertThat(getPlacement().version()).isEqualTo(initialVersion);
    }

    private void setDiskDelay(String nodeName, Duration delay) {
        region.getNode(nodeName).getLoop().setMaxBackgroundDelay(delay);
    }

    private void runTransfer(boolean isUrgent, int seconds) {
        for (int index = 0; index < Duration.ofSeconds(seconds).dividedBy(ENTRY_INTERVAL); index++) {
            submitEntry(isUrgent);
        }
    }

    private void submitEntry(boolean isUrgent) {
        boolean hasRoom = region.listPrimaries(groupId).stream()
                .map(node -> (Primary) node.findStateMachine(groupId).getLog())
                .allMatch(primary -> primary.getLastIndex() - primary.getCommitIndex() < maxUncommittedCount);
        if (hasRoom) {
            region.submitSharedWrite(groupId, isUrgent, name -> name.equals("n1") ? firstNodeDelay : Duration.ZERO);
        }
        region.getScheduler().runFor(ENTRY_INTERVAL);
    }
}
