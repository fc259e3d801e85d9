package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.BlockBatch;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.StorageOptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Zeroes in a layer that is never folded, because its parent is the fork of an empty backup. */
class ErasedRunsTest {
    private static final long BACKUP = 1;
    private static final long HEAD = 2;
    private static final int FORK_BLOCK_COUNT = 4;
    private static final int HEAD_BLOCK_COUNT = 200;

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, StorageOptions.SMALL);

    @ParameterizedTest
    @ValueSource(longs = {HEAD_BLOCK_COUNT, END_ADDRESS})
    void returnsSpaceOfErasedRunsAndKeepsBackup(long erasedEndAddress) {
        BlockBatch forkBlocks = TestBlocks.createData(0, FORK_BLOCK_COUNT, 1);
        BlockBatch laterBlock = TestBlocks.createData(7, 1, 3);
        fixture.write(ROOT, forkBlocks);
        fixture.createLayer(BACKUP, ROOT);
        fixture.createLayer(HEAD, ROOT);
        fixture.write(HEAD, TestBlocks.createData(0, HEAD_BLOCK_COUNT, 2));
        fixture.finishBackgroundWork();

        fixture.write(HEAD, TestBlocks.createZeroes(0, erasedEndAddress));
        fixture.write(HEAD, laterBlock);
        fixture.finishBackgroundWork();
        fixture.restart();

        assertThat(volume.getAllocatedBytes()).isLessThan(HEAD_BLOCK_COUNT / 10L * BLOCK_BYTES);
        assertThat(fixture.readVersions(BACKUP)).isEqualTo(TestBlocks.decodeVersions(forkBlocks));
        assertThat(fixture.readVersions(HEAD)).isEqualTo(TestBlocks.decodeVersions(laterBlock));
    }
}
