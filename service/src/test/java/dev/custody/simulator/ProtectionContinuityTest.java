package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.Names;
import dev.custody.model.Protection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group leaves {@code protected} only if its standby may be too old or has lost contact for good. */
class ProtectionContinuityTest {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(20);

    private final PairFixture pair = new PairFixture();

    @Test
    void staysProtectedWhileSenderFailsOver() {
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.findPrimary(pair.north).crash();

        assertThat(sampleStatuses(20)).extracting(Status::protection).containsOnly(Protection.PROTECTED);
    }

    @Test
    void staysProtectedWhileStandbyFailsOver() {
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.findPrimary(pair.south).getProcess().loop().pause();

        List<Status> statuses = sampleStatuses(20);

        assertThat(statuses).extracting(Status::protection).containsOnly(Protection.PROTECTED);
        assertThat(statuses.getLast().ageSeconds()).isZero();
    }

    @Test
    void showsSilentPrimaryAtOnceAndLeavesProtectionLater() {
        pair.link.setDropFilter(message -> message instanceof MirrorMessage);
        pair.writeBytes(pair.north, BLOCK_BYTES);

        Status status =
                pair.awaitStatus(pair.north, candidate -> !candidate.peer().reachable());

        assertThat(sampleStatuses(12)).extracting(Status::protection).containsOnly(Protection.PROTECTED);
        assertThat(sampleStatuses(4).getLast().protection()).isEqualTo(Protection.PEER_UNREACHABLE);
        assertThat(status.ageSeconds()).isPositive();
    }

    @Test
    void leavesProtectionAtCutAndRegainsItOnlyWithContact() {
        pair.cutLink();
        assertThat(sampleStatuses(4).getLast().protection()).isEqualTo(Protection.PEER_UNREACHABLE);

        pair.link.setDropFilter(message -> message instanceof MirrorMessage);
        pair.link.healPartitions();

        assertThat(sampleStatuses(5)).extracting(Status::protection).containsOnly(Protection.PEER_UNREACHABLE);
    }

    @Test
    void claimsNoProtectionAfterFailoverWithoutContact() {
        pair.link.setDropFilter(message -> message instanceof MirrorMessage);
        SimulatedNode follower = pair.listFollowers(pair.north).getFirst();
        pair.findPrimary(pair.north).crash();

        // A call through a random node could try the crashed one until the first 4 s have passed.
        Supplier<Status> readStatus = () -> {
            CompletableFuture<Status> status = follower.getProcess()
                    .client()
                    .call(Names.deriveGroupId(GROUP_NAME), new GroupRequest.GetStatus(), Site.RECOVERY_TIMEOUT);
            pair.scheduler.runUntil("the new primary answers", status::isDone, Site.RECOVERY_TIMEOUT);
            return status.join();
        };
        assertThat(readStatus.get().protection()).isEqualTo(Protection.UNKNOWN);
        assertThat(sampleStatuses(3, readStatus))
                .extracting(Status::protection)
                .containsOnly(Protection.UNKNOWN, Protection.PEER_UNREACHABLE);
        assertThat(sampleStatuses(10)).extracting(Status::protection).containsOnly(Protection.PEER_UNREACHABLE);
    }

    @ParameterizedTest
    @CsvSource({"20, true", "40, false"})
    void regainsProtectionBeforeFirstDeltaOnlyWithHalfOfObjectiveLeft(int cutSeconds, boolean isExpected) {
        pair.cutLink();
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(cutSeconds));
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk);
        pair.link.healPartitions();

        assertThat(sampleStatuses(5).stream().anyMatch(status -> status.protection() == Protection.PROTECTED))
                .isEqualTo(isExpected);
        pair.link.setDropFilter(_ -> false);
        pair.awaitMirrored();
    }

    private List<Status> sampleStatuses(int seconds) {
        return sampleStatuses(seconds, () -> pair.north.awaitStatus(GROUP_NAME));
    }

    private List<Status> sampleStatuses(int seconds, Supplier<Status> readStatus) {
        List<Status> statuses = new ArrayList<>();
        long endMillis = pair.scheduler.getTimeMillis() + seconds * 1000L;
        while (pair.scheduler.getTimeMillis() < endMillis) {
            statuses.add(readStatus.get());
            pair.scheduler.runFor(SAMPLE_INTERVAL);
        }
        return statuses;
    }
}
