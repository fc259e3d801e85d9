package dev.custody.storage.file;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.custody.model.Blocks;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.LogEntry;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.engine.RandomWorkload;
import dev.custody.storage.engine.StoreFixture;
import dev.custody.storage.engine.TestBlocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs on a real file system. */
class FileVolumeTest {
    private static final long ROOT = StoreFixture.ROOT;
    private static final long FOUR_TIB = 4L << 40;

    @TempDir
    Path directory;

    private FileVolume volume;

    @BeforeEach
    void openVolume() throws IOException {
        volume = new FileVolume(directory.resolve("node").resolve("shard"));
    }

    @AfterEach
    void closeVolume() {
        volume.close();
    }

    /** A sync of the whole file system would report other programs' errors, and miss those that they have seen. */
    @Test
    void syncsEachOfManyFiles() throws IOException {
        List<String> names =
                IntStream.range(0, 200).mapToObj(index -> "file-" + index).toList();
        names.forEach(volume::createFile);
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            volume.syncFiles(names);
            recording.dump(directory.resolve("syncs.jfr"));
        }

        assertThat(RecordingFile.readAllEvents(directory.resolve("syncs.jfr")))
                .extracting(
                        event -> Path.of(event.getString("path")).getFileName().toString())
                .containsAll(names);
    }

    @Test
    void allocatesNoSpaceBetweenAscendingWritesToBase() throws IOException {
        String name = FileKind.BASE_DATA.formatName(1);
        int blockCount = 1024;
        volume.createFile(name);
        for (long index = 0; index < blockCount; index++) {
            volume.write(name, index * 16 * BLOCK_BYTES, ByteBuffer.allocate(BLOCK_BYTES));
        }
        volume.syncFiles(List.of(name));
        volume.releaseFiles(List.of(name));

        Process stat = new ProcessBuilder(
                        "stat",
                        "--format=%b",
                        directory.resolve("node", "shard", name).toString())
                .start();
        long allocatedBytes =
                512 * Long.parseLong(stat.inputReader(StandardCharsets.UTF_8).readLine());
        assertThat(allocatedBytes).isLessThan(blockCount * 11L / 10 * BLOCK_BYTES);
    }

    @Test
    void readsUnalignedAndUnsyncedRangesWithoutPageCache() {
        byte[] content = new byte[600_001];
        new SplittableRandom(1).nextBytes(content);
        volume.createFile("data");
        volume.write("data", 0, ByteBuffer.wrap(content));
        ByteBuffer target = ByteBuffer.allocate(content.length + 9_000);
        Arrays.fill(target.array(), (byte) 1);

        volume.readUncached("data", 5_000, target);

        assertThat(target.hasRemaining()).isFalse();
        assertThat(target.array()).isEqualTo(Arrays.copyOfRange(content, 5_000, 5_000 + target.limit()));
    }

    @Test
    void readsWithoutBlockingOnlyFromOpenFiles() {
        try (FileVolume writer = new FileVolume(directory);
                FileVolume reader = new FileVolume(directory)) {
            writer.createFile("cached");
            writer.write("cached", 5, ByteBuffer.wrap(new byte[] {1, 2, 3}));
            ByteBuffer target = ByteBuffer.allocate(4).position(1);

            assertThat(reader.readIfCached("cached", 5, target)).isFalse();
            assertThat(writer.readIfCached("cached", 6, target))
                    .as("past the end")
                    .isFalse();
            assumeTrue(writer.readIfCached("cached", 5, target), "the file system lacks RWF_NOWAIT");
            assertThat(target.array()).containsExactly(0, 1, 2, 3);
        }
    }

    @Test
    void readsWhatItWroteUncached() {
        int length = 3 * Volume.UNCACHED_ALIGNMENT_BYTES;
        byte[] content = new byte[2 * length];
        new SplittableRandom(1).nextBytes(content);
        ByteBuffer buffer = ByteBuffer.allocateDirect(2 * length).alignedSlice(Volume.UNCACHED_ALIGNMENT_BYTES);
        volume.createFile("uncached");

        for (int position = 0; position < content.length; position += length) {
            volume.writeDurably(
                    "uncached",
                    position,
                    List.of(buffer.clear().put(content, position, length).flip()));

            assertThat(volume.readFile("uncached")).isEqualTo(ByteBuffer.wrap(content, 0, position + length));
        }
    }

    @Test
    void writesHeapAndNativeSourcesInOrder() {
        int length = Volume.UNCACHED_ALIGNMENT_BYTES;
        byte[] content = new byte[3 * length];
        new SplittableRandom(1).nextBytes(content);
        ByteBuffer nativeSource = ByteBuffer.allocateDirect(2 * length)
                .alignedSlice(length)
                .put(content, length, length)
                .flip();
        volume.createFile("mixed");

        volume.writeDurably(
                "mixed",
                0,
                List.of(
                        ByteBuffer.wrap(content, 0, length),
                        nativeSource,
                        ByteBuffer.allocate(0),
                        ByteBuffer.wrap(content, 2 * length, length)));

        assertThat(volume.readFile("mixed")).isEqualTo(ByteBuffer.wrap(content));
    }

    /** Linux refuses this position with {@code EINVAL}, as it does on a file system with larger sectors. */
    @Test
    void usesThePageCacheIfAnUncachedWriteIsRefused() {
        byte[] content = {1, 2, 3};
        volume.createFile("unaligned");

        volume.writeDurably(
                "unaligned",
                1,
                List.of(ByteBuffer.allocateDirect(content.length).put(0, content)));

        assertThat(volume.readFile("unaligned")).isEqualTo(ByteBuffer.wrap(new byte[] {0, 1, 2, 3}));
    }

    @Test
    void sparseDiskCostsItsDataAndZeroingFreesIt() throws Exception {
        StoreFixture fixture = new StoreFixture(volume, StorageOptions.DEFAULT);
        long emptyKib = measureAllocatedKib();
        for (long offset = 0; offset < FOUR_TIB; offset += FOUR_TIB / 8) {
            fixture.write(ROOT, TestBlocks.createData(Blocks.toAddress(1, offset) + 1000, 32, 1));
        }
        fixture.finishBackgroundWork();
        long manifestCopyKib = volume.getFileSize("manifest.copy") / 1024;
        assertThat(measureAllocatedKib() - emptyKib - manifestCopyKib).isBetween(1024L, 1280L);

        volume.close();
        fixture.restart();
        assertThat(fixture.readVersions(ROOT)).hasSize(256);

        fixture.write(ROOT, TestBlocks.createZeroes(Blocks.toAddress(1, 0) + 1001, Blocks.toAddress(1, FOUR_TIB)));
        fixture.finishBackgroundWork();
        assertThat(fixture.readVersions(ROOT)).containsOnlyKeys(Blocks.toAddress(1, 0) + 1000);
        assertThat(measureAllocatedKib() - emptyKib).isLessThan(128);
    }

    @Test
    void foldLeavesNoBaseFileOpen() throws Exception {
        StoreFixture fixture = new StoreFixture(volume, StorageOptions.DEFAULT);
        fixture.write(ROOT, TestBlocks.createData(Blocks.toAddress(1, FOUR_TIB / 2), 32, 1));
        fixture.finishBackgroundWork();
        assertThat(listOpenFiles()).noneMatch(name -> name.endsWith(".base"));

        assertThat(fixture.readVersions(ROOT)).hasSize(32);
        assertThat(listOpenFiles()).anyMatch(name -> name.endsWith(".base"));
    }

    @Test
    void recoversLayersAndUnappliedEntries() {
        StoreFixture fixture = new StoreFixture(volume, StorageOptions.SMALL);
        RandomWorkload workload = new RandomWorkload(new SplittableRandom(1));
        List<LogEntry> entries = new ArrayList<>();
        for (int count = 1; count <= 150; count++) {
            entries.add(workload.createEntry(entries));
            fixture.getLog().append(entries.getLast());
            fixture.sync();
            if (count % 25 == 0) {
                volume.close();
                fixture.restart();
            }
            fixture.applyAll();
            workload.checkLayers(fixture.getLayers(), entries);
        }
    }

    @Test
    void servesMoreFilesThanItKeepsOpen() {
        List<String> names = IntStream.range(0, 700).mapToObj(Integer::toString).toList();
        for (String name : names) {
            volume.createFile(name);
            volume.write(name, 4, ByteBuffer.allocate(Integer.BYTES).putInt(0, Integer.parseInt(name)));
        }

        volume.syncFiles(names);

        assertThat(names)
                .allSatisfy(name ->
                        assertThat(volume.readBytes(name, 0, 16).getLong()).isEqualTo(Long.parseLong(name)));
    }

    @Test
    void zeroesRangeWithoutPunchingHoles() throws Exception {
        volume.createFile("sparse");
        volume.write("sparse", 0, ByteBuffer.wrap(new byte[] {1, 2}));
        volume.write("sparse", 1L << 26, ByteBuffer.wrap(new byte[] {3, 4}));

        volume.overwriteWithZeroes("sparse", 1, 1L << 26);

        assertThat(volume.readBytes("sparse", 0, 2)).isEqualTo(ByteBuffer.wrap(new byte[] {1, 0}));
        assertThat(volume.readBytes("sparse", 1L << 26, 2)).isEqualTo(ByteBuffer.wrap(new byte[] {0, 4}));
        assertThat(measureAllocatedKib()).isLessThan(128);
    }

    @Test
    void reportsMissingFileAsDamage() {
        assertThatThrownBy(() -> volume.readBytes("absent", 0, 1)).isInstanceOf(CorruptDataException.class);
        assertThatThrownBy(() -> volume.findData("absent", 0)).isInstanceOf(CorruptDataException.class);
    }

    private long measureAllocatedKib() throws Exception {
        Process process = new ProcessBuilder("du", "-sk", directory.toString()).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).isZero();
        return Long.parseLong(output.substring(0, output.indexOf('\t')));
    }

    private List<String> listOpenFiles() throws IOException {
        List<String> names = new ArrayList<>();
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            for (Path descriptor : descriptors.toList()) {
                try {
                    names.add(Files.readSymbolicLink(descriptor).toString());
                } catch (NoSuchFileException _) {
                    // The descriptor was closed after the listing.
                }
            }
        }
        String prefix = directory.toRealPath().toString();
        return names.stream().filter(name -> name.startsWith(prefix)).toList();
    }
}
