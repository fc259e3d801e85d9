package dev.custody.storage.engine;

import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Extent;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaExport;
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

class ReplicaCopyTest {
    private final StoreFixture source = new StoreFixture(new InMemoryVolume(), StorageOptions.DEFAULT);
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

    private void copyAndCutPower() {
        ReplicaExport export = source.getGroup().startExport();
        source.getLoop().setMaxBackgroundDelay(Duration.ofMillis(50));
        for (int count = 0; count < 100; count++) {
            export.requestChunk(256, chunks::add, source.reportedDamage::add);
        }
        source.finishBackgroundWork();
        ReplicaImport copy = target.getStore().startImport(StoreFixture.GROUP_ID, export.getHeader());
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
