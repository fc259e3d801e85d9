package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.AddressRange;
import dev.custody.storage.CopyStaging;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.ReplicaImport;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.Volume;
import dev.custody.storage.layer.Run;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two stores have four checksum pages of data, and have folded two later layers under them. The scrub finds the damage. */
class RangeRepairTest {
    private static final long MIDDLE = 1;
    private static final long HEAD = 2;
    private static final int PAGE_BLOCK_COUNT = 512;
    private static final int LAYER_BLOCK_COUNT = 16;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final InMemoryVolume volume = new InMemoryVolume();
    private boolean isSecondPageUnreadable;
    private final StoreFixture source = new StoreFixture(new InMemoryVolume(), StorageOptions.SMALL);
    private final StoreFixture target = new StoreFixture(createFailingVolume(), StorageOptions.SMALL);

    @BeforeEach
    void storeLayers() {
        for (StoreFixture store : List.of(source, target)) {
            for (int address = 0; address < 4 * PAGE_BLOCK_COUNT; address += 64) {
                store.write(ROOT, TestBlocks.createData(address, 64, 1));
            }
            for (long layerId = MIDDLE; layerId <= HEAD; layerId++) {
                store.createLayer(layerId, layerId - 1);
                store.write(layerId, TestBlocks.createData(600, LAYER_BLOCK_COUNT, 1 + layerId));
            }
            store.setFoldTarget(HEAD);
            store.scheduler.runFor(Duration.ofMinutes(2));
        }
    }

    @ParameterizedTest
    @ValueSource(bytes = {0, -1})
    void overwrittenChecksumPagesCostTheirBlocks(byte value) {
        byte[] page = new byte[BLOCK_BYTES];
        Arrays.fill(page, value);
        volume.write(target.getOnlyFile(FileKind.BASE_CHECKSUMS), BLOCK_BYTES, ByteBuffer.wrap(page));
        volume.write(target.getOnlyFile(FileKind.BASE_CHECKSUMS), 3 * BLOCK_BYTES, ByteBuffer.wrap(page));

        assertThat(repairTarget()).isEqualTo(2 * PAGE_BLOCK_COUNT + 2 * LAYER_BLOCK_COUNT);
    }

    @Test
    void unreadableChecksumPageCostsItsBlocks() {
        isSecondPageUnreadable = true;

        assertThat(repairTarget()).isEqualTo(PAGE_BLOCK_COUNT + 2 * LAYER_BLOCK_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void damagedIndexOfUndoRunCostsOneSegmentInEachLayer(int layerIndex) {
        Run run = ((DiskGroupStore) target.getGroup())
                .getTree()
                .listImages()
                .get(layerIndex)
                .undoRuns()
                .getFirst();
        volume.flipBit(run.fileName(), FileKind.HEADER_BYTES);

        assertThat(repairTarget()).isEqualTo(3 * StorageOptions.SMALL.runSegmentBlockCount());
    }

    /** Returns the number of copied blocks. The next scrub follows the folds of those, and must find nothing. */
    private int repairTarget() {
        target.scheduler.runFor(StorageOptions.SMALL.scrubInterval());
        List<AddressRange> ranges = List.of();
        for (CorruptDataException damage : target.reportedDamage) {
            assertThat(damage.listRanges()).as(damage.getMessage()).isNotEmpty();
            ranges = AddressRange.mergeRanges(ranges, damage.listRanges());
        }
        int blockCount = copyRanges(ranges);
        target.reportedDamage.clear();
        checkLayers();
        target.scheduler.runFor(StorageOptions.SMALL.scrubInterval().multipliedBy(2));
        target.restart();
        checkLayers();
        assertThat(target.reportedDamage).isEmpty();
        assertThat(((DiskGroupStore) target.getGroup()).getTree().listPathRuns(HEAD))
                .isEmpty();
        return blockCount;
    }

    private int copyRanges(List<AddressRange> ranges) {
        CopyStaging staging = target.getGroup().getStaging();
        target.scheduler.runUntil("the target is ready", staging::prepareImport, TIMEOUT);
        ReplicaExport export = source.getGroup().startExport(staging.listBases(ranges));
        ReplicaImport copy = staging.startImport(export.getHeader());
        int blockCount = 0;
        ReplicaChunk chunk;
        do {
            chunk = source.readChunk(export, 64);
            blockCount += chunk.blocks().getDataBlockCount();
            var isWritten = new AtomicBoolean();
            copy.writeChunk(chunk, () -> isWritten.set(true));
            target.scheduler.runUntil("the chunk is written", isWritten::get, TIMEOUT);
        } while (!chunk.last());
        copy.install(new byte[0]);
        target.setFoldTarget(HEAD);
        return blockCount;
    }

    private void checkLayers() {
        for (long layerId : List.of(ROOT, MIDDLE, HEAD)) {
            assertThat(target.readVersions(layerId)).isEqualTo(source.readVersions(layerId));
        }
    }

    /** An unreadable page fails every read until it is freed. */
    private Volume createFailingVolume() {
        InvocationHandler handler = (_, method, arguments) -> {
            if (isSecondPageUnreadable
                    && method.getParameterCount() == 3
                    && FileKind.BASE_CHECKSUMS.matchesName((String) arguments[0])
                    && (long) arguments[1] / BLOCK_BYTES == 1) {
                if (!method.getName().equals("punchHole")) {
                    throw new CorruptDataException("Input/output error");
                }
                isSecondPageUnreadable = false;
            }
            try {
                return method.invoke(volume, arguments);
            } catch (InvocationTargetException exception) {
                throw exception.getCause();
            }
        };
        return (Volume) Proxy.newProxyInstance(Volume.class.getClassLoader(), new Class<?>[] {Volume.class}, handler);
    }
}
