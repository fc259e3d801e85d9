package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.awaitResult;
import static dev.custody.simulator.BackupFixture.startJob;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** South has staged the first chunk of a backup's copy when the link is cut for a minute. */
final class IdleCopyTest {
    @Test
    void resumesAfterShortCut() {
        checkCopyResumes(Duration.ZERO);
    }

    @Test
    @ExpectedToFail(
            value = "only the wall clock gives the idle time of an incoming copy",
            withExceptions = AssertionError.class)
    void resumesAfterShortCutWithForwardClockStep() {
        checkCopyResumes(Duration.ofDays(2));
    }

    private static void checkCopyResumes(Duration wallClockStep) {
        var fixture = new BackupFixture(1);
        PairFixture pair = fixture.pair;
        pair.link.setDropFilter(message -> message instanceof DeltaChunk chunk && chunk.startAddress() > 0);
        String requestId = startJob(pair.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        pair.scheduler.runFor(Duration.ofSeconds(5));
        pair.cutLink();
        pair.south.region().listNodes().forEach(node -> node.getProcess().loop().stepWallClock(wallClockStep));
        pair.scheduler.runFor(Duration.ofMinutes(1));

        List<Long> startAddresses = new ArrayList<>();
        pair.link.setDropFilter(message -> {
            if (message instanceof DeltaChunk chunk && chunk.delta().isBackupCopy()) {
                startAddresses.add(chunk.startAddress());
            }
            return false;
        });
        pair.link.healPartitions();

        assertThat(awaitResult(pair.north, requestId).outcome()).isEqualTo(Outcome.DONE);
        assertThat(startAddresses).isNotEmpty().doesNotContain(0L);
    }
}
