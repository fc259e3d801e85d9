package dev.custody.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.custody.storage.file.FileVolume;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another program exhausts a tmpfs between two updates of the reserve. It is skipped where mounting is not permitted. */
class ReserveFileTest {
    private static final int VOLUME_BYTES = 64 << 20;
    private static final int INODE_COUNT = 2048;
    private static final int PAGE_BYTES = 4096;

    @TempDir
    Path directory;

    private FileVolume volume;
    private ReserveFile reserve;

    @BeforeEach
    void mountVolume() throws Exception {
        String options = "size=%d,nr_inodes=%d".formatted(VOLUME_BYTES, INODE_COUNT);
        assumeTrue(runProgram("mount", "-t", "tmpfs", "-o", options, "tmpfs", directory.toString()) == 0);
        volume = new FileVolume(directory.resolve("shard"));
        volume.createFile("log");
        reserve = new ReserveFile(directory);
        reserve.updateAllocation();
    }

    @AfterEach
    void unmountVolume() throws Exception {
        if (volume != null) {
            volume.close();
            assertThat(runProgram("umount", "--lazy", directory.toString())).isZero();
        }
    }

    @Test
    void writeWaitsForReleaseOfReserve() throws Exception {
        exhaustSpace();

        runBeforeRelease(() -> volume.write("log", 0, ByteBuffer.allocate(PAGE_BYTES)));

        assertThat(volume.getFileSize("log")).isEqualTo(PAGE_BYTES);
    }

    @Test
    void uncachedWriteWaitsForReleaseOfReserve() throws Exception {
        exhaustSpace();

        runBeforeRelease(() -> volume.writeDurably("log", 0, List.of(ByteBuffer.allocate(PAGE_BYTES))));

        assertThat(volume.getFileSize("log")).isEqualTo(PAGE_BYTES);
    }

    @Test
    void writeFailsIfNoSpaceIsReleased() {
        exhaustSpace();

        assertThatThrownBy(() -> volume.write("log", 0, ByteBuffer.allocate(PAGE_BYTES)))
                .isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void volumeWithoutInodesIsFullAndStillCreatesFiles() throws Exception {
        assertThatThrownBy(() -> {
                    for (int index = 0; index < INODE_COUNT; index++) {
                        Files.createFile(directory.resolve("filler-" + index));
                    }
                })
                .isInstanceOf(IOException.class);
        assertThat(volume.getFreeBytes()).isZero();

        runBeforeRelease(() -> volume.createFile("segment"));
        reserve.updateAllocation();

        assertThat(volume.listFiles()).contains("segment");
        assertThat(volume.countFreeInodes()).isGreaterThan(200);
    }

    private void exhaustSpace() {
        assertThatThrownBy(() -> Files.write(directory.resolve("filler"), new byte[VOLUME_BYTES]))
                .isInstanceOf(IOException.class);
    }

    /** Releases the reserve once {@code change} has ended, or is waiting for a retry. */
    private void runBeforeRelease(Runnable change) throws Exception {
        FutureTask<Void> result = new FutureTask<>(change, null);
        Thread thread = Thread.ofPlatform().start(result);
        while (!result.isDone() && thread.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
        }
        reserve.updateAllocation();
        result.get();
    }

    private static int runProgram(String... command) throws Exception {
        return new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
    }
}
