package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.Layers;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.layer.Base;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group with a chain of forks, each with a backup as one child and the next fork or the head as the other. */
class RetainedBackupsTest {
    private static final int BACKUP_COUNT = 20;
    private static final long HEAD = 2 * BACKUP_COUNT;

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, StorageOptions.SMALL);
    private final Map<Long, Long> expectedVersions = new TreeMap<>();

    @BeforeEach
    void createBackups() {
        for (long forkId = ROOT; forkId < HEAD; forkId += 2) {
            fixture.createLayer(forkId + 1, forkId);
            fixture.write(forkId + 1, TestBlocks.createData(0, 10, forkId + 1));
            fixture.createLayer(forkId + 2, forkId);
            fixture.write(forkId + 2, TestBlocks.createData(forkId, 3, forkId + 2));
            expectedVersions.putAll(TestBlocks.decodeVersions(TestBlocks.createData(forkId, 3, forkId + 2)));
        }
        fixture.setFoldTarget(HEAD);
        fixture.finishBackgroundWork();
    }

    @Test
    void readsHeadFromBaseAloneAlsoAfterRestart() {
        assertHeadIsFolded();

        fixture.restart();

        assertHeadIsFolded();
    }

    @Test
    void returnsSpaceOfDroppedBackups() {
        fixture.retainLayers(HEAD);
        fixture.finishBackgroundWork();

        assertThat(volume.getAllocatedBytes()).isEqualTo((expectedVersions.size() + 4L) * BLOCK_BYTES);
        assertThat(fixture.readVersions(HEAD)).isEqualTo(expectedVersions);
    }

    @Test
    void keepsHeadFoldedWhenOldestBackupsAreDropped() {
        fixture.retainLayers(LongStream.rangeClosed(BACKUP_COUNT, HEAD).boxed().toArray(Long[]::new));
        fixture.finishBackgroundWork();

        assertThat(fixture.listFiles(FileKind.BASE_DATA)).hasSize(1);
        assertHeadIsFolded();
    }

    private void assertHeadIsFolded() {
        assertThat(((DiskGroupStore) fixture.getGroup()).getTree().listSources(Layers.EMPTY, HEAD))
                .singleElement()
                .isInstanceOf(Base.class);
        assertThat(fixture.readVersions(HEAD)).isEqualTo(expectedVersions);
    }
}
