package dev.custody.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.ChangeScope;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PauseMonitorTest {
    private static final ChangeScope SCOPE = ChangeScope.createForApply(List.of("a"));

    private final InMemoryChangeRequestCounter counter = new InMemoryChangeRequestCounter();
    private long nowMillis;
    private final PauseMonitor monitor = new PauseMonitor(counter, () -> nowMillis);

    @BeforeEach
    void sampleEarlierChange() {
        recordChange(SCOPE);
        sampleFor(1_000);
    }

    @Test
    void supersedesBacklogOfPauseWithRelatedChange() {
        nowMillis += 5_000;
        recordChange(SCOPE);
        long arrivalMillis = nowMillis;
        assertThat(isSuperseded(arrivalMillis)).as("before the next sample").isTrue();

        sampleFor(10_000);

        assertThat(isSuperseded(arrivalMillis)).isTrue();
        assertThat(isSuperseded(nowMillis)).isFalse();
    }

    @Test
    void ignoresUnrelatedChangesAndThoseOutsideThePause() {
        recordChange(SCOPE);
        assertThat(isSuperseded(nowMillis)).isFalse();
        sampleFor(500);
        nowMillis += 5_000;
        recordChange(ChangeScope.createForApply(List.of("b")));
        sampleFor(500);

        recordChange(SCOPE);

        assertThat(isSuperseded(nowMillis)).isFalse();
    }

    @Test
    void remembersPauseThatAnotherFollowsAtOnce() {
        nowMillis += 5_000;
        recordChange(SCOPE);
        sampleFor(500);
        nowMillis += 5_000;
        sampleFor(500);

        assertThat(isSuperseded(nowMillis)).isTrue();
    }

    @Test
    void doesNotSupersedeRequestByItsOwnChange() {
        recordChange(SCOPE);
        nowMillis += 5_000;

        assertThat(monitor.isSupersededDuringPause(SCOPE, nowMillis, counter.readCount(), counter.readTable()))
                .isFalse();
    }

    private boolean isSuperseded(long arrivalMillis) {
        return monitor.isSupersededDuringPause(SCOPE, arrivalMillis, 0, counter.readTable());
    }

    private void recordChange(ChangeScope scope) {
        counter.tryStoreTable(counter.readTable().recordChange(scope));
    }

    private void sampleFor(long durationMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
            nowMillis += PauseMonitor.SAMPLE_INTERVAL.toMillis();
            monitor.takeSample();
        }
    }
}
