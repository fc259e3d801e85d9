package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.ChangeReader;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ChangeReaderTest {
    private static final long CHILD = 1;

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, StorageOptions.DEFAULT);
    private final List<Long> endAddresses = new ArrayList<>();
    private final List<CorruptDataException> damage = new ArrayList<>();

    @BeforeEach
    void writeChanges() {
        fixture.createLayer(CHILD, ROOT);
        fixture.write(CHILD, TestBlocks.createData(0, 10, 1));
        fixture.finishBackgroundWork();
        fixture.getLoop().setMaxBackgroundDelay(Duration.ofMillis(300));
    }

    @Test
    void deliversSlicesInOrderAndIgnoresSurplusRequests() {
        requestSlices(20);
        fixture.finishBackgroundWork();

        assertThat(endAddresses).containsExactly(2L, 4L, 6L, 8L, END_ADDRESS);
    }

    @Test
    void stopsAtDamage() {
        String name = fixture.getOnlyFile(FileKind.RUN);
        volume.flipBit(name, volume.getFileSize(name) - 5 * BLOCK_BYTES);

        requestSlices(20);
        fixture.finishBackgroundWork();

        assertThat(endAddresses).containsExactly(2L, 4L);
        assertThat(damage).hasSize(1).isEqualTo(fixture.reportedDamage);
    }

    @Test
    void makesNoQueryOrCallbackOnceClosed() {
        requestSlices(20).close();
        fixture.getLayers().retainLayers(Set.of(ROOT));
        fixture.finishBackgroundWork();

        assertThat(endAddresses).isEmpty();
        assertThat(fixture.reportedDamage).isEmpty();
    }

    private ChangeReader requestSlices(int sliceCount) {
        ChangeReader reader = new ChangeReader(
                fixture.getLayers(), ROOT, CHILD, 0, slice -> endAddresses.add(slice.endAddress()), damage::add);
        for (int count = 0; count < sliceCount; count++) {
            reader.requestSlice(2, 100);
        }
        return reader;
    }
}
