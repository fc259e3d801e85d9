package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.custody.cli.ExitCode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Overwrites every block of a running database, and returns to the time before that in each region. */
class MassOverwriteIT {
    private static final int DISK_BYTES = 16 << 20;
    private static final Path DATABASE_SCRIPT = Path.of("src/test/resources/dev/custody/lab/acceptance/run_sqlite.sh")
            .toAbsolutePath();

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final Operator operator = new Operator(cluster, "orders");
    private Instant cleanTime;
    private int minRowCount;
    private int maxRowCount;

    @Test
    void recoversTheDatabaseInEitherRegionAfterASplitAndAResync() throws Exception {
        createGroups();

        overwriteRunningDatabase();
        String at = "--at=" + cleanTime;

        assertThat(cluster.runCustodyJson("drill", "start", "--all", at).findValuesAsText("backup_id"))
                .hasSize(2);
        assertRecovered(SOUTH, "orders.drill");
        cluster.runCustody("group", "restore", "orders", at, "--as-group=recovered")
                .assertSuccess();
        assertRecovered(NORTH, "recovered");

        operator.splitGroup(SOUTH);
        assertThat(cluster.runCustody("group", "restore", "orders", at, "--in-place", "--force", "--yes")
                        .assertExitCode(ExitCode.REFUSED)
                        .stderr())
                .contains("ambiguous_recovery_point");
        operator.resyncGroup(NORTH);
        cluster.runCustody("group", "wait", "--all", "--for", "protected").assertSuccess();
        assertThat(cluster.runCustodyJson("group", "restore", "orders", "idle", at, "--in-place", "--yes")
                        .findValuesAsText("group"))
                .containsExactly("idle", "orders");
        assertRecovered(SOUTH, "orders");

        operator.waitFor("mirrored");
        overwriteDisks(SOUTH);
        cluster.runCustody("failover", "orders", "--to", NORTH, "--force", "--yes")
                .assertSuccess();
        operator.waitFor("protected");
        cluster.runCustody("group", "restore", "orders", at, "--in-place", "--force", "--yes")
                .assertSuccess();
        assertRecovered(NORTH, "orders");
        assertRepeatedAgeActsOnce();
    }

    private void createGroups() throws Exception {
        String definition =
                "active_region: north, recovery_points: [{every: 5s, keep: 1h}], servers: [{name: db, disks: [{name: data, size: %1$dB}, {name: log, size: %1$dB}]}]"
                        .formatted(DISK_BYTES);
        Path file = cluster.writeGroupFile("groups: [{name: orders, %1$s}, {name: idle, %1$s}]".formatted(definition));
        cluster.runCustody("group", "apply", "-f", file.toString()).assertSuccess();
        cluster.runProgram(
                        "sqlite3",
                        "initial.db",
                        "PRAGMA journal_mode=WAL; CREATE TABLE orders(id INTEGER PRIMARY KEY, item BLOB)")
                .assertSuccess();
        cluster.runProgram("nbdcopy", "initial.db", cluster.getExportUrl(NORTH, "orders/data"))
                .assertSuccess();
    }

    private void overwriteRunningDatabase() throws Exception {
        Path output = cluster.getWorkingDirectory().resolve("committed-rows.txt");
        Process database = new ProcessBuilder(
                        "unshare",
                        "--mount",
                        "--pid",
                        "--fork",
                        "--kill-child",
                        DATABASE_SCRIPT.toString(),
                        cluster.getExportUrl(NORTH, "orders/data@1"),
                        cluster.getExportUrl(NORTH, "orders/log@1"))
                .directory(cluster.getWorkingDirectory().toFile())
                .redirectOutput(output.toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            Operator.awaitCondition("the database has committed rows")
                    .until(() -> !database.isAlive() || countLines(output) >= 50);
            assumeTrue(Files.exists(output.resolveSibling("live.db.pid")), "cannot mount a FUSE file system");
            minRowCount = countLines(output);
            long committedMillis = System.currentTimeMillis();
            Operator.awaitCondition("the standby has a later point of each group")
                    .until(() -> hasStandbyPointAfter("orders", committedMillis) && hasStandbyPointAfter("idle", 0));
            cleanTime = Instant.now();
            // One more row can be committed and not yet printed.
            maxRowCount = countLines(output) + 1;
            assertThat(database.isAlive()).isTrue();
            overwriteDisks(NORTH);
        } finally {
            database.destroyForcibly().waitFor();
        }
        long overwriteMillis = System.currentTimeMillis();
        overwriteDisks(NORTH);
        Operator.awaitCondition("the standby has the overwritten disks as a point")
                .until(() -> hasStandbyPointAfter("orders", overwriteMillis));
    }

    private void overwriteDisks(String region) throws IOException {
        byte[] data = new byte[DISK_BYTES];
        new Random(1).nextBytes(data);
        for (String diskName : List.of("data", "log")) {
            try (NbdClient disk = cluster.connectExport(region, "orders/" + diskName)) {
                disk.write(0, data);
            }
        }
    }

    private boolean hasStandbyPointAfter(String groupName, long timeMillis) throws IOException {
        CommandOutput listing =
                cluster.runCustody("backup", "list", groupName, "--cause=schedule", "--region", SOUTH, "--json");
        return listing.exitCode() == ExitCode.DONE
                && listing.parseJson().findValues("seal_time_millis").stream()
                        .anyMatch(time -> time.asLong() > timeMillis);
    }

    private void assertRecovered(String region, String groupName) throws Exception {
        String file = Files.createTempDirectory(cluster.getWorkingDirectory(), groupName)
                .resolve("orders.db")
                .toString();
        cluster.runProgram("nbdcopy", cluster.getExportUrl(region, "read-only:" + groupName + "/data"), file)
                .assertSuccess();
        cluster.runProgram("nbdcopy", cluster.getExportUrl(region, "read-only:" + groupName + "/log"), file + "-wal")
                .assertSuccess();
        List<String> lines = cluster.runProgram(
                        "sqlite3",
                        file,
                        "PRAGMA integrity_check; SELECT max(id) - count(*) FROM orders; SELECT count(*) FROM orders")
                .assertSuccess()
                .stdout()
                .lines()
                .toList();
        assertThat(lines).startsWith("ok", "0");
        assertThat(Integer.parseInt(lines.getLast())).isBetween(minRowCount, maxRowCount);
    }

    private void assertRepeatedAgeActsOnce() throws IOException {
        String[] command = {"group", "restore", "idle", "--at=1s", "--as-group=idle-copy", "--request-id=by-age"};
        String pointId = cluster.runCustodyJson(command)
                .requiredAt("/results/0/backup_id")
                .asText();
        assertThat(cluster.runCustodyJson(command).findValuesAsText("backup_id"))
                .containsExactly(pointId);
        cluster.runCustody("backup", "verify", pointId).assertSuccess();
        assertThat(cluster.runCustody("backup", "list", pointId).assertSuccess().stdout())
                .contains(pointId);
        assertThat(cluster.runCustody("backup", "list", "idle").assertSuccess().stdout())
                .doesNotContain(pointId);
    }

    private static int countLines(Path file) throws IOException {
        return Files.readAllLines(file).size();
    }
}
