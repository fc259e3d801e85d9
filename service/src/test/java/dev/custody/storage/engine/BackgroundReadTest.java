package dev.custody.storage.engine;

import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.BlockBatch;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.Layers;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackgroundReadTest {
    private final StoreFixture fixture = new StoreFixture(new InMemoryVolume(), StorageOptions.SMALL);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowReadSeesBlocksOfItsCallAlthoughTheyAreOverwritten(boolean isInBase) {
        fixture.write(ROOT, TestBlocks.createData(0, 2, 1));
        if (isInBase) {
            fixture.finishBackgroundWork();
        }
        List<BlockBatch> results = new ArrayList<>();
        fixture.getLoop().setMaxBackgroundDelay(Duration.ofMinutes(10));
        fixture.getLayers()
                .readChangesInBackground(
                        new Layers.Query(Layers.EMPTY, ROOT, 0, 2, 2, 2),
                        _ -> {},
                        slice -> results.add(slice.blocks()),
                        fixture.reportedDamage::add);
        fixture.getLoop().setMaxBackgroundDelay(Duration.ofMillis(1));

        fixture.write(ROOT, TestBlocks.createData(0, 2, 2));
        fixture.finishBackgroundWork();
        assertThat(results).as("results before the slow read has run").isEmpty();
        fixture.scheduler.runFor(Duration.ofMinutes(21));

        assertThat(results).hasSize(1);
        assertThat(TestBlocks.decodeVersions(results.getFirst()).values()).containsExactly(1L, 1L);
        assertThat(fixture.listFiles(FileKind.SEGMENT)).isEmpty();
    }
}
