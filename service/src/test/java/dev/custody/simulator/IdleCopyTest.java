package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.awaitResult;
import static dev.custody.simulator.BackupFixture.startJob;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.transport.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** South has staged the first chunk of a backup's copy when the link is cut for a minute. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class IdleCopyTest {
    @Parameter
    boolean splitMirroring;

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void resumesAfterShortCut(int wallClockStepDays) {
        assertThat(listChunkAddressesAfterCut(loop -> loop.stepWallClock(Duration.ofDays(wallClockStepDays))))
                .isNotEmpty()
                .doesNotContain(0L);
    }

    @Test
    void startsAgainAfterLongCut() {
        assertThat(listChunkAddressesAfterCut(loop -> loop.skipTime(Duration.ofDays(2))))
                .contains(0L);
    }

    private List<Long> listChunkAddressesAfterCut(Consumer<SimulatedEventLoop> changeClock) {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        PairFixture pair = fixture.pair;
        pair.link.setDropFilter(message -> message instanceof DeltaChunk chunk && chunk.startAddress() > 0);
        String requestId = startJob(pair.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        pair.scheduler.runFor(Duration.ofSeconds(5));
        pair.cutLink();
        pair.scheduler.runFor(Duration.ofSeconds(20));
        pair.south
                .region()
                .listNodes()
                .forEach(node -> changeClock.accept(node.getProcess().loop()));
        pair.scheduler.runFor(Duration.ofMinutes(1));

        List<Long> startAddresses = new ArrayList<>();
        Predicate<Message> isForkChunk = BackupFixture.createForkChunkFilter();
        pair.link.setDropFilter(message -> {
            if (message instanceof DeltaChunk chunk && chunk.delta().isBackupCopy() && !isForkChunk.test(chunk)) {
                startAddresses.add(chunk.startAddress());
            }
            return false;
        });
        pair.link.healPartitions();

        assertThat(awaitResult(pair.north, requestId).outcome()).isEqualTo(Outcome.DONE);
        return startAddresses;
    }
}
