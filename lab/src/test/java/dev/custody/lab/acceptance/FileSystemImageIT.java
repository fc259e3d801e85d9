package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static dev.custody.lab.local.LocalCluster.getPeerRegion;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The incident on an ext4 image that holds a SQLite database, with nbdcopy and qemu-img as the clients. */
class FileSystemImageIT {
    private static final String EXPORT_NAME = "orders/root";
    private static final int INITIAL_ORDER_COUNT = 20_000;
    private static final int SPLIT_ORDER_COUNT = 5000;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final Operator operator = new Operator(cluster, "orders");

    @ParameterizedTest
    @ValueSource(strings = {NORTH, SOUTH})
    void keepsBothSidesByteForByte(String survivor) throws Exception {
        String loser = getPeerRegion(survivor);
        cluster.createGroup("orders", NORTH, "64MiB", "root");
        createImage("initial.img");
        runProgram("nbdcopy", "--flush", "initial.img", getUrl(NORTH));
        operator.waitFor("mirrored");

        operator.splitGroup(survivor);
        addOrders(NORTH);
        runProgram("nbdcopy", "--flush", "north.img", getUrl(NORTH));
        addOrders(SOUTH);
        runProgram("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", "south.img", getUrl(SOUTH));
        String backupId = operator.resyncGroup(loser);

        assertImageOfRegion(operator.exportBackup(backupId).resolve("root.raw"), loser);
        assertImageOfRegion(downloadDisk(survivor, "active.img"), survivor);
        operator.activateStandby(loser);
        assertImageOfRegion(downloadDisk(loser, "standby.img"), survivor);
    }

    private void createImage(String imageName) throws Exception {
        Files.createDirectory(getFile("content"));
        runProgram(
                "sqlite3",
                "content/orders.db",
                "CREATE TABLE orders(id INTEGER PRIMARY KEY, origin TEXT, item TEXT, shipped INTEGER DEFAULT 0);"
                        + "CREATE INDEX orders_by_item ON orders(item);"
                        + formatInsert("initial", INITIAL_ORDER_COUNT));
        runProgram("mke2fs", "-q", "-t", "ext4", "-d", "content", imageName, "64M");
    }

    /** Changes the database in a copy of the region's disk, and leaves the result in REGION.img. */
    private void addOrders(String region) throws Exception {
        Path image = downloadDisk(region, region + ".img");
        assertThat(Files.mismatch(image, getFile("initial.img"))).isEqualTo(-1);
        String database = extractDatabase(image);
        runProgram(
                "sqlite3",
                database,
                "UPDATE orders SET shipped = 1 WHERE id %% 7 = %d;".formatted(region.equals(NORTH) ? 1 : 2)
                        + formatInsert(region, SPLIT_ORDER_COUNT));
        runProgram("debugfs", "-w", "-R", "rm orders.db", image.toString());
        runProgram("debugfs", "-w", "-R", "write %s orders.db".formatted(database), image.toString());
    }

    private void assertImageOfRegion(Path image, String region) throws Exception {
        assertThat(Files.mismatch(image, getFile(region + ".img")))
                .as("first offset at which %s differs from what %s wrote", image.getFileName(), region)
                .isEqualTo(-1);
        runProgram("e2fsck", "-f", "-n", image.toString());
        String query = "PRAGMA integrity_check; SELECT origin, count(*) FROM orders GROUP BY origin ORDER BY origin;";
        assertThat(runProgram("sqlite3", extractDatabase(image), query))
                .containsExactly("ok", "initial|" + INITIAL_ORDER_COUNT, region + "|" + SPLIT_ORDER_COUNT);
    }

    private String extractDatabase(Path image) throws Exception {
        String database = image.getFileName() + ".db";
        runProgram("debugfs", "-R", "dump orders.db " + database, image.toString());
        return database;
    }

    private Path downloadDisk(String region, String imageName) throws Exception {
        runProgram("nbdcopy", getUrl(region), imageName);
        return getFile(imageName);
    }

    private static String formatInsert(String origin, int orderCount) {
        return "INSERT INTO orders(origin, item) SELECT '%s', hex(sha3('%1$s' || value)) FROM generate_series(1, %d);"
                .formatted(origin, orderCount);
    }

    private List<String> runProgram(String... command) throws Exception {
        return cluster.runProgram(command).assertSuccess().stdout().lines().toList();
    }

    private String getUrl(String region) {
        return cluster.getExportUrl(region, EXPORT_NAME);
    }

    private Path getFile(String name) {
        return cluster.getWorkingDirectory().resolve(name);
    }
}
