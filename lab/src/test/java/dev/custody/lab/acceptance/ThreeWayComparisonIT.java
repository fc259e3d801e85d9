package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.ExitCode;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the scripts of examples/three-way on databases that both sides of a split have changed. */
class ThreeWayComparisonIT {
    private static final Path EXAMPLE_DIRECTORY =
            Path.of("../examples/three-way").toAbsolutePath();

    private static final String FORK_SQL = """
            CREATE TABLE orders(id integer PRIMARY KEY, item text, status text);
            CREATE TABLE stock(item text PRIMARY KEY, quantity integer);
            CREATE TABLE "audit log"(note text);
            CREATE VIEW numbers AS
              WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < %d) SELECT n FROM series;
            INSERT INTO orders SELECT n, 'old', 'new' FROM numbers;
            INSERT INTO stock VALUES ('pallet', 100), ('crate', 100);
            INSERT INTO "audit log" VALUES ('a, b');
            """.formatted(Integer.getInteger("comparison.orderCount", 5_000));

    private static final String LOSER_SQL = """
            INSERT INTO orders SELECT 1000000 + n, 'north', 'new' FROM numbers WHERE n <= 300;
            UPDATE orders SET status = 'cancelled' WHERE id <= 20;
            DELETE FROM orders WHERE id BETWEEN 21 AND 25;
            UPDATE stock SET quantity = quantity - 30 WHERE item = 'pallet';
            INSERT INTO "audit log" VALUES ('a, b');
            """;

    private static final String SURVIVOR_SQL = """
            INSERT INTO orders SELECT 1000000 + n, 'south', 'new' FROM numbers WHERE n <= 500;
            UPDATE orders SET status = 'shipped' WHERE id BETWEEN 1001 AND 3000;
            DELETE FROM orders WHERE id BETWEEN 3001 AND 3100;
            UPDATE stock SET quantity = quantity - 30 WHERE item = 'pallet';
            """;

    /** Each script runs the SQL of its second argument in the directory of its first, and leaves the changes in the log. */
    private static final Map<String, String> WRITE_SCRIPTS = Map.of("sqlite", """
            sqlite3 -bail "$1/orders.db" 'PRAGMA journal_mode=WAL' '.dbconfig no_ckpt_on_close on' "$2"
            """, "postgresql", """
            directory=$(mktemp -d)
            mv "$1" "$directory/db"
            programs=(/usr/lib/postgresql/*/bin)
            pg_ctl=(unshare --map-user=1000 "${programs[-1]}/pg_ctl" -D "$directory/db")
            [[ -f $directory/db/PG_VERSION ]] || "${pg_ctl[@]}" init -o '--no-sync --username postgres --wal-segsize 1'
            "${pg_ctl[@]}" start -l "$directory/log" -o "-F -h '' -k $directory"
            trap '"${pg_ctl[@]}" stop -m immediate; mv "$directory/db" "$1"; rm -r "$directory"' EXIT
            psql -h "$directory" -U postgres -c "$2"
            """);

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @Test
    void listsExactlyTheLosingSidesChangesAndResumes() throws Exception {
        resolveSplit();

        assertThat(runExample("postgresql", "/db", "postgres").exitCode())
                .as("with one backup of another database")
                .isEqualTo(ExitCode.ERROR);
        assertChanges("postgresql");
        assertThat(runExample("sqlite", "/db/orders.db").stdout())
                .contains(
                        "inserts=301 updates=21 deletions=5 conflicts=301",
                        "exit code 1: the disk has no file orders.db")
                .doesNotContain("earlier run");
        assertChanges("sqlite");
        assertThat(runExample("sqlite", "/db/orders.db").stdout())
                .contains("conflicts=301 (earlier run)", "exit code 1");
        assertThat(runExample("sqlite", "/db/other.db").stderr()).contains("holds the results of the command");
        assertThat(cluster.runCustodyJson("backup", "list").findValuesAsText("cause"))
                .containsOnly("stand_down");

        cluster.awaitBackupCopies("sqlite");
        cluster.runCustody(
                        "backup",
                        "export",
                        getBackupId("sqlite"),
                        "--fork",
                        "--region",
                        SOUTH,
                        "--output-directory",
                        getFile("export").toString())
                .assertSuccess();
        assertThat(Files.mismatch(getFile("export/data.raw"), getFile("sqlite-fork.img")))
                .isEqualTo(-1);
        cluster.runCustody("backup", "restore", getBackupId("sqlite"), "--fork", "--in-place", "--yes", "--force")
                .assertSuccess();
        cluster.runProgram("qemu-img", "compare", "sqlite-fork.img", cluster.getExportUrl(SOUTH, "sqlite/data"))
                .assertSuccess();

        cluster.runCustody("group", "delete", "postgresql", "--yes").assertSuccess();
        cluster.createGroup("postgresql", SOUTH, "1MiB", "data");
        assertThat(cluster.runCustody(
                                "backup",
                                "run",
                                "--created-by",
                                "incident",
                                "--output-directory",
                                getFile("deleted").toString(),
                                "--",
                                "true")
                        .assertExitCode(ExitCode.ERROR)
                        .stdout())
                .contains("group postgresql has been deleted since");
    }

