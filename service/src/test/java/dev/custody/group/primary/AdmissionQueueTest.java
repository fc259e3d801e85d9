package dev.custody.group.primary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.custody.runtime.flow.TrafficClass;
import dev.custody.runtime.flow.WaitReason;
import dev.custody.runtime.flow.WaitTimes;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.storage.Backlog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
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
    private final WriteAdmission admission =
            new WriteAdmission(loop, () -> new Backlog(backlog, true), new WaitTimes());
    private final LogLimits heavyLimits = new LogLimits(admission, HEAVY_ID);
    private final LogLimits lightLimits = new LogLimits(admission, LIGHT_ID);
    private final AdmissionQueue heavyQueue = heavyLimits.createQueue(admission.createWriteMeter());
    private final AdmissionQueue lightQueue = lightLimits.createQueue(admission.createWriteMeter());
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
                admission.chargeEntry(lightLimits, TrafficClass.FOREGROUND, 4096, 1);
                lightIndexes.add(index);
            }));
            assertThat(lightIndexes).endsWith(index);
            scheduler.runFor(Duration.ofMillis(10));
        });

        assertThat(heavyQueue.hasWaitingWrites()).isTrue();
    }

    @Test
    void sharesOneBudgetAmongAllGroups() {
        backlog = 0.5;
        List<LongAdder> byteCounts = IntStream.range(0, 100)
                .mapToObj(index -> startWriter(index, TrafficClass.FOREGROUND, 128 << 10))
                .toList();

        scheduler.runFor(Duration.ofSeconds(10));

        assertThat(byteCounts)
                .allSatisfy(count -> assertThat(count.sum()).isCloseTo(2_560L * MIB / 100, withinPercentage(5)));
    }

    @Test
    void dividesBudgetByCostAndTrafficClass() {
        backlog = 0.5;
        LongAdder sequentialBytes = startWriter(1, TrafficClass.FOREGROUND, MIB);
        LongAdder scatteredBytes = startWriter(2, TrafficClass.FOREGROUND, 4096);
        LongAdder mirroredBytes = startWriter(3, TrafficClass.MIRROR, MIB);

        scheduler.runFor(Duration.ofSeconds(3));

        assertThat(sequentialBytes.sum()).isCloseTo(256L * MIB, withinPercentage(5));
        assertThat(scatteredBytes.sum()).isCloseTo(256L * MIB / Backlog.SEEK_BLOCK_COUNT, withinPercentage(5));
        assertThat(mirroredBytes.sum()).isCloseTo(256L * MIB, withinPercentage(5));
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

    /** Returns the admitted bytes of a group that always has a waiting write. */
    private LongAdder startWriter(int groupIndex, TrafficClass trafficClass, int byteCount) {
        var limits = new LogLimits(admission, new UUID(3, groupIndex));
        AdmissionQueue queue = limits.createQueue(admission.createWriteMeter());
        var admittedBytes = new LongAdder();
        for (int count = 0; count < (1 << 30) / Math.max(byteCount, 64 << 10); count++) {
            queue.submitWrite(() -> limits.runIfWithinLimits(() -> {
                admission.chargeEntry(limits, trafficClass, byteCount, 1);
                admittedBytes.add(byteCount);
            }));
        }
        return admittedBytes;
    }

    private void submitHeavyWrites(int writeCount) {
        IntStream.range(0, writeCount)
                .forEach(index -> heavyQueue.submitWrite(() -> heavyLimits.runIfWithinLimits(() -> {
                    admission.chargeEntry(heavyLimits, TrafficClass.FOREGROUND, MIB, 1);
                    heavyLimits.addUncommittedBytes(MIB);
                    admittedIndexes.add(index);
                })));
    }
}
