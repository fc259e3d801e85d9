package dev.custody.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.model.BlockBatch;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.GroupLog;
import dev.custody.storage.Layers;
import dev.custody.storage.LogEntry;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.ReplicaImport;
import dev.custody.storage.StorageOptions;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class InvalidUseTest {
    private static final long ROOT = StoreFixture.ROOT;
    private static final BlockBatch BLOCKS = TestBlocks.createData(0, 2, 1);

    private final StoreFixture fixture = new StoreFixture(new InMemoryVolume(), StorageOptions.SMALL);

    @Test
    void rejectsInvalidLogChanges() {
        fixture.write(ROOT, BLOCKS);
        GroupLog log = fixture.getLog();

        assertThatThrownBy(() -> log.append(new LogEntry(1, 3, new byte[0], null)))
                .hasMessageContaining("index=3 does not follow lastIndex=1");
        assertThatThrownBy(() -> log.truncateAfter(0)).hasMessageContaining("below appliedIndex=1");
        assertThatThrownBy(() -> log.readEntries(2, 1)).hasMessageContaining("index=2 is outside");
        log.append(new LogEntry(1, 2, new byte[0], null));
        assertThatThrownBy(() -> fixture.getGroup().setAppliedIndex(2)).hasMessageContaining("not yet durable");
    }

    @Test
    void rejectsInvalidLayerOperations() {
        fixture.createLayer(1, ROOT);
        fixture.createLayer(2, ROOT);
        Layers layers = fixture.getLayers();

        assertThatThrownBy(() -> layers.createLayer(1, 2)).hasMessageContaining("layerId=1 is reserved or in use");
        assertThatThrownBy(() -> layers.retainLayers(Set.of(1L, 9L))).hasMessageContaining("nonempty subset");
        assertThatThrownBy(() -> layers.estimateChanges(9, 2)).hasMessageContaining("layerId=9 is not among");
        assertThatThrownBy(() -> fixture.write(ROOT, BLOCKS)).hasMessageContaining("has a child");
    }

    @Test
    void rejectsUseOfDeletedReplica() {
        GroupLog log = fixture.getLog();

        fixture.getStore().deleteGroup(StoreFixture.GROUP_ID);

        assertThat(fixture.getStore().listGroups()).isEmpty();
        assertThatThrownBy(() -> log.saveReplicaState(new byte[1])).hasMessageContaining("deleted or replaced");
    }

    @Test
    void rejectsIncompleteOrDamagedCopy() {
        fixture.write(ROOT, BLOCKS);
        ReplicaExport export = fixture.getGroup().startExport(List.of());
        ReplicaImport target = fixture.getStore()
                .openGroup(StoreFixture.OTHER_GROUP_ID)
                .getStaging()
                .startImport(export.getHeader());
        ReplicaChunk first = fixture.readChunk(export, 1);
        ReplicaChunk second = fixture.readChunk(export, 1);
        byte[] bytes = first.blocks().getBytes().clone();
        bytes[bytes.length - 1] ^= 1;
        ReplicaChunk damaged =
                new ReplicaChunk(0, new byte[0], ROOT, BlockBatch.wrap(bytes), false, false, List.of(), 0, List.of());

        assertThatThrownBy(() -> target.writeChunk(second, () -> {})).hasMessageContaining("sequenceNumber=1");
        assertThatThrownBy(() -> target.writeChunk(damaged, () -> {})).hasMessageContaining("damaged block");
        target.writeChunk(first, () -> {});
        fixture.finishBackgroundWork();
        assertThatThrownBy(() -> target.install(new byte[0])).hasMessageContaining("state=RECEIVING");
        assertThat(fixture.getStore().openGroup(StoreFixture.OTHER_GROUP_ID).getAppliedIndex())
                .isZero();
    }
}
