package dev.custody.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Mounts an XFS image with the default options for one test class, which is skipped where mounting is not possible. */
public final class Xfs implements BeforeAllCallback, AfterAllCallback {
    private static final long IMAGE_BYTES = 2L << 30;

    private Path mountPoint;
    private boolean isMounted;

    @Override
    public void beforeAll(ExtensionContext context) throws Exception {
        mountPoint = Files.createTempDirectory("xfs");
        Path image = Files.createTempFile("xfs", ".img");
        try (var file = new RandomAccessFile(image.toFile(), "rw")) {
            file.setLength(IMAGE_BYTES);
            assertThat(Tmpfs.runProgram("mkfs.xfs", "-q", image.toString())).isZero();
            isMounted = Tmpfs.runProgram("mount", "-o", "loop", image.toString(), mountPoint.toString()) == 0;
        } finally {
            // The loop device keeps it open.
            Files.delete(image);
        }
        assumeTrue(isMounted, "cannot mount an XFS image");
    }

    public Path createDirectory() throws IOException {
        return Files.createTempDirectory(mountPoint, "test");
    }

    @Override
    public void afterAll(ExtensionContext context) throws Exception {
        if (isMounted) {
            assertThat(Tmpfs.runProgram("umount", "--lazy", mountPoint.toString()))
                    .isZero();
        }
        Files.delete(mountPoint);
    }
}
