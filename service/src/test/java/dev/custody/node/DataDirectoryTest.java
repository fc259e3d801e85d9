package dev.custody.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    void repairsEitherUnreadableIdentityFileFromTheOther() throws IOException {
        UUID regionId = new UUID(1, 1);
        try (DataDirectory directory = DataDirectory.open(path, "n1", "north")) {
            directory.bindToRegion(regionId);
        }

        for (String fileName : List.of("identity.json", "identity-copy.json", "identity.json")) {
            makeUnreadable(fileName);

            assertThatThrownBy(() -> DataDirectory.open(path, "n2", "north"))
                    .hasMessageContaining("belongs to node n1");
            try (DataDirectory directory = DataDirectory.open(path, "n1", "north")) {
                assertThat(directory.findRegionId()).isEqualTo(regionId);
            }
        }
    }

    @Test
    void repairsEitherIdentityFileWithAFlippedRegionId() throws IOException {
        UUID regionId = new UUID(1, 1);
        try (DataDirectory directory = DataDirectory.open(path, "n1", "north")) {
            directory.bindToRegion(regionId);
        }
        String content = Files.readString(path.resolve("identity.json"));

        for (String fileName : List.of("identity.json", "identity-copy.json")) {
            Files.writeString(path.resolve(fileName), content.replace(regionId.toString(), new UUID(1, 3).toString()));

            try (DataDirectory directory = DataDirectory.open(path, "n1", "north")) {
                assertThatThrownBy(() -> directory.bindToRegion(new UUID(2, 2)))
                        .hasMessageContaining("belongs to region_id");
                directory.bindToRegion(regionId);
                assertThat(directory.findRegionId()).isEqualTo(regionId);
            }
            assertThat(path.resolve("identity.json")).hasContent(content);
            assertThat(path.resolve("identity-copy.json")).hasContent(content);
        }
    }

    /** A ZooKeeper member halts if this ID differs from that of the other members. */
    @Test
    @ExpectedToFail(value = "identity.json takes precedence until bindToRegion", withExceptions = AssertionError.class)
    void reportsNoFlippedRegionIdBeforeFirstContact() throws IOException {
        UUID regionId = new UUID(1, 1);
        UUID flippedId = new UUID(1, 3);
        try (DataDirectory directory = DataDirectory.open(path, "n1", "north")) {
            directory.bindToRegion(regionId);
        }
        Path file = path.resolve("identity.json");
        Files.writeString(file, Files.readString(file).replace(regionId.toString(), flippedId.toString()));

        try (DataDirectory directory = DataDirectory.open(path, "n1", "north")) {
            assertThat(directory.findRegionId()).isNotEqualTo(flippedId);
        }
    }

    @Test
    void addsTheIdentityCopyToADirectoryOfAnEarlierRelease() throws IOException {
        DataDirectory.open(path, "n1", "north").close();
        Files.deleteIfExists(path.resolve("identity-copy.json"));

        DataDirectory.open(path, "n1", "north").close();

        assertThat(path.resolve("identity-copy.json")).hasSameBinaryContentAs(path.resolve("identity.json"));
    }

    @Test
    void opensAlthoughTheIdentityCopyCannotBeWritten() throws IOException {
        DataDirectory.open(path, "n1", "north").close();
        Files.deleteIfExists(path.resolve("identity-copy.json"));
        Files.createDirectory(path.resolve("identity-copy.json"));

        try (DataDirectory directory = DataDirectory.open(path, "n1", "north")) {
            assertThat(directory.findRegionId()).isNull();
        }
    }

    @Test
    void refusesDirectoryWithoutAReadableIdentityFile() throws IOException {
        DataDirectory.open(path, "n1", "north").close();
        makeUnreadable("identity.json");
        makeUnreadable("identity-copy.json");

        assertThatThrownBy(() -> DataDirectory.open(path, "n1", "north"))
                .hasMessageContainingAll("identity.json: cannot be read", "identity-copy.json: cannot be read");
    }

    @Test
    void leavesDirectoryWithOtherFilesUntouched() throws IOException {
        Path otherFile = Files.writeString(path.resolve("notes.txt"), "notes");

        assertThatThrownBy(() -> DataDirectory.open(path, "n1", "north")).hasMessageContaining("choose an empty");

        try (Stream<Path> files = Files.list(path)) {
            assertThat(files).containsExactly(otherFile);
        }
    }

    /** A read of a link to a directory fails with an I/O error, and a rename replaces the link. */
    private void makeUnreadable(String fileName) throws IOException {
        Files.deleteIfExists(path.resolve(fileName));
        Files.createSymbolicLink(path.resolve(fileName), Path.of("."));
    }
}
