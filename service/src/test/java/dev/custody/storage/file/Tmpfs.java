package dev.custody.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/** A small file system that a test can exhaust. */
public record Tmpfs(Path directory, int byteCount) {
    /** Skips the test where mounting is not permitted. */
    public static Tmpfs mountVolume(Path directory, int byteCount, int inodeCount) throws Exception {
        String options = "size=%d,nr_inodes=%d".formatted(byteCount, inodeCount);
        assumeTrue(runProgram("mount", "-t", "tmpfs", "-o", options, "tmpfs", directory.toString()) == 0);
        return new Tmpfs(directory, byteCount);
    }

    public void unmountVolume() throws Exception {
        assertThat(runProgram("umount", "--lazy", directory.toString())).isZero();
    }

    /** Returns the file that occupies all the free space. */
    public Path exhaustSpace() {
        Path filler = directory.resolve("filler");
        assertThatThrownBy(() -> Files.write(filler, new byte[byteCount])).isInstanceOf(IOException.class);
        return filler;
    }

    /** Runs {@code change} on another thread, and returns once it has ended or is waiting for a retry. */
    public static <T> FutureTask<T> startChange(Callable<T> change) throws InterruptedException {
        FutureTask<T> result = new FutureTask<>(change);
        Thread thread = Thread.ofPlatform().start(result);
        while (!result.isDone() && thread.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
        }
        return result;
    }

    static int runProgram(String... command) throws Exception {
        return new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
    }
}
