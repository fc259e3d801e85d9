package dev.custody.cli.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.ShellScripts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs {@code compare-postgresql.sh} once, with image files in place of its NBD URLs. The survivor equals the fork. */
class PostgresqlRowChangesTest {
    private static final String FORK_SQL = """
            CREATE TABLE orders(id integer PRIMARY KEY, total money);
            CREATE UNLOGGED TABLE sessions(id integer PRIMARY KEY);
            CREATE TABLE settings(id integer PRIMARY KEY, value jsonb);
            INSERT INTO settings VALUES (1, 'null');
            CREATE TABLE documents(id integer PRIMARY KEY, content oid);
            INSERT INTO documents VALUES (1, lo_from_bytea(424242, 'draft'));
            """;

    private static final String BACKUP_SQL = """
            INSERT INTO orders VALUES (1, 150000);
            INSERT INTO sessions VALUES (1);
            UPDATE settings SET value = NULL;
            SELECT lo_put(424242, 0, 'final');
            """;

    /** PostgreSQL refuses to run with user ID 0. */
    private static final String COMPARE_DATABASES = """
            mkdir locales fork
            localedef -i ja_JP -f UTF-8 locales/ja_JP.UTF-8
            export LOCPATH=$PWD/locales
            programs=(/usr/lib/postgresql/*/bin)
            pg_ctl=(unshare --map-user=1000 "${programs[-1]}/pg_ctl")
            create_image() {
              (
                "${pg_ctl[@]}" start -D "$1/db" -l "$1.log" -o "-F -h '' -k $PWD"
                trap '"${pg_ctl[@]}" stop -D "$1/db"' EXIT
                psql -X -h "$PWD" -U postgres -c "$2"
              ) >&2
              mke2fs -q -t ext4 -d "$1" "$1.img" 64M >&2
            }
            "${pg_ctl[@]}" init -D fork/db -o '--no-sync --username postgres --wal-segsize 1 --locale C' \\
              -o '--encoding UTF8 --lc-monetary ja_JP.UTF-8' >&2
            create_image fork "$1"
            mv fork backup
            create_image backup "$2"
            export CUSTODY_DISK_COUNT=1 CUSTODY_DISK_0_NAME=data CUSTODY_DISK_0_FORK_URL=$PWD/fork.img
            export CUSTODY_DISK_0_BACKUP_URL=$PWD/backup.img CUSTODY_DISK_0_SURVIVOR_URL=$PWD/fork.img
            unshare --map-user=1000 "$3" data /db postgres
            """;

    private static List<String> changedRows;

    @BeforeAll
    static void compareDatabases(@TempDir Path directory) throws IOException {
        String script = Path.of("../examples/three-way/compare-postgresql.sh")
                .toAbsolutePath()
                .toString();
        changedRows = ShellScripts.runScript(directory, COMPARE_DATABASES, FORK_SQL, BACKUP_SQL, script)
                .lines()
                .toList();
    }

    @Test
    void listsInsertIntoLoggedTable() {
        assertThat(changedRows).anyMatch(row -> row.startsWith("orders,insert,no,"));
    }

    @Test
    @ExpectedToFail(value = "dump_rows selects only permanent tables", withExceptions = AssertionError.class)
    void listsInsertIntoUnloggedTable() {
        assertThat(changedRows).anyMatch(row -> row.startsWith("sessions,insert,no,"));
    }

    @Test
    @ExpectedToFail(
            value = "dump_rows excludes pg_catalog, which holds pg_largeobject",
            withExceptions = AssertionError.class)
    void listsRewrittenLargeObject() {
        assertThat(changedRows).anyMatch(row -> row.contains(",update,no,") && row.contains("424242"));
    }

    @Test
    @ExpectedToFail(
            value = "to_jsonb maps SQL NULL and JSON null to the same value",
            withExceptions = AssertionError.class)
    void listsUpdateFromJsonNullToSqlNull() {
        assertThat(changedRows).anyMatch(row -> row.startsWith("settings,update,no,"));
    }

    @Test
    @ExpectedToFail(
            value = "dump_rows discards lc_monetary, which gives the scale of a money value",
            withExceptions = AssertionError.class)
    void printsMoneyInScaleOfDatabaseLocale() {
        assertThat(changedRows)
                .filteredOn(row -> row.startsWith("orders,"))
                .singleElement()
                .asString()
                .containsPattern("150,?000");
    }
}