    private void resolveSplit() throws Exception {
        for (String database : WRITE_SCRIPTS.keySet()) {
            cluster.createGroup(database, NORTH, "160MiB", "data");
            Files.createDirectories(getFile(database + "-fork/db"));
            writeDatabase(database, "fork", NORTH, FORK_SQL);
        }
        cluster.runCustody("group", "wait", "--all", "--for", "mirrored").assertSuccess();
        cluster.runCustody("takeover", "--all", "--region", SOUTH, "--force", "--yes")
                .assertSuccess();
        for (String database : WRITE_SCRIPTS.keySet()) {
            for (String region : List.of(NORTH, SOUTH)) {
                cluster.runProgram("cp", "-a", database + "-fork", database + "-" + region)
                        .assertSuccess();
                writeDatabase(database, region, region, region.equals(NORTH) ? LOSER_SQL : SURVIVOR_SQL);
            }
        }
        cluster.runCustody("resync", "--all", "--stand-down", NORTH, "--yes", "--request-id", "incident")
                .assertSuccess();
    }

    private void writeDatabase(String database, String side, String region, String sql) throws Exception {
        String root = database + "-" + side;
        cluster.runProgram("bash", "-ec", WRITE_SCRIPTS.get(database), "write", root + "/db", sql)
                .assertSuccess();
        cluster.runProgram("mke2fs", "-q", "-t", "ext4", "-d", root, root + ".img", "160M")
                .assertSuccess();
        cluster.runProgram("nbdcopy", root + ".img", cluster.getExportUrl(region, database + "/data"))
                .assertSuccess();
    }

    private CommandOutput runExample(String database, String... arguments) {
        Stream<String> command = Stream.of(
                "backup",
                "run",
                "--created-by",
                "incident",
                "--output-directory",
                getFile(database).toString(),
                "--",
                // PostgreSQL refuses to run with user ID 0.
                "unshare",
                "--map-user=1000",
                EXAMPLE_DIRECTORY.resolve("compare-" + database + ".sh").toString(),
                "data");
        return cluster.runCustody(Stream.concat(command, Stream.of(arguments)).toArray(String[]::new));
    }

    private void assertChanges(String database) throws IOException {
        List<String> rows = Files.readAllLines(getFile(database).resolve(getBackupId(database) + ".out")).stream()
                .skip(1)
                .map(line -> line.replaceAll("[\" ]", ""))
                .toList();
        List<String> expectedRows = Stream.of(
                        IntStream.rangeClosed(1_000_001, 1_000_300)
                                .mapToObj(
                                        "orders,insert,yes,{id:%1$d},,{id:%1$d,item:north,status:new},{id:%1$d,item:south,status:new}"
                                                ::formatted),
                        IntStream.rangeClosed(1, 20)
                                .mapToObj(
                                        "orders,update,no,{id:%1$d},{id:%1$d,item:old,status:new},{id:%1$d,item:old,status:cancelled},{id:%1$d,item:old,status:new}"
                                                ::formatted),
                        IntStream.rangeClosed(21, 25)
                                .mapToObj(
                                        "orders,delete,no,{id:%1$d},{id:%1$d,item:old,status:new},,{id:%1$d,item:old,status:new}"
                                                ::formatted),
                        Stream.of(
                                "stock,update,yes,{item:pallet},{item:pallet,quantity:100},{item:pallet,quantity:70},{item:pallet,quantity:70}",
                                "auditlog,insert,no,{note:a,b}#2,,{note:a,b},"))
                .flatMap(Function.identity())
                .toList();
        assertThat(rows).containsExactlyInAnyOrderElementsOf(expectedRows);
    }

    private String getBackupId(String groupName) throws IOException {
        return cluster.runCustodyJson("backup", "list", groupName)
                .requiredAt("/backups/0/id")
                .asText();
    }

    private Path getFile(String relativePath) {
        return cluster.getWorkingDirectory().resolve(relativePath);
    }
}
