package dev.custody.storage.engine;

import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.model.BlockBatch;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.ReplicaImport;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.layer.Base;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of a replica with damaged indexes fails each read that it cannot answer correctly. */
class UnreadableRangesTest {
    private static final int ADDRESS_COUNT = 200;
    private static final long UNREADABLE = -1;
    private static final List<Long> LAYER_IDS = List.of(ROOT, 1L, 2L, 3L);

    @Test
    void copyFailsOnlyTheReadsOfTheDamagedSegment() {
        var volume = new InMemoryVolume();
        var source = new StoreFixture(volume, StorageOptions.SMALL);
        source.write(ROOT, TestBlocks.createData(0, 20, 1));
        source.createLayer(1, ROOT);
        source.retainLayers(ROOT, 1L);
        source.write(1, TestBlocks.createData(0, 12, 2));
        source.scheduler.runFor(StorageOptions.SMALL.checkpointInterval().multipliedBy(40));
        source.write(1, TestBlocks.createData(1, 1, 3));
        volume.flipBit(source.getOnlyFile(FileKind.RUN), FileKind.HEADER_BYTES);
        source.restart();
        source.applyAll();
        List<Long> expectedVersions = readVersions(source, 1);
        assertThat(expectedVersions).startsWith(UNREADABLE, 3L, UNREADABLE, UNREADABLE, 2L);

        StoreFixture secondCopy = copyReplica(copyReplica(source));

        assertThat(readVersions(secondCopy, 1)).isEqualTo(expectedVersions);
        assertThat(readVersions(secondCopy, ROOT)).isEqualTo(readVersions(source, ROOT));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyFailsTheReadsOfDamagedBlocks(boolean isFileMissing) {
        var volume = new InMemoryVolume();
        var source = new StoreFixture(volume, StorageOptions.SMALL);
        source.write(ROOT, TestBlocks.createData(0, 20, 1));
        source.finishBackgroundWork();
        if (isFileMissing) {
            volume.deleteFile(source.getOnlyFile(FileKind.BASE_DATA));
        } else {
            volume.flipBit(source.getOnlyFile(FileKind.BASE_DATA), 0);
        }
        source.restart();

        assertThat(readVersions(copyReplica(source), ROOT)).contains(UNREADABLE).isEqualTo(readVersions(source, ROOT));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipsRestOfPartitionAfterEndOfChecksumFile(boolean isFileMissing) {
        var volume = new InMemoryVolume();
        var source = new StoreFixture(volume, StorageOptions.SMALL);
        source.write(ROOT, TestBlocks.createData(0, 20, 1));
        source.finishBackgroundWork();
        String fileName = source.getOnlyFile(FileKind.BASE_CHECKSUMS);
        source.write(ROOT, TestBlocks.createData(Base.PARTITION_BLOCK_COUNT, 1, 2));
        source.finishBackgroundWork();
        if (isFileMissing) {
            volume.deleteFile(fileName);
        } else {
            volume.truncateFile(fileName, 10L * Long.BYTES);
        }
        source.restart();
        ReplicaExport export = source.getGroup().startExport(List.of());
        export.skipDamagedIndexes();

        // The 10 readable blocks of the truncated file exceed one stripe.
        if (!isFileMissing) {
            source.readChunk(export, 64);
        }
        assertThat(source.readChunk(export, 64).last()).isTrue();
        export.close();
        StoreFixture copy = copyReplica(source);
        assertThat(readVersions(copy, ROOT))
                .startsWith(isFileMissing ? UNREADABLE : 1L)
                .endsWith(UNREADABLE)
                .isEqualTo(readVersions(source, ROOT));
        assertThatThrownBy(() -> copy.read(ROOT, Base.PARTITION_BLOCK_COUNT - 1, 1))
                .isInstanceOf(CorruptDataException.class);
        assertThat(TestBlocks.decodeVersions(copy.read(ROOT, Base.PARTITION_BLOCK_COUNT, 1)))
                .containsEntry(Base.PARTITION_BLOCK_COUNT, 2L);
    }

    @Test
    void copyOfRandomlyDamagedReplicaReturnsNoWrongBlock() {
        long unreadableCount = 0;
        long readableCount = 0;
        for (long seed = 0; seed < 100; seed++) {
            var random = new Random(seed);
            var volume = new InMemoryVolume();
            var source = new StoreFixture(volume, StorageOptions.SMALL);
            writeLayers(source, random);
            Map<Long, List<Long>> expectedVersions = new HashMap<>();
            LAYER_IDS.forEach(layerId -> expectedVersions.put(layerId, readVersions(source, layerId)));
            damageIndexes(volume, random);
            source.restart();
            source.applyAll();

            StoreFixture copy = copyReplica(source);

            for (long layerId : LAYER_IDS) {
                List<Long> versions = readVersions(copy, layerId);
                for (int address = 0; address < ADDRESS_COUNT; address++) {
                    assertThat(versions.get(address))
                            .as("seed=%d, layerId=%d, address=%d", seed, layerId, address)
                            .isIn(UNREADABLE, expectedVersions.get(layerId).get(address));
                }
                unreadableCount += versions.stream()
                        .filter(version -> version == UNREADABLE)
                        .count();
                readableCount +=
                        versions.stream().filter(version -> version > 0).count();
            }
        }
        assertThat(unreadableCount).isPositive().isLessThan(readableCount);
    }

    /** Layer 3 is a backup's branch, so the folds of layers 1 and 2 leave undo runs. */
    private static void writeLayers(StoreFixture fixture, Random random) {
        long version = 1;
        for (long layerId : LAYER_IDS) {
            if (layerId != ROOT) {
                fixture.createLayer(layerId, layerId == 3 ? ROOT : layerId - 1);
            }
            for (int count = 0; count < 12; count++) {
                int blockCount = random.nextInt(1, 12);
                long address = random.nextInt(ADDRESS_COUNT - blockCount);
                fixture.write(
                        layerId,
                        random.nextInt(4) == 0
                                ? TestBlocks.createZeroes(address, address + blockCount)
                                : TestBlocks.createData(address, blockCount, version++));
            }
        }
        fixture.retainLayers(LAYER_IDS.toArray(Long[]::new));
        fixture.setFoldTarget(random.nextLong(3));
        fixture.scheduler.runFor(StorageOptions.SMALL.checkpointInterval().multipliedBy(random.nextInt(1, 50)));
    }

    private static void damageIndexes(InMemoryVolume volume, Random random) {
        for (String fileName : volume.listFiles()) {
            long fileBytes = volume.getFileSize(fileName);
            if (random.nextInt(3) > 0) {
                continue;
            }
            if (FileKind.INDEX.matchesName(fileName)) {
                volume.flipBit(fileName, random.nextLong(fileBytes));
            } else if (FileKind.RUN.matchesName(fileName)) {
                volume.flipBit(fileName, random.nextBoolean() ? FileKind.HEADER_BYTES : fileBytes - 1);
            } else if (FileKind.BASE_CHECKSUMS.matchesName(fileName)) {
                volume.punchHole(fileName, Long.BYTES * random.nextLong(ADDRESS_COUNT), 10L * Long.BYTES);
            }
        }
    }

    /** The copy has run its background work, and has restarted after a power loss. */
    private static StoreFixture copyReplica(StoreFixture source) {
        var volume = new InMemoryVolume();
        var target = new StoreFixture(volume, StorageOptions.SMALL);
        ReplicaExport export = source.getGroup().startExport(List.of());
        export.skipDamagedIndexes();
        ReplicaImport copy =
                target.getStore().openGroup(StoreFixture.GROUP_ID).getStaging().startImport(export.getHeader());
        ReplicaChunk chunk;
        do {
            chunk = source.readChunk(export, 4);
            copy.writeChunk(chunk, () -> {});
        } while (!chunk.last());
        export.close();
        target.finishBackgroundWork();
        copy.install(new byte[0]);
        target.sync();
        target.setFoldTarget(1);
        target.scheduler.runFor(StorageOptions.SMALL.checkpointInterval().multipliedBy(40));
        volume.crash(new Random(1));
        target.restart();
        return target;
    }

    /** The version of a block of zeroes is 0. */
    private static List<Long> readVersions(StoreFixture fixture, long layerId) {
        return LongStream.range(0, ADDRESS_COUNT)
                .mapToObj(address -> {
                    try {
                        BlockBatch blocks = fixture.read(layerId, address, 1);
                        return TestBlocks.decodeVersions(blocks).getOrDefault(address, 0L);
                    } catch (CorruptDataException _) {
                        return UNREADABLE;
                    }
                })
                .toList();
    }
}
