package dev.custody.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.GroupStore;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CheckpointStateTest {
    private final StoreFixture fixture = new StoreFixture(new InMemoryVolume(), StorageOptions.DEFAULT);

    @Test
    void storesStateOfEntryThatIsAppliedWhileTheCheckpointIsPrepared() {
        fixture.write(StoreFixture.ROOT, TestBlocks.createData(0, 1, 1));
        fixture.appendWrite(TestBlocks.createData(1, 1, 2));
        GroupStore group = fixture.getGroup();
        group.setMachineStateSource(() -> {
            fixture.getLoop().execute(fixture::applyAll);
            return new byte[] {(byte) group.getAppliedIndex()};
        });

        fixture.scheduler.runUntil("the first checkpoint", () -> group.getAppliedIndex() == 2, Duration.ofMinutes(2));
        fixture.scheduler.runFor(Duration.ofMillis(500));
        fixture.restart();

        assertThat(fixture.getGroup().getAppliedIndex()).isEqualTo(2);
        assertThat(fixture.getGroup().getLoadedMachineState()).containsExactly(2);
    }
}
