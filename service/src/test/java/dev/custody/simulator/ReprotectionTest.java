package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.Job;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.Delta;
import dev.custody.mirror.MirrorMessage;
import dev.custody.mirror.PeerReport;
import dev.custody.model.Blocks;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.Reprotection;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A resync's job waits for its group's protection, and records how that wait ended. */
class ReprotectionTest {
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(30);

    private final PairFixture pair = new PairFixture();

    @BeforeEach
    void standDownWithPausedMirror() {
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.writeBytes(pair.south, Blocks.BLOCK_BYTES);
        pair.runJob(pair.south, JobAction.PAUSE_MIRROR);
        pair.runJob(pair.north, JobAction.RESYNC);
        pair.scheduler.runFor(OBSERVATION_TIME);
        assertThat(pair.north.operator().getLatestResult().outcome()).isEqualTo(Outcome.DONE);
    }

    @Test
    void awaitsProtectionThroughPauseCutAndRestart() {
        assertThat(readReprotection()).isEqualTo(Reprotection.BLOCKED);
        pair.cutLink();
        pair.runJob(pair.south, JobAction.RESUME_MIRROR);
        pair.restartRegion(pair.north, _ -> {});
        pair.scheduler.runFor(OBSERVATION_TIME);
        assertThat(readReprotection()).isEqualTo(Reprotection.PEER_UNREACHABLE);
        assertThat(getResyncJob().isIdle()).isFalse();

        pair.link.healPartitions();
        awaitSettledJob();

        assertThat(pair.south.awaitStatus(GROUP_NAME).protection()).isEqualTo(Protection.PROTECTED);
        assertThat(getResyncJob().unprotectedGroups()).isEmpty();
    }

    @Test
    void recordsTakeoverBeforeProtectionAsSuperseded() {
        pair.runJob(pair.north, JobAction.TAKEOVER);

        awaitSettledJob();

        assertThat(getResyncJob().unprotectedGroups()).isEqualTo(Map.of(0, Reprotection.SUPERSEDED));
    }

    @Test
    void recordsProtectionThatEndsBetweenTwoPolls() {
        pair.runJob(pair.south, JobAction.RESUME_MIRROR);
        pair.awaitStatus(pair.north, status -> status.peer().protection() == Protection.PROTECTED);
        pair.runJob(pair.north, JobAction.TAKEOVER);
        assertThat(readReprotection()).isEqualTo(Reprotection.PROTECTED);

        awaitSettledJob();

        assertThat(getResyncJob().unprotectedGroups()).isEmpty();
    }

    @Test
    void newPrimaryReportsTotalBytesWithoutPeerReport() {
        pair.cutLink();
        pair.restartRegion(pair.north, _ -> {});

        var request = new GroupRequest.GetResyncProgress(getResyncJob().getRequestId());
        assertThat(pair.north.awaitReply(GROUP_NAME, request).totalBytes()).isEqualTo(Blocks.BLOCK_BYTES);
    }

    @Test
    void reportsPriorityChangeAfterFirstDeltaUntilGroupIsProtected() {
        var lastReport = new AtomicReference<PeerReport>();
        var firstDelta = new AtomicReference<Delta>();
        var deliverableDeltaCount = new AtomicInteger();
        pair.link.setDropFilter(message -> {
            if (message instanceof MirrorMessage.CustodyQuery query
                    && query.report().record().custody().isStandby()) {
                lastReport.set(query.report());
            }
            if (message instanceof MirrorMessage.DeltaChunk chunk) {
                firstDelta.compareAndSet(null, chunk.delta());
                return deliverableDeltaCount.get() < (chunk.delta().equals(firstDelta.get()) ? 1 : 2);
            }
            return false;
        });
        pair.runJob(pair.south, JobAction.RESUME_MIRROR);
        pair.scheduler.runUntil("the first delta starts", () -> firstDelta.get() != null, Site.RECOVERY_TIMEOUT);
        pair.writeBytes(pair.south, Blocks.BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(70));
        deliverableDeltaCount.set(1);
        pair.scheduler.runFor(OBSERVATION_TIME);
        assertThat(readReprotection()).isEqualTo(Reprotection.CATCHING_UP);

        pair.north.awaitReply(
                GROUP_NAME, new GroupRequest.PrioritizeResync(getResyncJob().getRequestId(), 1, 1));
        pair.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(lastReport.get().resyncPriority()).isEqualTo(1);

        deliverableDeltaCount.set(2);
        awaitSettledJob();
        pair.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(lastReport.get().resyncPriority()).isNull();
    }

    @Test
    void reportsSurvivorsWritesSinceSnapshotForForecast() {
        pair.link.setDropFilter(MirrorMessage.DeltaChunk.class::isInstance);
        pair.runJob(pair.south, JobAction.RESUME_MIRROR);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        pair.writeBytes(pair.south, 2 * Blocks.BLOCK_BYTES);
        var request = new GroupRequest.GetResyncProgress(getResyncJob().getRequestId(), 1);
        pair.north.awaitReply(GROUP_NAME, request);
        pair.scheduler.runFor(Duration.ofSeconds(1));

        GroupReply.ResyncProgress progress = pair.north.awaitReply(GROUP_NAME, request);

        assertThat(progress.backlog().remainingBytes()).isEqualTo(Blocks.BLOCK_BYTES);
        assertThat(progress.backlog().nextDeltaBytes()).isBetween(2L * Blocks.BLOCK_BYTES, 3L * Blocks.BLOCK_BYTES);
        assertThat(progress.backlog().snapshotAgeMillis()).isGreaterThan(10_000);
        assertThat(progress.nodes()).hasSize(4).doesNotHaveDuplicates();
    }

    private void awaitSettledJob() {
        pair.scheduler.runUntil("the job is settled", () -> getResyncJob().isIdle(), Site.RECOVERY_TIMEOUT);
    }

    private Reprotection readReprotection() {
        return pair.north
                .awaitReply(
                        GROUP_NAME,
                        new GroupRequest.GetResyncProgress(getResyncJob().getRequestId()))
                .reprotection();
    }

    private Job getResyncJob() {
        return pair.north.operator().listJobs().getFirst();
    }
}
