package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.simulation.EqualChecksums;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.AddressRange;
import dev.custody.storage.CopyBasis;
import dev.custody.storage.CopyStaging;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.ReplicaImport;
import dev.custody.storage.SpaceLedger;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.Mapping;
import dev.custody.storage.layer.MergeScan;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The source of an image has lost block 0, whose versions all have one CRC32C. The root is in the base, and the head in runs. */
class LostBlockSearchTest {
    private static final long HEAD = 1;
    private static final int SECTOR_BYTES = 512;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final InMemoryVolume sourceVolume = new InMemoryVolume();
    private final InMemoryVolume targetVolume = new InMemoryVolume();
    private final StoreFixture source = new StoreFixture(sourceVolume, StorageOptions.SMALL);
    private final StoreFixture target = new StoreFixture(targetVolume, StorageOptions.SMALL);

    @BeforeEach
    void storeLayers() {
        for (StoreFixture store : List.of(source, target)) {
            store.getLog().retainFrom(1);
            store.write(ROOT, createBlock(1));
            store.createLayer(HEAD, ROOT);
            store.write(HEAD, createBlock(2));
            store.finishBackgroundWork();
            store.getGroup().getChanges().pinAppliedIndex();
        }
    }

    /** The source's disk has lost the write of the checksums, so they are those of the target's version. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverSubstitutesVersionOfStaleChecksums(boolean isIncremental) {
        target.retainLayers(HEAD);
        source.retainLayers(HEAD);
        source.finishBackgroundWork();
        source.getGroup().getChanges().pinAppliedIndex();
        String fileName = source.getOnlyFile(FileKind.BASE_CHECKSUMS);
        ByteBuffer staleChecksums = sourceVolume.readFile(fileName);
        source.write(HEAD, createBlock(3));
        source.finishBackgroundWork();
        sourceVolume.write(fileName, 0, staleChecksums);

        assertThat(tryInstallImage(isIncremental)).isFalse();
    }

    /** The source's disk has lost the write of the data, so it stores the target's version. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverSubstitutesVersionOfStaleData(boolean isIncremental) {
        target.retainLayers(HEAD);
        source.retainLayers(HEAD);
        source.finishBackgroundWork();
        source.getGroup().getChanges().pinAppliedIndex();
        String fileName = source.getOnlyFile(FileKind.BASE_DATA);
        ByteBuffer staleData = sourceVolume.readFile(fileName);
        source.write(HEAD, createBlock(3));
        source.finishBackgroundWork();
        sourceVolume.write(fileName, 0, staleData);

        assertThat(tryInstallImage(isIncremental)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1 << 12, 1 << 31})
    void substitutesBlockIfOneBitOfSecondChecksumIsFlipped(int bitMask) {
        flipSecondChecksumBits(bitMask);

        assertThat(tryInstallImage(false)).isTrue();

        assertThat(target.read(ROOT, 0, 1).getBytes()).isEqualTo(createBlock(1).getBytes());
    }

    @Test
    void keepsReplicaIfSeveralBitsOfSecondChecksumAreFlipped() {
        flipSecondChecksumBits(0b11);

        assertThat(tryInstallImage(false)).isFalse();
    }

    @Test
    void substitutesBlockThatIsUnchangedSinceBasis() {
        damageSource(HEAD, SECTOR_BYTES);

        assertThat(tryInstallImage(true)).isTrue();

        assertThat(target.read(HEAD, 0, 1).getBytes()).isEqualTo(createBlock(2).getBytes());
    }

    @Test
    void keepsReplicaIfVersionIsUnknown() {
        damageSource(HEAD, SECTOR_BYTES);

        assertThat(tryInstallImage(false)).isFalse();
    }

    @Test
    void keepsReplicaUntilItsBlockIsReadable() {
        damageSource(ROOT, 1);
        Mapping.Data stored = locateBlock(target, targetVolume, ROOT);
        targetVolume.breakSector(stored.fileName(), stored.position());

        assertThat(tryInstallImage(true)).isFalse();
        targetVolume.mendSectors();
        assertThat(tryInstallImage(true)).isTrue();

        assertThat(target.read(ROOT, 0, 1).getBytes()).isEqualTo(createBlock(1).getBytes());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverSubstitutesEarlierVersion(boolean isIncremental) {
        source.write(HEAD, createBlock(3));
        source.finishBackgroundWork();
        damageSource(HEAD, 1);

        assertThat(tryInstallImage(isIncremental)).isFalse();
    }

    @Test
    void installsLostBlockIfSecondChecksumShowsAnotherVersion() {
        source.write(HEAD, createBlock(3));
        source.retainLayers(HEAD);
        source.finishBackgroundWork();
        damageSource(HEAD, 1);

        assertThat(tryInstallImage(false)).isTrue();

        assertThrows(CorruptDataException.class, () -> target.read(HEAD, 0, 1));
    }

    @Test
    void installsLostBlockIfOwnCopyIsDamagedToo() {
        damageSource(ROOT, 1);
        Mapping.Data stored = locateBlock(target, targetVolume, ROOT);
        targetVolume.flipBit(stored.fileName(), stored.position());

        assertThat(tryInstallImage(false)).isTrue();

        assertThrows(CorruptDataException.class, () -> target.read(ROOT, 0, 1));
    }

    private void flipSecondChecksumBits(int bitMask) {
        String fileName = source.getOnlyFile(FileKind.BASE_CHECKSUMS);
        ByteBuffer entries = sourceVolume.readFile(fileName);
        sourceVolume.write(fileName, 0, entries.putInt(0, entries.getInt(0) ^ bitMask));
    }

    private void damageSource(long layerId, int byteCount) {
        Mapping.Data stored = locateBlock(source, sourceVolume, layerId);
        sourceVolume.write(stored.fileName(), stored.position(), ByteBuffer.allocate(byteCount));
    }

    private static Mapping.Data locateBlock(StoreFixture store, InMemoryVolume volume, long layerId) {
        var context = StorageContext.create(store.getLoop(), volume, StorageOptions.SMALL, new SpaceLedger());
        var group = (DiskGroupStore) store.getGroup();
        return new MergeScan(context, group.getTree().listSources(Layers.EMPTY, layerId), 0, 1)
                .advance(1, 1)
                .data()
                .getFirst();
    }

    /** An incremental image replaces the range of the block. Returns false if the target refuses the image. */
    private boolean tryInstallImage(boolean isIncremental) {
        CopyStaging staging = target.getGroup().getStaging();
        target.scheduler.runUntil("the target is ready", staging::prepareImport, TIMEOUT);
        List<CopyBasis> bases = isIncremental ? staging.listBases(List.of(new AddressRange(0, 1))) : List.of();
        ReplicaExport export = source.getGroup().startExport(bases);
        assertThat(export.getHeader().basis() != null).isEqualTo(isIncremental);
        export.setLostAddresses(_ -> true);
        ReplicaImport copy = staging.startImport(export.getHeader());
        ReplicaChunk chunk;
        do {
            chunk = source.readChunk(export, 64);
            var isWritten = new AtomicBoolean();
            copy.writeChunk(chunk, () -> isWritten.set(true));
            target.scheduler.runUntil("the chunk's end", () -> isWritten.get() || copy.isClosed(), TIMEOUT);
        } while (!chunk.last() && !copy.isClosed());
        export.close();
        if (copy.mayHoldLostBlock()) {
            return false;
        }
        copy.install(new byte[0]);
        return true;
    }

    private static BlockBatch createBlock(int version) {
        byte[] data = new byte[BLOCK_BYTES];
        Arrays.fill(data, (byte) version);
        return BlockBatch.create(List.of(new Extent(0, 1, false)), EqualChecksums.embedChecksums(data, 0));
    }
}
