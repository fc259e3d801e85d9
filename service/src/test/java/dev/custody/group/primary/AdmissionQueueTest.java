package dev.custody.group.primary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.custody.runtime.flow.WaitReason;
import dev.custody.runtime.flow.WaitTimes;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionQueueTest {
    private static final int MIB = 1 << 20;
    private static final UUID HEAVY_ID = new UUID(1, 0);
    private static final UUID LIGHT_ID = new UUID(2, 0);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private double backlog;
    private final WriteAdmission admission = new WriteAdmission(loop, () -> backlog, new WaitTimes());
    private final LogLimits heavyLimits = new LogLimits(loop, admission, HEAVY_ID);
    private final LogLimits lightLimits = new LogLimits(loop, admission, LIGHT_ID);
    private final AdmissionQueue heavyQueue = new AdmissionQueue(admission, admission.createWriteMeter());
    private final AdmissionQueue lightQueue = new AdmissionQueue(admission, admission.createWriteMeter());
    private final List<Integer> admittedIndexes = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"0.2, 1024", "0.5, 256", "0.8, 64", "0.95, 13.5"})
    void lowersRateGraduallyWithBacklog(double storeBacklog, double expectedMibPerSecond) {
        backlog = storeBacklog;
        submitHeavyWrites(10_000);

        for (int second = 0; second < 3; second++) {
            int previousCount = admittedIndexes.size();
            scheduler.runFor(Duration.ofSeconds(1));
            assertThat((double) admittedIndexes.size() - previousCount)
                    .isCloseTo(expectedMibPerSecond, withinPercentage(15));
        }
        assertThat(admittedIndexes).isSorted();
    }

    @Test
    void admitsLightGroupAtOnceWhileHeavyGroupWaits() {
        backlog = 0.95;
        submitHeavyWrites(100);
        List<Integer> lightIndexes = new ArrayList<>();

        IntStream.range(0, 100).forEach(index -> {
            lightQueue.submitWrite(() -> lightLimits.runIfWithinLimits(() -> {
                lightLimits.recordLoggedBytes(4096);
                lightIndexes.add(index);
            }));
            assertThat(lightIndexes).endsWith(index);
            scheduler.runFor(Duration.ofMillis(10));
        });

        assertThat(heavyQueue.hasWaitingWrites()).isTrue();
    }

    @Test
    void admitsNothingAtMaximumBacklog() {
        backlog = 1;
        submitHeavyWrites(3);
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(admittedIndexes).isEmpty();

        backlog = 0;
        scheduler.runFor(Duration.ofMillis(20));
        assertThat(admittedIndexes).containsExactly(0, 1, 2);
    }

    @Test
    void boundsUncommittedBytesOnlyWhileAnotherGroupWrites() {
        int windowCount = (int) (LogLimits.MAX_UNCOMMITTED_BYTES / MIB);
        admission.recordWriter(LIGHT_ID);
        admission.recordWriter(HEAVY_ID);
        submitHeavyWrites(16);
        assertThat(admittedIndexes).hasSize(windowCount);

        heavyLimits.addUncommittedBytes(-MIB);
        scheduler.runFor(Duration.ofMillis(100));
        assertThat(admittedIndexes).hasSize(windowCount + 1);

        scheduler.runFor(Duration.ofMillis(WriteAdmission.WRITER_TIMEOUT_MILLIS));
        assertThat(admittedIndexes).hasSize(16);
    }

    @Test
    void runsNoWriteAfterClose() {
        backlog = 1;
        submitHeavyWrites(1);
        heavyQueue.close();
        backlog = 0;
        submitHeavyWrites(1);

        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(admittedIndexes).isEmpty();
    }

    @Test
    void attributesWaitTimeOfAllWritesToReasonOfFirst() {
        long startMillis = loop.getMonotonicMillis();
        heavyQueue.submitWrite(() -> loop.getMonotonicMillis() < startMillis + 1_000 ? WaitReason.SPACE : null);
        backlog = 1;
        submitHeavyWrites(2);
        scheduler.runFor(Duration.ofSeconds(3));
        backlog = 0;
        scheduler.runFor(Duration.ofSeconds(3));

        WaitTimes times = admission.getWriteWaitTimes();
        assertThat(times.getMillis(WaitReason.SPACE)).isCloseTo(3 * 1_000L, withinPercentage(2));
        assertThat(times.getMillis(WaitReason.STORE_BACKLOG)).isCloseTo(2 * 2_000L, withinPercentage(2));
        assertThat(times.getMillis(WaitReason.UNCOMMITTED_BYTES)).isZero();
    }

    private void submitHeavyWrites(int writeCount) {
        IntStream.range(0, writeCount)
                .forEach(index -> heavyQueue.submitWrite(() -> heavyLimits.runIfWithinLimits(() -> {
                    heavyLimits.recordLoggedBytes(MIB);
                    heavyLimits.addUncommittedBytes(MIB);
                    admittedIndexes.add(index);
                })));
    }
}
