package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The disks and the console of the guest that scripts/build-test-guest.sh builds. */
record OrderGuest(TestCluster cluster, Operator operator) {
    static final Path BOOT_IMAGE = Path.of("target", "test-guest.raw").toAbsolutePath();

    /** Fills the disks {@code system} and {@code data} of the group {@code orders}. */
    void importDisks(boolean syncsEveryOrder) throws IOException, InterruptedException {
        buildBootImage();
        cluster.runProgram("nbdcopy", BOOT_IMAGE.toString(), cluster.getExportUrl(NORTH, "orders/system"))
                .assertSuccess();
        createDataImage(syncsEveryOrder);
        cluster.runProgram("nbdcopy", "data.raw", cluster.getExportUrl(NORTH, "orders/data"))
                .assertSuccess();
    }

    void buildBootImage() throws IOException, InterruptedException {
        if (!Files.exists(BOOT_IMAGE)) {
            cluster.runProgram(
                            Path.of("../scripts/build-test-guest.sh")
                                    .toAbsolutePath()
                                    .toString(),
                            BOOT_IMAGE.toString())
                    .assertSuccess();
        }
    }

    /** Creates {@code data.raw} in the working directory. */
    void createDataImage(boolean syncsEveryOrder) throws IOException, InterruptedException {
        cluster.runProgram("mke2fs", "-q", "-t", "ext4", "data.raw", "64M").assertSuccess();
        if (syncsEveryOrder) {
            cluster.runProgram("debugfs", "-w", "-R", "mkdir /sync", "data.raw").assertSuccess();
        }
    }

    /** Each boot numbers its orders from 1. The boots may be listed in any order. */
    void checkOrders(String backupId, int... orderCountsByBoot) throws Exception {
        String image = operator.exportBackup(backupId).resolve("data.raw").toString();
        cluster.runProgram("e2fsck", "-fn", image).assertSuccess();
        cluster.runProgram("debugfs", "-R", "dump /orders orders", image).assertSuccess();
        List<Integer> counts = new ArrayList<>();
        for (String line : Files.readAllLines(cluster.getWorkingDirectory().resolve("orders"))) {
            int count = line.equals("order 1") ? 1 : counts.removeLast() + 1;
            assertThat(line).isEqualTo("order " + count);
            counts.add(count);
        }
        assertThat(counts)
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.of(orderCountsByBoot).boxed().toList());
    }

    static void waitForOrders(Path console, long orderCount) {
        Operator.awaitCondition(orderCount + " orders in " + console).until(() -> countOrders(console) >= orderCount);
    }

    static long countOrders(Path console) throws IOException {
        return Files.exists(console)
                ? Files.readAllLines(console).stream()
                        .filter(line -> line.contains("accepted "))
                        .count()
                : 0;
    }
}
