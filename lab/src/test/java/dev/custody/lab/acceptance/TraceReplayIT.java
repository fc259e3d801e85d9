package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The incident with real virtual-disk traffic from the CloudPhysics trace, and libnbd as the client. */
class TraceReplayIT {
    private static final String TRACE_VARIABLE = "CUSTODY_TRACE_FILE";
    private static final String EXPORT_NAME = "trace/disk";
    private static final int PART_ROW_COUNT = 8000;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final Operator operator = new Operator(cluster, "trace");

    @Test
    @EnabledIfEnvironmentVariable(
            named = TRACE_VARIABLE,
            matches = ".+",
            disabledReason = TRACE_VARIABLE + " does not name cloudPhysicsIO.csv")
    void keepsBothSidesByteForByte() throws Exception {
        cluster.createGroup("trace", NORTH, "32GiB", "disk");
        cluster.runProgram("truncate", "--size=32G", "north.img").assertSuccess();
        replayPart(0, NORTH);
        operator.waitFor("mirrored");
        cluster.runProgram("cp", "--sparse=always", "north.img", "south.img").assertSuccess();

        operator.splitGroup(SOUTH);
        replayPart(1, NORTH);
        replayPart(2, SOUTH);
        String backupId = operator.resyncGroup(NORTH);

        Path backupImage = operator.exportBackup(backupId).resolve("disk.raw");
        assertThat(backupImage).hasSize(32L << 30);
        assertThat(compareImages("north.img", backupImage.toString())).isZero();
        assertThat(compareImages("south.img", cluster.getExportUrl(SOUTH, EXPORT_NAME)))
                .isZero();
        operator.activateStandby(NORTH);
        assertThat(compareImages("south.img", cluster.getExportUrl(NORTH, EXPORT_NAME)))
                .isZero();
        assertThat(compareImages("north.img", "south.img"))
                .as("the two sides differ")
                .isOne();
    }

    private void replayPart(int partIndex, String region) throws Exception {
        // Debian's python3-libnbd is installed for the system interpreter, which need not be first on PATH.
        String summary = cluster.runProgram(
                        "/usr/bin/python3",
                        Path.of(getClass().getResource("replay_trace.py").toURI())
                                .toString(),
                        Path.of(System.getenv(TRACE_VARIABLE)).toAbsolutePath().toString(),
                        Integer.toString(partIndex * PART_ROW_COUNT),
                        Integer.toString(PART_ROW_COUNT),
                        cluster.getExportUrl(region, EXPORT_NAME),
                        region + ".img")
                .assertSuccess()
                .stdout();
        System.out.printf("trace part %d in %s: %s", partIndex, region, summary);
    }

    /** Returns 0 if the images are identical, 1 if they differ, and more after an error. */
    private int compareImages(String firstImage, String secondImage) throws Exception {
        return cluster.runProgram("qemu-img", "compare", "-f", "raw", "-F", "raw", firstImage, secondImage)
                .exitCode();
    }
}
