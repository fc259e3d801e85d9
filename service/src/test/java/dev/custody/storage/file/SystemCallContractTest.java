package dev.custody.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The use of {@code close} and {@code posix_fadvise} against their manual pages. */
class SystemCallContractTest {
    private static final int EINTR = 4;
    private static final int EIO = 5;
    private static final int PAGE_BYTES = 4096;

    @TempDir
    Path directory;

    @Test
    void neverRetriesClose() throws IOException {
        var callCount = new AtomicInteger();

        LinuxFileCalls.invokeClose(failFirstCall(EINTR, callCount));

        assertThat(callCount).hasValue(1);
        assertThatThrownBy(() -> LinuxFileCalls.invokeClose(failFirstCall(EIO, new AtomicInteger())))
                .hasMessage("close failed with errno=5");
    }

    @Test
    void readsIndexWithoutReadahead() throws IOException {
        String name = FileKind.INDEX.formatName(1);
        byte[] content = new byte[4 << 20];
        new SplittableRandom(1).nextBytes(content);
        try (var volume = new FileVolume(directory)) {
            volume.createFile(name);
            volume.write(name, 0, ByteBuffer.wrap(content));
            volume.syncFiles(List.of(name));
            volume.evictPages(name);
            assumeFalse(isPageCached(name, 2), "the file system keeps its pages in memory");

            assertThat(volume.readBytes(name, 0, PAGE_BYTES)).isEqualTo(ByteBuffer.wrap(content, 0, PAGE_BYTES));
            assertThat(volume.readBytes(name, PAGE_BYTES, PAGE_BYTES))
                    .isEqualTo(ByteBuffer.wrap(content, PAGE_BYTES, PAGE_BYTES));
            assertThat(volume.readBytes(name, content.length - 1, 2))
                    .isEqualTo(ByteBuffer.wrap(new byte[] {content[content.length - 1], 0}));

            assertThat(isPageCached(name, 2)).isFalse();
        }
    }

    private static LinuxFileCalls.SystemCall failFirstCall(int errno, AtomicInteger callCount) {
        return state -> {
            state.set(ValueLayout.JAVA_INT, LinuxFileCalls.ERRNO_OFFSET, errno);
            return callCount.incrementAndGet() == 1 ? -1 : 0;
        };
    }

    private boolean isPageCached(String name, long pageIndex) throws IOException {
        try (FileChannel channel = FileChannel.open(directory.resolve(name));
                Arena arena = Arena.ofConfined()) {
            return channel.map(FileChannel.MapMode.READ_ONLY, pageIndex * PAGE_BYTES, PAGE_BYTES, arena)
                    .isLoaded();
        }
    }
}
