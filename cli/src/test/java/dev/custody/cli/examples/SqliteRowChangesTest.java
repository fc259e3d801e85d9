package dev.custody.cli.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.ShellScripts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs {@code compare-sqlite.sh} with image files in place of its NBD URLs. */
class SqliteRowChangesTest {
    private static final String SCRIPT =
            Path.of("../examples/three-way/compare-sqlite.sh").toAbsolutePath().toString();

    private static final String RUN_EXAMPLE = """
            export CUSTODY_DISK_COUNT=1 CUSTODY_DISK_0_NAME=data CUSTODY_DISK_0_FORK_URL=$PWD/fork.img
            export CUSTODY_DISK_0_BACKUP_URL=$PWD/backup.img CUSTODY_DISK_0_SURVIVOR_URL=$PWD/survivor.img
            "$1" data /db/orders.db \
            """;

    @TempDir
    Path directory;

    @Test
    void listsInsertsWithConflict() throws IOException {
        createImages(
                "CREATE TABLE users(email TEXT PRIMARY KEY)",
                "INSERT INTO users VALUES ('ann'), ('bob')",
                "INSERT INTO users VALUES ('ann')");

        assertThat(listChanges()).containsExactly("users,insert,yes", "users,insert,no");
    }

    @Test
    @ExpectedToFail(
            value = "the sqlite3 shell ignores write errors on its standard output",
            withExceptions = AssertionError.class)
    void failsWhenOutputVolumeIsFull() throws IOException {
        createImages("CREATE TABLE orders(id INTEGER PRIMARY KEY)", "INSERT INTO orders VALUES (1)", "");

        String exitCode = ShellScripts.runScript(directory, RUN_EXAMPLE + ">/dev/full && echo 0 || echo $?", SCRIPT);

        assertThat(exitCode.strip()).as("exit code").isNotEqualTo("0");
    }

    @Test
    @ExpectedToFail(
            value = "compare.sql keeps one row for each key, although keys with NULL can repeat",
            withExceptions = AssertionError.class)
    void listsEveryRowWithNullInItsPrimaryKey() throws IOException {
        createImages(
                "CREATE TABLE lines(order_id, batch, item, PRIMARY KEY (order_id, batch))",
                "INSERT INTO lines VALUES (1, NULL, 'pallet'), (1, NULL, 'crate')",
                "");

        assertThat(listChanges()).containsExactly("lines,insert,no", "lines,insert,no");
    }

    @Test
    @ExpectedToFail(
            value = "compare.sql matches keys as text, and not by the column's collation",
            withExceptions = AssertionError.class)
    void reportsConflictOfEqualKeysInDifferentSpellings() throws IOException {
        createImages(
                "CREATE TABLE users(email TEXT PRIMARY KEY COLLATE NOCASE)",
                "INSERT INTO users VALUES ('Ann@example.com')",
                "INSERT INTO users VALUES ('ann@example.com')");

        assertThat(listChanges()).containsExactly("users,insert,yes");
    }

    private void createImages(String forkSql, String backupSql, String survivorSql) throws IOException {
        ShellScripts.runScript(directory, """
                create_image() {
                  mkdir -p "$1/db"
                  sqlite3 -bail "$1/db/orders.db" "PRAGMA synchronous = OFF; $2"
                  mke2fs -q -t ext4 -d "$1" "$1.img" 4M
                }
                create_image fork "$1"
                create_image backup "$1; $2"
                create_image survivor "$1; $3"
                """, forkSql, backupSql, survivorSql);
    }

    /** Returns the table, change and conflict of each row. */
    private List<String> listChanges() throws IOException {
        return ShellScripts.runScript(directory, RUN_EXAMPLE + ">changes.csv\ncut -d , -f 1-3 changes.csv", SCRIPT)
                .lines()
                .skip(1)
                .toList();
    }
}
