package dev.custody.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class LowLatencyThreadFactoryTest {
    @Test
    void shortensTheSliceOfLoopsAndSyncsButNotOfTheThreadsThatTheyCreate() {
        long defaultNanos = LowLatencyThreadFactory.readSliceNanos();
        assumeTrue(defaultNanos > LowLatencyThreadFactory.SLICE_NANOS, "custom slices need Linux 6.12");
        var loopNanos = new CompletableFuture<Long>();
        var syncNanos = new CompletableFuture<Long>();
        var backgroundNanos = new CompletableFuture<Long>();

        try (var loops = new ShardLoops(loopNanos::completeExceptionally)) {
            EventLoop loop = loops.getLoop(0);
            loop.execute(() -> {
                loop.runWithLowLatency(LowLatencyThreadFactory::readSliceNanos, syncNanos::complete);
                loop.runInBackground(LowLatencyThreadFactory::readSliceNanos, backgroundNanos::complete);
                loopNanos.complete(LowLatencyThreadFactory.readSliceNanos());
            });

            assertThat(loopNanos.join()).isEqualTo(LowLatencyThreadFactory.SLICE_NANOS);
            assertThat(syncNanos.join()).isEqualTo(LowLatencyThreadFactory.SLICE_NANOS);
            assertThat(backgroundNanos.join()).isEqualTo(defaultNanos);
        }
    }
}
