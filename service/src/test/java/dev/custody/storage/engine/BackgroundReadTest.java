package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.BlockBatch;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.Layers;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackgroundReadTest {
    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, StorageOptions.SMALL);

    /** The first read is fast, so only the batches keep the fold and the reuse of the log waiting. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowBatchesSeeBlocksOfTheirCallsAlthoughTheyAreOverwritten(boolean isInBase) {
        fixture.write(ROOT, TestBlocks.createData(0, 16, 1));
        if (isInBase) {
            fixture.finishBackgroundWork();
        }
        volume.setCold(true);
        readBlocks(0, 16);
        fixture.scheduler.runFor(Duration.ofMillis(100));
        fixture.append(StoreFixture.GROUP_ID, LayerCommand.createWrite(ROOT), TestBlocks.createData(0, 16, 2));
        fixture.sync();

        readBlocks(0, 1);
        fixture.getLoop().setFixedBackgroundDelay(Duration.ofMinutes(10));
        Map<Long, byte[]> contents = readBlocks(1, 10);
        fixture.applyAll();
        fixture.scheduler.runFor(Duration.ofMillis(1));
        fixture.getLoop().setMaxBackgroundDelay(Duration.ofMillis(1));
        fixture.finishBackgroundWork();
        assertThat(contents).isEmpty();
        fixture.scheduler.runFor(Duration.ofMinutes(21));

        assertThat(contents).hasSize(10).allSatisfy((address, content) -> {
            byte[] expected = new byte[BLOCK_BYTES];
            TestBlocks.createData(address, 1, 1).copyTo(address, 0, expected);
            assertThat(content).isEqualTo(expected);
        });
    }

    @Test
    void failsOnlyTheDamagedReadOfABatch() {
        fixture.write(ROOT, TestBlocks.createData(0, 16, 1));
        fixture.finishBackgroundWork();
        volume.setCold(true);
        readBlocks(0, 16);
        volume.write(fixture.getOnlyFile(FileKind.BASE_DATA), 5L * BLOCK_BYTES, ByteBuffer.allocate(BLOCK_BYTES));
        Map<Long, byte[]> contents = readBlocks(0, 16);

        fixture.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(contents).hasSize(15).doesNotContainKey(5L);
        assertThat(fixture.reportedDamage).isNotEmpty();
    }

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

    /** Starts one read for each block. The result gets their contents by address. */
    private Map<Long, byte[]> readBlocks(long startAddress, int blockCount) {
        Map<Long, byte[]> contents = new TreeMap<>();
        LongStream.range(startAddress, startAddress + blockCount)
                .forEach(address -> fixture.getLayers()
                        .readBlocks(ROOT, address, 1, content -> contents.put(address, content), _ -> {}));
        return contents;
    }
}
