package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.custody.model.BlockBatch;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamageTest {
    private static final long ROOT = StoreFixture.ROOT;
    private static final long CHILD = 1;
    private static final BlockBatch BLOCKS = TestBlocks.createData(10, 3, 7);

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, StorageOptions.SMALL);

    @ParameterizedTest
    @ValueSource(strings = {"SEGMENT", "RUN", "BASE_DATA"})
    void detectsAndRepairsFlippedDataBit(FileKind kind) {
        long layerId = storeBlocksIn(kind);
        flipBitInMiddleBlock(kind);

        CorruptDataException damage = expectDamage(layerId);

        assertThat(damage.getDamagedBlocks()).isEqualTo(new DamagedBlocks(layerId, 11, 12));
        assertThat(fixture.read(layerId, 12, 1).getDataBlockCount()).isEqualTo(1);
        assertThat(fixture.repairBlocks(damage, TestBlocks.createData(10, 3, 8)))
                .isFalse();
        assertThat(fixture.repairBlocks(damage, BLOCKS)).isTrue();
        volume.crash(new SplittableRandom(1));
        fixture.restart();
        fixture.applyAll();
        assertThat(fixture.read(layerId, 10, 3).getBytes()).isEqualTo(BLOCKS.getBytes());
    }

    @Test
    void repairsSharedBlockForEveryLayer() {
        storeBlocksIn(FileKind.BASE_DATA);
        fixture.createLayer(CHILD, ROOT);
        fixture.createLayer(2, ROOT);
        fixture.write(2, TestBlocks.createData(11, 1, 9));
        flipBitInMiddleBlock(FileKind.BASE_DATA);

        assertThat(fixture.repairBlocks(expectDamage(CHILD), BLOCKS)).isTrue();

        assertThat(fixture.readVersions(ROOT)).isEqualTo(Map.of(10L, 7L, 11L, 7L, 12L, 7L));
        assertThat(fixture.readVersions(2)).isEqualTo(Map.of(10L, 7L, 11L, 9L, 12L, 7L));
    }

    @Test
    void carriesDamageThroughFlushAndFoldAndReportsIt() {
        storeBlocksIn(FileKind.SEGMENT);
        flipBitInMiddleBlock(FileKind.SEGMENT);

        fixture.finishBackgroundWork();

        assertThat(fixture.listFiles(FileKind.SEGMENT)).isEmpty();
        assertThat(fixture.listFiles(FileKind.RUN)).isEmpty();
        DamagedBlocks damaged = new DamagedBlocks(ROOT, 11, 12);
        assertThat(fixture.reportedDamage)
                .extracting(CorruptDataException::getDamagedBlocks)
                .containsOnly(damaged);
        assertThat(expectDamage(ROOT).getDamagedBlocks()).isEqualTo(damaged);
        assertThat(fixture.repairBlocks(expectDamage(ROOT), BLOCKS)).isTrue();
    }

    @Test
    void neverReturnsWrongDataAfterAnyFlipInRunMetadata() {
        storeBlocksIn(FileKind.RUN);
        String name = fixture.getOnlyFile(FileKind.RUN);
        int dataPosition = FileKind.HEADER_BYTES + BLOCKS.getDataOffset(0) + Integer.BYTES;
        LongStream indexPositions = LongStream.range(FileKind.HEADER_BYTES, dataPosition);
        LongStream fencePositions = LongStream.range(dataPosition + 3 * BLOCK_BYTES, volume.getFileSize(name));
        LongStream.concat(indexPositions, fencePositions).forEach(position -> {
            volume.flipBit(name, position);
            fixture.restart();
            assertThat(expectDamage(CHILD).getDamagedBlocks()).isNull();
            volume.flipBit(name, position);
        });
    }

    @Test
    void keepsRunWithDamagedIndexInsteadOfFoldingIt() {
        storeBlocksIn(FileKind.RUN);
        volume.flipBit(fixture.getOnlyFile(FileKind.RUN), FileKind.HEADER_BYTES);
        fixture.restart();

        fixture.retainLayers(CHILD);
        fixture.finishBackgroundWork();

        assertThat(fixture.reportedDamage).hasSize(1);
        assertThat(fixture.listFiles(FileKind.RUN)).hasSize(1);
        assertThat(expectDamage(CHILD)).hasMessageContaining("index in file=");
    }

    @Test
    void doesNotTurnDataIntoZeroesWhenChecksumsAreLost() {
        storeBlocksIn(FileKind.BASE_DATA);
        volume.punchHole(fixture.getOnlyFile(FileKind.BASE_CHECKSUMS), 0, BLOCK_BYTES);

        assertThat(expectDamage(ROOT)).hasMessageContaining("has data but no checksum");
        assertThatThrownBy(() -> fixture.readVersions(ROOT)).isInstanceOf(CorruptDataException.class);
        assertThatThrownBy(() -> fixture.getLayers().listChanges(Layers.EMPTY, ROOT, 0, 100, 100))
                .isInstanceOf(CorruptDataException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"RUN", "BASE_DATA", "BASE_CHECKSUMS"})
    void reportsMissingFileAtOpen(FileKind kind) {
        long layerId = storeBlocksIn(kind);
        volume.deleteFile(fixture.getOnlyFile(kind));

        fixture.restart();
        fixture.finishBackgroundWork();

        assertThat(fixture.reportedDamage).singleElement().asString().contains("is missing");
        assertThatThrownBy(() -> fixture.read(layerId, 10, 3)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void scrubFindsDamageThatNobodyReads() {
        storeBlocksIn(FileKind.RUN);
        flipBitInMiddleBlock(FileKind.RUN);

        fixture.scheduler.runFor(StorageOptions.SMALL.scrubInterval());

        assertThat(fixture.reportedDamage)
                .extracting(CorruptDataException::getDamagedBlocks)
                .containsExactly(new DamagedBlocks(CHILD, 11, 12));
    }

    @Test
    void exportStopsAtDamage() {
        storeBlocksIn(FileKind.BASE_DATA);
        flipBitInMiddleBlock(FileKind.BASE_DATA);
        ReplicaExport export = fixture.getGroup().startExport(List.of());

        List<Object> results = new ArrayList<>();
        for (int count = 0; count < 5; count++) {
            export.requestChunk(1, chunk -> results.add(chunk.sequenceNumber()), results::add);
        }
        fixture.finishBackgroundWork();

        assertThat(results).containsExactly(0L, fixture.reportedDamage.getFirst());
    }

    /** Writes {@link #BLOCKS} so that they end up in a file of {@code kind}, and returns their layer. */
    private long storeBlocksIn(FileKind kind) {
        long layerId = kind == FileKind.RUN ? CHILD : ROOT;
        if (layerId == CHILD) {
            fixture.createLayer(CHILD, ROOT);
        }
        fixture.write(layerId, BLOCKS);
        if (kind != FileKind.SEGMENT) {
            fixture.finishBackgroundWork();
        }
        return layerId;
    }

    private void flipBitInMiddleBlock(FileKind kind) {
        String name = fixture.getOnlyFile(kind);
        volume.flipBit(name, volume.getFileSize(name) - BLOCK_BYTES - BLOCK_BYTES / 2);
    }

    private CorruptDataException expectDamage(long layerId) {
        return assertThrows(CorruptDataException.class, () -> fixture.read(layerId, 10, 3));
    }
}
