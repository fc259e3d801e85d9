package dev.custody.storage.engine;

import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.model.Extent;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.CopyStaging;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.ReplicaHeader;
import dev.custody.storage.ReplicaImport;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaCopyTest {
    private final InMemoryVolume sourceVolume = new InMemoryVolume();
    private final StoreFixture source = new StoreFixture(sourceVolume, StorageOptions.DEFAULT);
    private final InMemoryVolume targetVolume = new InMemoryVolume();
    private final StoreFixture target = new StoreFixture(targetVolume, StorageOptions.DEFAULT);
    private final List<ReplicaChunk> chunks = new ArrayList<>();

    @Test
    void copiesDenseAndScatteredBlocksDurably() {
        source.write(ROOT, TestBlocks.createData(0, 5000, 1));
        List<Extent> extents = LongStream.range(5000, 6000)
                .mapToObj(index -> new Extent(2 * index, 2 * index + 1, false))
                .toList();
        source.write(ROOT, TestBlocks.createBatch(extents, 2));

        copyAndCutPower();

        assertThat(target.listFiles(FileKind.BASE_DATA)).hasSize(1);
        assertThat(target.listFiles(FileKind.RUN)).hasSize(1);
        assertThat(target.readVersions(ROOT)).hasSize(6000).isEqualTo(source.readVersions(ROOT));
    }

    @Test
    void sendsLargeMachineStateInParts() {
        byte[] state = new byte[5_000_000];
        new SplittableRandom(1).nextBytes(state);
        source.getGroup().setMachineStateSource(() -> state);

        copyAndCutPower();

        assertThat(chunks).hasSize(5);
        assertThat(Arrays.mismatch(target.getGroup().getLoadedMachineState(), state))
                .isEqualTo(-1);
    }

    /** An export stands for the replaced replica's fold steps and manifest, which hold the base in the same way. */
    @Test
    void foldsChangesOnlyOnceReplacedReplicaHasReleasedTheBase() {
        source.getLog().retainFrom(1);
        List.of(source, target).forEach(store -> store.write(ROOT, TestBlocks.createData(0, 64, 1)));
        target.finishBackgroundWork();
        var oldVersions = target.readVersions(ROOT);
        source.write(ROOT, TestBlocks.createData(0, 64, 2));
        ReplicaExport oldImage = target.getGroup().startExport(List.of());

        assertThat(copyChanges().basis()).isNotNull();

        assertThat(TestBlocks.decodeVersions(target.readChunk(oldImage, 256).blocks()))
                .isEqualTo(oldVersions);
        oldImage.close();
        target.finishBackgroundWork();
        assertThat(target.listFiles(FileKind.RUN)).isEmpty();
        assertThat(target.readVersions(ROOT)).isEqualTo(source.readVersions(ROOT));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsFullCopyWithoutReportingDamageIfTrackedChangesAreLost(boolean isFileMissing) {
        source.getLog().retainFrom(1);
        List.of(source, target).forEach(store -> store.write(ROOT, TestBlocks.createData(0, 64, 1)));
        source.write(ROOT, TestBlocks.createData(0, 8, 2));
        source.finishBackgroundWork();
        String fileName = source.getOnlyFile(FileKind.CHANGES);
        if (isFileMissing) {
            sourceVolume.deleteFile(fileName);
            source.restart();
        } else {
            sourceVolume.flipBit(fileName, FileKind.HEADER_BYTES);
            assertThatThrownBy(this::copyChanges).hasCauseInstanceOf(CorruptDataException.class);
        }

        assertThat(copyChanges().basis()).isNull();

        assertThat(target.readVersions(ROOT)).isEqualTo(source.readVersions(ROOT));
        assertThat(source.reportedDamage).isEmpty();
    }

    /** Requires that one chunk holds the copy. */
    private ReplicaHeader copyChanges() {
        CopyStaging staging = target.getGroup().getStaging();
        target.scheduler.runUntil("the target is ready", staging::prepareImport, Duration.ofSeconds(20));
        ReplicaExport export = source.getGroup().startExport(staging.listBases(List.of()));
        ReplicaChunk chunk = source.readChunk(export, 256);
        export.close();
        ReplicaImport copy = staging.startImport(export.getHeader());
        copy.writeChunk(chunk, () -> copy.install(new byte[0]));
        target.finishBackgroundWork();
        return export.getHeader();
    }

    private void copyAndCutPower() {
        ReplicaExport export = source.getGroup().startExport(List.of());
        source.getLoop().setMaxBackgroundDelay(Duration.ofMillis(50));
        for (int count = 0; count < 100; count++) {
            export.requestChunk(256, chunks::add, source.reportedDamage::add);
        }
        source.finishBackgroundWork();
        ReplicaImport copy =
                target.getStore().openGroup(StoreFixture.GROUP_ID).getStaging().startImport(export.getHeader());
        List<ReplicaChunk> writtenChunks = new ArrayList<>();
        target.getLoop().setMaxBackgroundDelay(Duration.ofMillis(50));
        chunks.forEach(chunk -> copy.writeChunk(chunk, () -> writtenChunks.add(chunk)));
        target.scheduler.runUntil("the last chunk", () -> writtenChunks.equals(chunks), Duration.ofSeconds(20));
        copy.install(new byte[0]);
        target.sync();
        targetVolume.crash(new SplittableRandom(1));
        target.restart();
    }
}
