package dev.custody.cli.client;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.Json;
import dev.custody.api.model.SparseStreamWriter;
import dev.custody.cli.FakeNode;
import dev.custody.model.Backup;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.LostRange;
import dev.custody.model.ServerSpec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupExporterTest {
    private static final String BACKUP_ID = "orders.e1-00000001";
    private static final int BLOCK_BYTES = 4096;
    private static final int CHUNK_BYTES = 4 * BLOCK_BYTES;
    private static final int DISK_BYTES = 3 * CHUNK_BYTES + 512;
    private static final List<Integer> DATA_OFFSETS = List.of(0, 2 * BLOCK_BYTES, 2 * CHUNK_BYTES, 3 * CHUNK_BYTES);

    @AutoClose
    private final FakeNode node = new FakeNode("north");

    private final byte[] content = new byte[DISK_BYTES];

    @TempDir
    Path outputDirectory;

    @BeforeEach
    void createBackup() {
        Random random = new Random(1);
        for (int offset : DATA_OFFSETS) {
            byte[] block = new byte[Math.min(BLOCK_BYTES, DISK_BYTES - offset)];
            random.nextBytes(block);
            System.arraycopy(block, 0, content, offset, block.length);
        }
        List<DiskSpec> disks = List.of(new DiskSpec("empty", 1L << 30), new DiskSpec("data", DISK_BYTES));
        ServerSpec server = new ServerSpec("db", 1, null, Map.of(), Map.of(), disks);
        GroupSpec spec = new GroupSpec("orders", 5, 60_000, GroupSpec.RpoPolicy.ENFORCE, Map.of(), List.of(server));
        node.setHandler(
                "/v1/backups/" + BACKUP_ID,
                _ -> new BackupView(
                        BACKUP_ID,
                        "orders",
                        "north",
                        1,
                        List.of(1L),
                        new UUID(0, 1),
                        0,
                        0,
                        0,
                        0L,
                        "r",
                        "ann",
                        spec,
                        Backup.Cause.STAND_DOWN,
                        false,
                        "north",
                        null,
                        null,
                        List.of(),
                        false,
                        Map.of(),
                        false,
                        Backup.ChangeList.EXACT,
                        null,
                        null,
                        false,
                        null,
                        false));
        node.setHandler(formatContentPath("empty"), _ -> {
            ByteArrayOutputStream stream = new ByteArrayOutputStream();
            new SparseStreamWriter(stream, 1L << 30).writeEnd();
            return stream.toByteArray();
        });
    }

    @Test
    void resumesTruncatedStreamsAndWritesExactFilesWithManifest() throws Exception {
        node.setHandler(formatContentPath("data"), request -> encodeOneChunk(parseOffset(request)));

        exportBackup();

        assertThat(outputDirectory.toFile().list()).containsExactlyInAnyOrder("data.raw", "empty.raw", "manifest.json");
        assertThat(outputDirectory.resolve("data.raw")).hasBinaryContent(content);
        assertThat(outputDirectory.resolve("empty.raw")).hasSize(1L << 30);
        JsonNode manifest =
                Json.MAPPER.readTree(outputDirectory.resolve("manifest.json").toFile());
        assertThat(manifest.required("region").asText()).isEqualTo("north");
        assertThat(manifest.required("epoch").asLong()).isEqualTo(1);
        assertThat(manifest.requiredAt("/disks/1/data_bytes").asLong()).isEqualTo(3 * BLOCK_BYTES + 512);
        assertThat(manifest.requiredAt("/disks/1/sparse_sha256").asText()).isEqualTo(computeExpectedDigest());
    }

    @Test
    void leavesNoFileWhenDataStaysCorrupt() {
        node.setHandler(formatContentPath("data"), request -> {
            byte[] stream = encodeOneChunk(parseOffset(request));
            stream[100] ^= (byte) (parseOffset(request) > 0 ? 1 : 0);
            return stream;
        });

        assertThatThrownBy(this::exportBackup).isInstanceOf(IOException.class).hasMessageContaining("checksum");

        assertThat(outputDirectory).isEmptyDirectory();
    }

    @Test
    void exportsIntactBlocksAndListsLostRanges() throws IOException {
        node.setHandler(formatContentPath("data"), _ -> {
            ByteArrayOutputStream stream = new ByteArrayOutputStream();
            SparseStreamWriter writer = new SparseStreamWriter(stream, DISK_BYTES);
            writer.writeLostBlock(0);
            writer.writeLostBlock(BLOCK_BYTES);
            writer.writeData(2 * BLOCK_BYTES, content, 2 * BLOCK_BYTES, 3 * CHUNK_BYTES - 2 * BLOCK_BYTES);
            writer.writeLostBlock(3 * CHUNK_BYTES);
            writer.writeEnd();
            return stream.toByteArray();
        });

        exportBackup();

        Arrays.fill(content, 0, 2 * BLOCK_BYTES, (byte) 0);
        Arrays.fill(content, 3 * CHUNK_BYTES, DISK_BYTES, (byte) 0);
        assertThat(outputDirectory.resolve("data.raw")).hasBinaryContent(content);
        JsonNode manifest =
                Json.MAPPER.readTree(outputDirectory.resolve("manifest.json").toFile());
        assertThat(Json.MAPPER.treeToValue(manifest.required("lost_ranges"), LostRange[].class))
                .containsExactly(
                        new LostRange("data", 0, 2 * BLOCK_BYTES), new LostRange("data", 3 * CHUNK_BYTES, 512));
    }

    @Test
    void keepsExistingFile() throws IOException {
        Files.writeString(outputDirectory.resolve("data.raw"), "earlier export");

        assertThatThrownBy(this::exportBackup).hasMessageContaining("data.raw already exists");

        assertThat(outputDirectory.toFile().list()).containsExactly("data.raw");
        assertThat(outputDirectory.resolve("data.raw")).hasContent("earlier export");
    }

    @Test
    void doesNotTakeTruncatedFileForFinishedExport() throws IOException {
        node.setHandler(formatContentPath("data"), request -> encodeOneChunk(parseOffset(request)));
        BackupView backup = exportBackup().label();
        assertThat(BackupExporter.hasIntactExport(backup, outputDirectory)).isTrue();

        Files.write(outputDirectory.resolve("data.raw"), Arrays.copyOf(content, BLOCK_BYTES));

        assertThatThrownBy(() -> BackupExporter.hasIntactExport(backup, outputDirectory))
                .hasMessageContaining("data.raw has size_bytes=4096, expected " + DISK_BYTES);
    }

    @Test
    void syncsParentOfEachNewDirectory() throws IOException {
        node.setHandler(formatContentPath("data"), request -> encodeOneChunk(parseOffset(request)));
        Path root = outputDirectory;
        outputDirectory = root.resolve("new/export");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            exportBackup();
            recording.dump(root.resolve("syncs.jfr"));
        }

        assertThat(RecordingFile.readAllEvents(root.resolve("syncs.jfr")))
                .extracting(event -> event.getString("path"))
                .contains(root.toString(), root.resolve("new").toString());
    }

    private ExportManifest exportBackup() throws IOException {
        ClusterClient cluster =
                new ClusterClient(List.of(new ApiClient("north", List.of(node.getUrl()), FakeNode.TOKEN)));
        return new BackupExporter(cluster, _ -> {}, _ -> {}).exportBackup(BACKUP_ID, outputDirectory);
    }

    /** The stream has no end marker, as if its node had crashed. */
    private byte[] encodeOneChunk(int offset) throws IOException {
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        new SparseStreamWriter(stream, DISK_BYTES)
                .writeData(offset, content, offset, Math.min(CHUNK_BYTES, DISK_BYTES - offset));
        return stream.toByteArray();
    }

    private String computeExpectedDigest() throws Exception {
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        for (int offset : DATA_OFFSETS) {
            digest.update(ByteBuffer.allocate(Long.BYTES).putLong(offset).array());
            digest.update(Arrays.copyOfRange(content, offset, Math.min(offset + BLOCK_BYTES, DISK_BYTES)));
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    private static int parseOffset(FakeNode.Request request) {
        return Integer.parseInt(request.query().replaceFirst("^offset=(\\d+)&skip_lost=true$", "$1"));
    }

    private static String formatContentPath(String diskName) {
        return "/v1/backups/%s/disks/%s/content".formatted(BACKUP_ID, diskName);
    }
}
