package dev.custody.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    @TempDir
    Path path;

    @Test
    void syncsParentOfEachNewDirectory() throws IOException {
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            DataDirectory.open(path.resolve("new/data"), "n1", "north").close();
            recording.dump(path.resolve("syncs.jfr"));
        }

        assertThat(RecordingFile.readAllEvents(path.resolve("syncs.jfr")))
                .extracting(event -> event.getString("path"))
                .contains(path.toString(), path.resolve("new").toString());
    }

    @Test
    void refusesAnotherNodeRegionOrFormat() throws IOException {
        UUID regionId = new UUID(1, 1);
        try (DataDirectory directory = DataDirectory.open(path, "n1", "north")) {
            directory.bindToRegion(regionId);
        }

        assertThatThrownBy(() -> DataDirectory.open(path, "n2", "north")).hasMessageContaining("belongs to node n1");
        assertThatThrownBy(() -> DataDirectory.open(path, "n1", "south")).hasMessageContaining("of region north");
        try (DataDirectory directory = DataDirectory.open(path, "n1", "north")) {
            assertThatThrownBy(() -> directory.bindToRegion(new UUID(2, 2)))
                    .hasMessageContaining("region_id=" + regionId);
            directory.bindToRegion(regionId);
        }
        Path identityFile = path.resolve("identity.json");
        Files.writeString(identityFile, Files.readString(identityFile).replaceFirst(": 1", ": 2"));
        assertThatThrownBy(() -> DataDirectory.open(path, "n1", "north")).hasMessageContaining("format_version=2");
    }

    @Test
    void leavesDirectoryWithOtherFilesUntouched() throws IOException {
        Path otherFile = Files.writeString(path.resolve("notes.txt"), "notes");

        assertThatThrownBy(() -> DataDirectory.open(path, "n1", "north")).hasMessageContaining("choose an empty");

        try (Stream<Path> files = Files.list(path)) {
            assertThat(files).containsExactly(otherFile);
        }
    }
}
