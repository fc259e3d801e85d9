package dev.custody.group.delta;

import static dev.custody.runtime.flow.FollowerWindow.MIN_WINDOW_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.runtime.flow.FollowerWindow;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FollowerShareTest {
    private static final long QUICK_DELAY_MILLIS = 10;
    private static final long LATE_DELAY_MILLIS = 1_000;

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final FollowerWindow firstWindow = new FollowerWindow();
    private final FollowerWindow sharedWindow = new FollowerWindow();
    private final FollowerShare share = createShare(firstWindow);

    @Test
    void scalesTheWindowTowardsTheTargetDelay() {
        growWindow(share);
        long grownBytes = firstWindow.getWindowBytes();
        assertThat(grownBytes).isGreaterThan(4 << 20);

        commitBytes(share, grownBytes, LATE_DELAY_MILLIS);

        assertThat(firstWindow.getWindowBytes()).isEqualTo(grownBytes / 2);
    }

    @Test
    void transferToFastFollowersStartsBesideALateOne() {
        commitBytes(share, MIN_WINDOW_BYTES, LATE_DELAY_MILLIS);
        long lateBytes = share.getAvailableBytes();
        share.setUncommittedBytes(lateBytes);
        FollowerShare fastShare = createShare(new FollowerWindow());

        growWindow(fastShare);

        assertThat(fastShare.getAvailableBytes()).isGreaterThan(2 << 20);
        assertThat(share.getAvailableBytes()).isZero();
    }

    @Test
    void stalledTransferLeavesOthersASmallWindow() {
        growWindow(share);
        share.setUncommittedBytes(share.getAvailableBytes());
        FollowerShare otherShare = createShare(firstWindow);
        assertThat(otherShare.getAvailableBytes()).isZero();

        share.releaseAfterStall();

        assertThat(otherShare.getAvailableBytes()).isEqualTo(2 * MIN_WINDOW_BYTES);
    }

    @Test
    void restartsWithASmallWindowAfterAnIdlePeriod() {
        growWindow(share);
        scheduler.runFor(Duration.ofSeconds(3));

        share.setUncommittedBytes(MIN_WINDOW_BYTES);

        assertThat(share.getAvailableBytes()).isEqualTo(MIN_WINDOW_BYTES);
    }

    private FollowerShare createShare(FollowerWindow ownWindow) {
        var newShare = new FollowerShare(loop);
        newShare.setWindows(List.of(ownWindow, sharedWindow), FollowerWindow.SHORT_QUEUE_MILLIS);
        return newShare;
    }

    private static void growWindow(FollowerShare share) {
        for (int round = 0; round < 4; round++) {
            commitBytes(share, share.getAvailableBytes(), QUICK_DELAY_MILLIS);
        }
    }

    private static void commitBytes(FollowerShare share, long byteCount, long delayMillis) {
        share.setUncommittedBytes(byteCount);
        share.recordCommit(byteCount, delayMillis);
        share.setUncommittedBytes(0);
    }
}
