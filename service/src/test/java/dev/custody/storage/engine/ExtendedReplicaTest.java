package dev.custody.storage.engine;

import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.CopyStaging;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.ReplicaImport;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy of the changes extends a replica that has a base. {@link IncrementalCopyTest} rarely reaches these cases. */
class ExtendedReplicaTest {
    private static final long HEAD = ROOT + 1;
    private static final int BLOCK_COUNT = 64;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final StoreFixture source = new StoreFixture(new InMemoryVolume(), StorageOptions.SMALL);
    private final StoreFixture target = new StoreFixture(new InMemoryVolume(), StorageOptions.SMALL);

    @BeforeEach
    void createOutdatedTarget() {
        source.getLog().retainFrom(1);
        for (StoreFixture store : List.of(source, target)) {
            store.write(ROOT, TestBlocks.createData(0, BLOCK_COUNT, 1));
            store.createLayer(HEAD, ROOT);
            store.write(HEAD, TestBlocks.createData(0, BLOCK_COUNT, 2));
            store.setFoldTarget(HEAD);
            store.finishBackgroundWork();
        }
        var group = (DiskGroupStore) target.getGroup();
        assertThat(group.getTree().getBase().listFiles()).isNotEmpty();
        source.write(HEAD, TestBlocks.createData(8, 4, 3));
    }

    @Test
    void sendsNoBlockOfALayerThatAlreadyHadAChild() {
        List<ReplicaChunk> chunks = copyChanges();

        assertThat(chunks)
                .filteredOn(chunk -> chunk.blocks().getExtentCount() > 0)
                .extracting(ReplicaChunk::layerId)
                .containsOnly(HEAD);
        checkContent();
    }

    /** Until then, a crash brings back the replaced replica, whose runs describe the base as it was. */
    @Test
    void foldsIntoTheSharedBaseOnlyAfterTheReplacedReplicaHasReleasedIt() {
        copyChanges();
        var installed = (DiskGroupStore) target.getGroup();

        assertThat(installed.allowsFolds()).isFalse();
        target.finishBackgroundWork();
        assertThat(installed.allowsFolds()).isTrue();
        checkContent();
    }

    private List<ReplicaChunk> copyChanges() {
        CopyStaging staging = target.getGroup().getStaging();
        target.scheduler.runUntil("the target is ready", staging::prepareImport, TIMEOUT);
        ReplicaExport export = source.getGroup().startExport(staging.listBases(List.of()));
        ReplicaImport copy = staging.startImport(export.getHeader());
        assertThat(copy.extendsReplica()).isTrue();
        List<ReplicaChunk> chunks = new ArrayList<>();
        do {
            chunks.add(source.readChunk(export, BLOCK_COUNT));
            var isWritten = new AtomicBoolean();
            copy.writeChunk(chunks.getLast(), () -> isWritten.set(true));
            target.scheduler.runUntil("the chunk is written", isWritten::get, TIMEOUT);
        } while (!chunks.getLast().last());
        export.close();
        copy.install(new byte[0]);
        return chunks;
    }

    private void checkContent() {
        for (long layerId : List.of(ROOT, HEAD)) {
            assertThat(target.readVersions(layerId)).isEqualTo(source.readVersions(layerId));
        }
    }
}
