package dev.custody.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.storage.SpaceLedger;
import dev.custody.storage.StorageOptions;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class GarbageFilesTest {
    private static final long MIB = 1 << 20;

    private final Scheduler scheduler = new Scheduler(1);
    private final InMemoryVolume volume = new InMemoryVolume();
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final GarbageFiles garbage =
            new GarbageFiles(loop, volume, new SpaceMonitor(loop, volume, StorageOptions.SMALL, new SpaceLedger()));

    @Test
    void truncatesLargeFileInSteps() {
        garbage.setPolicy(GarbageFiles.Policy.DELETE_SLOWLY);
        discardFile("1.run", 20 * MIB);

        scheduler.runUntil("the first step", () -> volume.getFileSize("1.run") < 20 * MIB, Duration.ofSeconds(1));
        assertThat(volume.getFileSize("1.run")).isEqualTo(12 * MIB);
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(volume.listFiles()).isEmpty();
    }

    @Test
    void deletesSparseAndMissingFilesWithoutSteps() {
        garbage.setPolicy(GarbageFiles.Policy.DELETE_SLOWLY);
        garbage.addFiles(List.of("1.run"));
        discardFile("2.base", 1L << 40);

        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(volume.listFiles()).isEmpty();
    }

    private void discardFile(String name, long sizeBytes) {
        volume.createFile(name);
        volume.write(name, sizeBytes - 1, ByteBuffer.allocate(1));
        garbage.addFiles(List.of(name));
    }
}
