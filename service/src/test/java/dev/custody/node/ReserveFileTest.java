package dev.custody.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.storage.file.FileVolume;
import dev.custody.storage.file.Tmpfs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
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

    private Tmpfs tmpfs;
    private FileVolume volume;
    private ReserveFile reserve;

    @BeforeEach
    void mountVolume() throws Exception {
        tmpfs = Tmpfs.mountVolume(directory, VOLUME_BYTES, INODE_COUNT);
        volume = new FileVolume(directory.resolve("shard"));
        volume.createFile("log");
        reserve = new ReserveFile(directory);
        reserve.updateAllocation();
    }

    @AfterEach
    void unmountVolume() throws Exception {
        if (volume != null) {
            volume.close();
            tmpfs.unmountVolume();
        }
    }

    @Test
    void writeWaitsForReleaseOfReserve() throws Exception {
        tmpfs.exhaustSpace();

        runBeforeRelease(() -> volume.write("log", 0, ByteBuffer.allocate(PAGE_BYTES)));

        assertThat(volume.getFileSize("log")).isEqualTo(PAGE_BYTES);
    }

    @Test
    void uncachedWriteWaitsForReleaseOfReserve() throws Exception {
        tmpfs.exhaustSpace();

        runBeforeRelease(() -> volume.writeDurably("log", 0, List.of(ByteBuffer.allocate(PAGE_BYTES))));

        assertThat(volume.getFileSize("log")).isEqualTo(PAGE_BYTES);
    }

    @Test
    void writeFailsIfNoSpaceIsReleased() {
        tmpfs.exhaustSpace();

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

    /** Releases the reserve once {@code change} has ended, or is waiting for a retry. */
    private void runBeforeRelease(Runnable change) throws Exception {
        FutureTask<Object> result = Tmpfs.startChange(Executors.callable(change));
        reserve.updateAllocation();
        result.get();
    }
}
