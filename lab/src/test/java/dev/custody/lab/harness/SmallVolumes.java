package dev.custody.lab.harness;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.custody.lab.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Gives each node a small file system of its own, which a test can fill. Register it after its cluster. */
public final class SmallVolumes implements AfterEachCallback {
    private static final int VOLUME_BYTES = 256 << 20;

    /** An eighth of the volume is the store's reserve, which block data may not use. */
    public static final int RESERVED_BYTES = VOLUME_BYTES / 8;

    private final TestCluster cluster;
    private final List<Path> mountPoints = new ArrayList<>();

    public SmallVolumes(TestCluster cluster) {
        this.cluster = cluster;
    }

    /** Restarts the nodes. The test is skipped where mounting is not permitted. */
    public void moveNodes() throws Exception {
        cluster.getLocalCluster().stopAllProcesses();
        for (LocalNode node : cluster.getLocalCluster().readState().nodes()) {
            Path original = Files.move(
                    node.dataDirectory(), cluster.getWorkingDirectory().resolve(node.name()));
            Path mountPoint = Files.createDirectory(node.dataDirectory());
            CommandOutput mount = cluster.runProgram(
                    "mount", "-t", "tmpfs", "-o", "size=" + VOLUME_BYTES, "tmpfs", mountPoint.toString());
            assumeTrue(mount.exitCode() == 0, "cannot mount a tmpfs: " + mount.stderr());
            mountPoints.add(mountPoint);
            cluster.runProgram("cp", "--archive", "--sparse=always", original + "/.", mountPoint.toString())
                    .assertSuccess();
        }
        cluster.getLocalCluster().startAllProcesses();
    }

    @Override
    public void afterEach(ExtensionContext context) throws Exception {
        if (mountPoints.isEmpty()) {
            return;
        }
        cluster.getLocalCluster().stopAllProcesses();
        for (Path mountPoint : mountPoints) {
            cluster.runProgram("umount", mountPoint.toString()).assertSuccess();
        }
    }

    /** Extends any earlier filler. Measures again if the node takes more than {@code freeBytes} between the measurement and the allocation. */
    public void leaveFreeBytes(LocalNode node, long freeBytes) {
        Operator.awaitCondition("the filler is allocated").untilAsserted(() -> {
            long fillerBytes = getFillerFile(node).toFile().length()
                    + Files.getFileStore(node.dataDirectory()).getUsableSpace()
                    - freeBytes;
            cluster.runProgram(
                            "fallocate",
                            "--length",
                            Long.toString(fillerBytes),
                            getFillerFile(node).toString())
                    .assertSuccess();
        });
    }

    /** Returns the previous limit. */
    public long exhaustInodes(LocalNode node) throws Exception {
        String[] counts = cluster.runProgram(
                        "stat",
                        "--file-system",
                        "--format=%c %d",
                        node.dataDirectory().toString())
                .stdout()
                .strip()
                .split(" ", -1);
        long limit = Long.parseLong(counts[0]);
        // The kernel refuses a limit below the use, which can grow meanwhile.
        int spareCount = 16;
        setInodeLimit(node, limit - Long.parseLong(counts[1]) + spareCount);
        List<String> command = new ArrayList<>(List.of("touch"));
        for (int index = 0; index < spareCount; index++) {
            command.add(getFillerFile(node) + "-" + index);
        }
        cluster.runProgram(command.toArray(String[]::new));
        return limit;
    }

    public void setInodeLimit(LocalNode node, long limit) throws Exception {
        cluster.runProgram(
                        "mount",
                        "-o",
                        "remount,nr_inodes=" + limit,
                        node.dataDirectory().toString())
                .assertSuccess();
    }

    public void freeSpace(LocalNode node) throws IOException {
        Files.delete(getFillerFile(node));
    }

    private static Path getFillerFile(LocalNode node) {
        return node.dataDirectory().resolve("filler");
    }
}
