package dev.custody.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.storage.ShardStore;
import dev.custody.storage.file.Checksums;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.log.WriteActivity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardDirectoryTest {
    @TempDir
    Path parent;

    @Test
    void keepsDamagedDirectoryAndStartsEmpty() throws IOException {
        Path directory = Files.createDirectory(parent.resolve("shard-0"));
        Files.writeString(directory.resolve(Manifest.FILE_NAME), "damaged manifest");
        Files.writeString(directory.resolve("1.run"), "data");

        assertThat(openStore(directory).listGroups()).isEmpty();

        assertThat(listDirectories()).hasSize(2);
        assertThat(listDirectories().getLast().resolve("1.run")).hasContent("data");
    }

    @Test
    void doesNotTakeNewerFormatForDamage() throws IOException {
        Path directory = Files.createDirectory(parent.resolve("shard-0"));
        ByteBuffer manifest = ByteBuffer.allocate(FileKind.HEADER_BYTES + Integer.BYTES)
                .put(FileKind.MANIFEST.encodeHeader().putInt(Integer.BYTES, FileKind.FORMAT_VERSION + 1));
        Files.write(
                directory.resolve(Manifest.FILE_NAME),
                Checksums.appendChecksum(manifest).array());

        assertThatThrownBy(() -> openStore(directory)).hasMessageContaining("formatVersion");

        assertThat(listDirectories()).containsExactly(directory);
    }

    private static ShardStore openStore(Path directory) {
        return ShardDirectory.openStore(
                new SimulatedEventLoop(new Scheduler(1)), directory, 1 << 30, Duration.ofHours(1), new WriteActivity());
    }

    private List<Path> listDirectories() throws IOException {
        try (Stream<Path> paths = Files.list(parent)) {
            return paths.sorted().toList();
        }
    }
}
